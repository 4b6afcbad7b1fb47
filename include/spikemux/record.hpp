// Reads and writes the record, with its spikes and samples, in a run's folder.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/origin.hpp"
#include "spikemux/sample.hpp"

namespace spikemux {

/// Streams the saved steps that this folder holds in full, from step 1 and without a gap. It may be used
/// while the run goes on, and never disturbs it. Memory does not grow with the record's length.
/// It throws FormatError if a file is damaged, or if steps that the folder once held are missing, DiskError
/// if a file cannot be read, and InputError if the folder mixes the records of several models.
class RecordReader {
 public:
  /// Once it has been asked for much, it decodes ahead on so many threads, or with 0 on all cores.
  RecordReader(Disk& disk, const Path& folder, unsigned threads = 0);
  ~RecordReader();

  /// The last step that it will give, whether or not that has spikes.
  Step last_step() const;
  /// Skips ahead where it can: later batches may omit spikes before `step`.
  void skip_to(Step step);
  /// Later batches omit all beyond `step`, and nothing is read for that.
  void stop_after(Step step);
  /// Before the first next(): it gives only the spikes of the sources that are true here. That is much
  /// quicker than to drop the others afterwards.
  void keep_only(std::vector<bool> sources);
  /// The next spikes, sorted by step and source, valid until the next call. Empty at the end.
  std::span<const Spike> next();
  /// Likewise the samples, whatever next() has given.
  std::span<const Sample> next_samples();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Writes a whole record from one process, for a simulation that does not go through run().
class RecordWriter {
 public:
  /// By `model` and `id`, readers tell this record's files from another's that are copied over them. `model`
  /// is the label too.
  RecordWriter(Disk& disk, const Path& folder, Digest model = 0, std::uint64_t id = 0);
  ~RecordWriter();

  /// Sorted, and none before those added earlier. No sample may be of a step before an earlier call's spikes.
  void add(std::span<const Spike> spikes, std::span<const Sample> samples = {});
  void finish(Step last_step);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Reads the record as RecordReader does, and returns its last step.
Step verify_record(Disk& disk, const Path& folder);

/// How far a run has come, as far as one machine's folder knows. A power loss takes neither step back; only a
/// recovery that finds files lost does.
struct StoredSteps {
  Step saved = 0;     ///< The last saved step, or 0.
  Step recorded = 0;  ///< The folder must hold the record up to here. It is 0 on all but three disks at most.
  bool ended = false;         ///< The run finished, or stopped on request.
  Digest label = 0;           ///< From RunOptions, or 0 if it is not known.
  std::uint64_t id = 0;       ///< Likewise.
  std::uint64_t epoch = 0;    ///< The newest in which the folder shows that all processes have worked.
  std::uint32_t disks = 0;    ///< How many the run had in that epoch, or 0 if that is not known.
  bool keeps_record = false;  ///< Then only the newest saved steps may be missing from the folder's record.
  std::optional<WitnessName> witness = {};
};

StoredSteps stored_steps(Disk& disk, const Path& folder);
/// Short for stored_steps().saved.
Step last_saved_step(Disk& disk, const Path& folder);
/// The version of the stored formats in which the folder's mark was written. 0 if it has none, or a damaged
/// one.
std::uint32_t format_of_mark(Disk& disk, const Path& folder);

/// The run that the folder's files name. Empty if none is left to tell it. Throws InputError for a mixture.
std::optional<StoredRun> stored_run(Disk& disk, const Path& folder);
/// Short for its digest, which is what Origin::model takes.
std::optional<Digest> model_of_files(Disk& disk, const Path& folder);
/// For each version of the stored formats, the last step of any file that a recovery might use. It may
/// lie beyond the mark.
std::map<std::uint32_t, Step> last_steps_by_format(Disk& disk, const Path& run_folder);
/// No less than the number of any launcher that has worked on the folder; see Launchers.
std::uint64_t newest_epoch(Disk& disk, const Path& folder);

}  // namespace spikemux
