// DIR/run.json: which run a folder holds, its options, and the files of its copy of the model.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/folder/files/options.hpp"
#include "simulator/model/sum_keys.hpp"
#include "simulator/model/values/quirks.hpp"
#include "spikemux/origin.hpp"

namespace spikemux::launch {

inline constexpr int manifest_format = 5;
/// Of a run that this release begins.
inline constexpr std::uint64_t own_salt = 81;
/// Counts the releases that have mended wrong results since 0.7.1: see conversion/judgement.hpp.
inline constexpr std::uint32_t known_mistakes = 7;

inline constexpr const char* model_name = "model.toml";
/// In the copy of a converted run's model, a file of this name takes the place of the earlier release's.
inline std::string converted_name(std::string_view name) { return "converted-" + std::string(name); }

struct StoredFile {
  std::string name;
  std::uint64_t size = 0;
  Digest checksum = 0;
  friend bool operator==(const StoredFile&, const StoredFile&) = default;
};

/// Where a script's own entries end in a log of changes.
struct ScriptEnd {
  std::uint64_t entries = 0;
  Step step = 0;
  friend auto operator<=>(const ScriptEnd&, const ScriptEnd&) = default;
};

struct Manifest {
  std::uint64_t run = 0;       ///< 0 until all machines have met.
  std::uint64_t revision = 0;  ///< Raised whenever an option changes that all must agree on.
  Digest model = 0;
  Options options = {};
  std::vector<StoredFile> files =
      {};  ///< This folder's: another machine may spell the same model differently.
  bool reference = false;
  Digest names = 0;  ///< sim::names_digest(). 0 if it is not known.
  /// Mixed into the digest of the run's files, so that a rerun takes none that another release has computed.
  std::uint64_t salt = own_salt;
  /// Of a run with a log of changes: its script's min_delay. Otherwise 0.
  Step slice_steps = 0;
  std::optional<ScriptEnd> script_end = {};  ///< Once such a run has been resumed. See parting.hpp.
  bool has_host_list = false;  ///< The last command had several --hosts, so the folder needs a machine file.
  std::uint64_t witness_key = 0;  ///< See WitnessOptions::key.

  // Of a branch.
  std::optional<Origin> origin = {};       ///< Its folder may differ between machines.
  std::optional<Digest> restarts = {};     ///< sim::Restarts::digest().
  std::uint64_t origins_run = 0;           ///< 0 if it is not known.
  std::optional<Digest> origins_log = {};  ///< sim::digest_of_changes(), if the origin is a script's run.
  bool knows_origins_path = true;          ///< False if that came with another machine's run.json.
  Path origins_place = {};  ///< The path from the branch, which holds if both move. Empty if it is not known.
  bool begins_at_kept_step = false;  ///< So it does not matter how far the origin has gone since.
  bool names_first_step = false;     ///< Its command had --from-step, so a repeat would begin there too.

  // What a conversion has found out. A branch inherits the first four.
  sim::Quirks quirks = {};  ///< With which its models and its log are read.
  std::string earlier_results =
      {};  ///< Why the results may be wrong. In run.json, the user has accepted that.
  Step recordings_unknown_until = 0;  ///< No file tells what the origins recorded up to this step.
  sim::SumKeys sum_keys = {};
  std::set<std::size_t> scripts_gains =
      {};  ///< The projections whose plain gain stands for weights that a script set.
  std::set<std::size_t> doubtful_gains = {};  ///< Further ones whose gain may do so.
  std::optional<Digest> copy_digest = {};     ///< What the model's digest is today, if that is not `model`.
  std::optional<Digest> origins_gains = {};  ///< If the machines of a branch have not compared their origins.
  std::uint32_t judged_for = known_mistakes;  ///< Those that it is free of, or has in `earlier_results`.
  bool awaits_acceptance = false;  ///< Not stored: the judgement has found a reason that run.json lacks.

  std::string earlier_text = {};  ///< The run.json of an earlier format, until it is converted.
  bool has_checksum = true;       ///< False in format 1.
  std::string other_keys = {};    ///< A JSON object with what a later release has added.

  bool has_changes() const { return slice_steps > 0; }
  bool is_earlier() const { return !earlier_text.empty(); }
  bool is_judged() const { return judged_for >= known_mistakes; }
  bool has_file(std::string_view name) const;
  /// The name under which the model's copy has that file in today's form.
  std::string name_of(std::string_view name) const;
  friend bool operator==(const Manifest&, const Manifest&) = default;
};

/// One that is not converted keeps its format.
std::string to_text(const Manifest& manifest);
/// Throws FormatError or LaterFormat.
Manifest manifest_from(std::string_view text);

inline constexpr std::string_view spare_suffix = ".spare";

Path manifest_file(const Path& folder);
Path spare_manifest_file(const Path& folder);
/// Empty if there is no run.json. If it cannot be read, an intact spare stands in.
std::optional<std::string> manifest_text(const Path& folder);
bool has_manifest(const Path& folder);
/// Empty if there is none. Throws FormatError if it is damaged, and InputError for a later format.
std::optional<Manifest> read_manifest(const Path& folder);
/// Also empty if it is damaged.
std::optional<Manifest> readable_manifest(const Path& folder);
void write_manifest(const Path& folder, const Manifest& manifest, Disk& disk = *make_system_disk());

/// The digest of all that the ranks of a run must agree on.
Digest agreement_digest(const Manifest& manifest);

std::string hex(Digest digest);

}  // namespace spikemux::launch
