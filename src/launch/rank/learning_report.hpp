// What a report says of learned weights: their digest, and how they were saved and replayed.
#pragma once

#include "launch/rank/balanced_engine.hpp"
#include "launch/status/report_file.hpp"

namespace spikemux::launch {

/// Collective. Adds nothing for a model in which no synapse type learns.
void add_learning(Report& report, Communicator& communicator, BalancedEngine& engine,
                  const RunResult& result);

}  // namespace spikemux::launch
