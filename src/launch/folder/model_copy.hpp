// DIR/model: the run's own copy of the model file and its edge files, and where they came from.
#pragma once

#include "launch/folder/manifest.hpp"
#include "simulator/model/model_file.hpp"

namespace spikemux::launch {

Path model_folder(const Path& folder);
/// False if it is missing, or a link: what that leads to may be another run's.
bool owns_model_folder(const Path& folder);
/// Nor has the user write-protected it.
bool can_add_to_model_folder(const Path& folder);

/// Leaves what the run has not made, and whatever a link leads to.
void remove_model_copy(const Path& folder);

/// Says which of `files` is missing or changed in `copy`. Empty if none is.
std::string find_damage(const Path& copy, const std::vector<StoredFile>& files);

/// An edge file was damaged while the run went on. The next start gets it from another machine.
struct DamagedModelCopy : Fault {
  using Fault::Fault;
};

/// The model of the run in `folder`, with the duration in the manifest. Throws InputError if it is another.
/// A copy from an earlier release that would now mean something else is migrated into a subfolder, once.
sim::Model load_model_copy(const Path& folder, const Manifest& manifest,
                           std::span<const sim::Projection> surveyed = {});

/// Whether the run's copy was made from a model file that has this digest now.
bool was_copied_from(const Path& folder, const Manifest& manifest, Digest model);

/// load_model_copy() for a reader, which must not write to the run's folder.
class StoredModel {
 public:
  StoredModel(const Path& folder, const Manifest& manifest);
  StoredModel(const StoredModel&) = delete;
  StoredModel& operator=(const StoredModel&) = delete;
  ~StoredModel();

  const sim::Model& model() const { return model_; }

 private:
  Path scratch_;  ///< For a migrated copy.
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
  void install();

 private:
  Path folder_;
  Path path_;
};

}  // namespace spikemux::launch
