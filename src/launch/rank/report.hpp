// Puts the figures of all processes together into the run's report.
#pragma once

#include "launch/rank/balanced_engine.hpp"
#include "launch/rank/figures.hpp"
#include "launch/status/report_file.hpp"

namespace spikemux::launch {

/// Collective.
Report gather_report(Communicator& communicator, const sim::Model& model, const Options& options,
                     const Measurements& own, const BalancedEngine& engine);

/// A report without the shares, for one process of a run on `machines`.
Report report_of_one(const Machines& machines, const sim::Model& model, const Options& options,
                     const Measurements& own);

}  // namespace spikemux::launch
