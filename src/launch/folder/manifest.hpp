// DIR/run.json: which run a folder holds, its options, and the files of its copy of the model.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/folder/options.hpp"
#include "simulator/model/release.hpp"
#include "spikemux/origin.hpp"

namespace spikemux::launch {

struct StoredFile {
  std::string name;
  std::uint64_t size = 0;
  Digest checksum = 0;
  friend bool operator==(const StoredFile&, const StoredFile&) = default;
};

struct Manifest {
  std::uint64_t run = 0;       ///< 0 until all machines have met.
  std::uint64_t revision = 0;  ///< Raised whenever an option changes that all must agree on.
  Digest model = 0;
  Options options = {};
  std::vector<StoredFile> files =
      {};  ///< This folder's: another machine may spell the same model differently.
  bool reference = false;
  std::optional<Origin> origin = {};             ///< Of a branch. Its folder may differ between machines.
  sim::Release edition = sim::Release::current;  ///< The one that began the run, or the run's first origin.
  /// Those that have simulated steps of the run or its origins, or were about to. One from 0.5.0 on is among
  /// them only once it has judged the earlier ones' work, up to `earlier_step`.
  std::set<sim::Release> simulated_by = {sim::Release::current};
  Step earlier_step = 0;  ///< The last that an earlier release is known to have simulated in this run.
  std::optional<Digest> restarts = {};  ///< Of a branch: sim::Restarts::digest(). Empty before format 3.
  /// Of a branch from before format 3, whose machines did not compare their origins.
  std::optional<Digest> origins_gains = {};
  sim::Release begun_by = sim::Release::current;  ///< In a branch, it may be later than `edition`.
  bool has_checksum = true;                       ///< False in format 1.
  std::uint64_t origins_run = 0;                  ///< Of a branch. 0 before format 4.
  bool knows_origins_path = true;                 ///< False if that came with another machine's run.json.
  friend bool operator==(const Manifest&, const Manifest&) = default;
};

std::string to_text(const Manifest& manifest);
/// Throws FormatError. A text from before format 3 leaves `simulated_by` empty.
Manifest manifest_from(std::string_view text);

Path manifest_file(const Path& folder);
bool has_manifest(const Path& folder);
/// Empty if there is none. Throws FormatError if it is damaged, and InputError for a later format.
std::optional<Manifest> read_manifest(const Path& folder);
/// Also empty if it is damaged.
std::optional<Manifest> readable_manifest(const Path& folder);
void write_manifest(const Path& folder, const Manifest& manifest);
void remove_manifest(const Path& folder);

/// The digest of all that the ranks of a run must agree on.
Digest agreement_digest(const Manifest& manifest);

std::string hex(Digest digest);

}  // namespace spikemux::launch
