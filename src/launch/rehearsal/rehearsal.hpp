// Plays one rank of a large run on this machine, and reports on it.
#pragma once

#include "launch/rehearsal/activity.hpp"
#include "launch/rehearsal/assumed_layout.hpp"
#include "launch/status/report_file.hpp"

namespace spikemux::launch {

struct RehearsalRequest {
  sim::Model model;
  Options options;  ///< The duration is that of the rehearsal, not of the run that it is for.
  AssumedLayout layout;
  std::optional<Rank> rank;  ///< By default the most loaded.
  std::optional<double> rate_hz;
  std::optional<MeasuredActivity> measured;  ///< In an earlier run.
};

/// The keys of a run's report, for that rank, and the forecasts under "rehearsal". Throws InputError at once
/// if the rank does not fit into this machine.
Report rehearse(const RehearsalRequest& request);

}  // namespace spikemux::launch
