// Fits a run to this machine.
#pragma once

#include "launch/folder/files/options.hpp"
#include "launch/rank/shares.hpp"
#include "launch/start/members/group.hpp"

namespace spikemux::launch {

/// The environment's number, or one for each core as long as each has enough neurons to pay for it.
Thread default_threads(const sim::Model& model, Rank processes, const Group& group);

/// Says why this machine's ranks cannot fit into its memory. Empty if they can.
std::string find_misfit(const sim::Model& model, const Settings& settings, const Group& group);
/// Throws that as an InputError.
void check_memory(const sim::Model& model, const Path& model_file, const Settings& settings,
                  const Group& group);

/// Throws an InputError if the folder's copy of the edge files alone would break --disk-budget.
void check_budget(const sim::Model& model, const Settings& settings);

LargestShare largest_share(const sim::Model& model, const Settings& settings, const Group& group,
                           const Path& folder);
/// The largest share with which each has the memory for a LiveMove. It may be below 1.
double largest_live_share(const sim::Model& model, const Settings& settings, const Group& group);

}  // namespace spikemux::launch
