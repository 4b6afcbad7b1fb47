// What a rank does with the vital signs: it stores them, sums them up for the progress line, and notices a
// population that runs away.
#pragma once

#include <mutex>
#include <optional>

#include "launch/folder/guards/disk_watch.hpp"
#include "launch/rank/job.hpp"
#include "launch/status/report_file.hpp"
#include "launch/status/vitals_file.hpp"
#include "simulator/engine/engine.hpp"
#include "simulator/engine/state/vitals_meter.hpp"

namespace spikemux::launch {

class VitalsWatch {
 public:
  /// Keeps all three references.
  VitalsWatch(const Job& job, Communicator& communicator, DiskWatch& disk_watch)
      : job_(job), communicator_(communicator), disk_watch_(disk_watch) {}

  /// All ranks get the same.
  void take(const sim::Vitals& vitals, const sim::Model& model);

  /// Collective, after a load. Judges the last reading before that checkpoint, unless a report has told the
  /// user of that time, or it lies in a branch's origin.
  void recall(const sim::Engine& engine);

  /// For one rank of each folder, after take().
  void store(const sim::Vitals& vitals);
  void flush();

  /// Empty before the first reading. Safe from any thread.
  std::string summary() const;
  bool has_run_away() const { return runaway_ != 0; }
  /// Collective, for a run that has stopped. A rank that was replaced meanwhile does not know why.
  void add_runaway(Report& report) const;

 private:
  void judge(sim::Fastest fastest);

  const Job& job_;
  Communicator& communicator_;
  DiskWatch& disk_watch_;
  std::optional<sim::VitalsLegend> legend_;
  bool is_rewired_ = false;
  std::optional<VitalsFile> file_;
  Epoch epoch_of_file_ = 0;
  std::uint64_t runaway_ = 0;  // Fastest::bits()
  mutable std::mutex mutex_;
  std::string summary_;
};

}  // namespace spikemux::launch
