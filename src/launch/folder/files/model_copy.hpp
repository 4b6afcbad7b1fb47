// DIR/model: the run's own copy of the model file and its edge files, and where they came from.
#pragma once

#include "launch/folder/files/manifest.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::launch {

Path model_folder(const Path& folder);
/// False if it is missing, or the user has write-protected it.
bool can_add_to_model_folder(const Path& folder);

/// Leaves what the run has not made, and whatever a link leads to.
void remove_model_copy(const Path& folder, Disk& disk);
/// As far as it can.
void remove_tree(const Path& path);

/// A temporary one. It is private, like the run's own folder may be.
Path new_scratch_folder();
/// Removes its folder, if it has one.
struct ScratchFolder {
  ~ScratchFolder();
  Path path;
};

/// Empty if there is no such file. `take` gets the bytes that are described, and their offset.
std::optional<StoredFile> describe_file(const Path& copy, const std::string& name,
                                        const std::function<void(std::uint64_t, ByteView)>& take = {});
/// Says which of `files` is missing or changed in `copy`. Empty if none is.
std::string find_damage(const Path& copy, const std::vector<StoredFile>& files);
/// The same, or which one cannot be read just now. It is for a caller that has a checked copy to put there.
std::string find_unusable(const Path& copy, const std::vector<StoredFile>& files);

/// An edge file was damaged while the run went on. The next start gets it from another machine.
struct DamagedModelCopy : Fault {
  using Fault::Fault;
};

/// Adds what the converted `manifest` says of the model that was loaded from `copy`. Throws InputError if it
/// is another.
sim::Model as_stored(sim::Model model, const Path& copy, const Manifest& manifest);

/// The model of the run in `folder`, with the duration in the manifest. Throws InputError if it is another.
/// The manifest must be converted.
sim::Model load_model_copy(const Path& folder, const Manifest& manifest,
                           std::span<const sim::Projection> surveyed = {});

struct ReadModel {
  Manifest manifest;  ///< In today's form, but for its files.
  sim::Model model;
};

/// load_model_copy() for a reader, which writes nothing, and takes an earlier release's manifest too. It
/// includes the changes of a script, as far as they are saved, or as the checkpoint of `step` has them.
ReadModel read_model_copy(const Path& folder, const Manifest& manifest, std::optional<Step> step = {});

/// The same for a branch, which needs the files too. It converts an earlier release's, or a script's, in a
/// temporary folder.
class StoredModel {
 public:
  /// With a script's changes as the checkpoint of `step` has them, by default the last saved one.
  StoredModel(const Path& folder, const Manifest& manifest, std::optional<Step> step = {});
  StoredModel(const StoredModel&) = delete;
  StoredModel& operator=(const StoredModel&) = delete;

  /// Makes Manifest::scripts_gains what they are in a script's own run, so that a new gain acts on their
  /// result.
  void set_scripts_gains_apart();

  const sim::Model& model() const { return model_; }
  /// Both in today's form.
  const Manifest& manifest() const { return manifest_; }
  const Path& copy() const { return copy_; }

 private:
  void copy_with_changes(const Path& folder, Step step);

  ScratchFolder scratch_;
  Manifest manifest_;
  Path copy_;
  sim::Model model_;
};

/// A copy that is being written. It takes the place of the one in DIR/model only when it is whole.
class ModelCopyDraft {
 public:
  /// Processes that write at the same time need different numbers.
  ModelCopyDraft(const Path& folder, Rank writer);
  ModelCopyDraft(const ModelCopyDraft&) = delete;
  ModelCopyDraft& operator=(const ModelCopyDraft&) = delete;
  ~ModelCopyDraft();

  const Path& path() const { return path_; }
  std::vector<StoredFile> copy_from(const Path& model_file, const sim::ModelOverrides& overrides);
  /// Syncs the files and puts them in place.
  void install(Disk& disk);

 private:
  Path folder_;
  Path path_;
};

}  // namespace spikemux::launch
