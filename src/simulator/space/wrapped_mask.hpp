// Which candidates a search's mask holds.
//
// As NEST does, a search lays the mask around at most two images of the seeker along each axis of a torus. A
// mask that is as wide as the torus may so hold a neuron twice, and a wider one may miss it.
#pragma once

#include "simulator/space/offsets.hpp"
#include "simulator/space/surroundings.hpp"

namespace spikemux::sim {

/// Whether the mask may hold a neuron around two of those images ...
bool may_hold_twice(const SearchTask& task);
/// ... or only around a further one.
bool needs_further_images(const SearchTask& task);
/// How many images may then have to be tried for a candidate.
double further_images(const SearchTask& task);

/// Sets `held` to 1 or 0 for each candidate. `partners` are their neurons.
void test_candidates(const Search& search, const Surroundings& surroundings,
                     std::span<const Candidate> candidates, const SourceId* partners, Column<double>& held);

}  // namespace spikemux::sim
