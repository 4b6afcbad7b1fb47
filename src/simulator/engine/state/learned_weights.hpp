// Learning weights, which lie by source in memory, as each target neuron's list, in connections_onto's order.
// There, as in its record, a weight is followed by its synapse's Learned::own, if the rule has one.
#pragma once

#include <functional>

#include "simulator/engine/rows/network.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// Reads the list that a checkpoint's item begins with, which must be as long as `weights`.
void read_weight_list(ByteReader& in, std::span<double> weights);

/// Called on a neuron's worker, with the neuron's index there and its list.
using WeightList = std::function<void(Worker worker, std::uint32_t index, std::span<double> weights)>;

/// Both go through each worker's neurons in order, holding only a fraction of the lists at a time.
/// The lists have only the weights of `slices`. A caller that comes often keeps their room, since fresh pages
/// cost as much as the gathering.
void read_learned_weights(Network& network, Workers& workers, const WeightList& take,
                          Slices slices = all_slices, LargeArray<double>* kept_room = nullptr);
void write_learned_weights(Network& network, Workers& workers, const WeightList& fill,
                           Slices slices = all_slices, LargeArray<double>* kept_room = nullptr);
/// The same for some neurons, in less time. The others' lists are empty, and they keep their weights.
using IsChosen = std::function<bool(SourceId)>;
void read_chosen_weights(Network& network, Workers& workers, const IsChosen& is_chosen,
                         const WeightList& take);
void write_chosen_weights(Network& network, Workers& workers, const IsChosen& is_chosen,
                          const WeightList& fill);
/// A list that is left as it is keeps its weights.
void change_learned_weights(Network& network, Workers& workers, const WeightList& change, Slices slices,
                            LargeArray<double>& room);
/// Visits each neuron with an empty list, for brief items.
void skip_learned_weights(const Network& network, Workers& workers, const WeightList& visit);

/// The bytes of all lists together.
std::uint64_t learned_weight_bytes(const Network& network);
std::vector<std::uint64_t> learned_bytes_by_slice(Network& network);

/// The most memory that those take for each worker with so many learning synapses.
double weight_list_bytes(double synapses);

}  // namespace spikemux::sim
