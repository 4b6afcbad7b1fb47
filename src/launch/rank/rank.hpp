// One process of a run, from building its share of the network to writing the report.
#pragma once

#include "launch/rank/job.hpp"
#include "launch/rank/monitor.hpp"
#include "launch/system/cores.hpp"

namespace spikemux::launch {

struct RankContext {
  Transport& transport;
  StatusFile& status;
  RankNotes& notes;
  const Cores& cores;
  Rank core_share = 0;  ///< Which of the ranks that `cores` provides for this is.
  bool shows_progress = false;
  Monitor::EndNow end_now;
  MissingRanks::IsStarved is_starved;
  /// Called once the rank answers and gives signs of life, so that a stalled disk does not pass for a pause.
  std::function<void()> open_status = [] {};
};

/// An error ends the run on all processes, and becomes the outcome.
Outcome run_rank(const Job& job, const RankContext& context);

}  // namespace spikemux::launch
