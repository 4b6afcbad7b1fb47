// Gives each process the same patch of all populations that lie on a sheet or in a volume. It then hears only
// the sources in reach of that patch, and each has many synapses in it. See journal/space.md.
#pragma once

#include "simulator/model/model.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::sim {

/// About which share of a projection's sources reach one of so many patches, at most. For 1, all.
double share_heard(const Model& model, const Projection& projection, double patches);

/// Whether they gain enough to give up the even load of neurons that are dealt out in turn.
bool patches_pay(const Model& model, Rank processes, Thread threads);

/// Deals the neurons out one by one. No `shares` are equal ones.
Placement in_turn(const Model& model, Rank processes, std::span<const double> shares);

/// For a model with a search. Each process keeps its number of each population's neurons in `in_turn`, which
/// has no blocks.
Placement in_patches(const Model& model, const Placement& in_turn);
/// The same after shards have moved. Each stays a piece of its one of the `patches`, which number `count`.
Placement in_patches(const Model& model, const Placement& in_turn, std::span<const Rank> patches, Rank count);
/// So many shards in the order in which they lie in space. Without `patches`, they ascend.
std::vector<std::uint32_t> along_patches(std::span<const Rank> patches, std::size_t shards);
/// What every process keeps for that.
double patch_bytes(const Model& model);

}  // namespace spikemux::sim
