// Pending input as a brief checkpoint holds it, in a small part of the bytes of its sums.
//
// A learning synapse changes only at its source's spikes, so it still has the weight that the last one has
// delivered. An item therefore holds its neuron's spikes in flight, and only the difference between its sums
// and those that all such spikes would bring through the present weights. That difference is exact, so
// nothing depends on why there is one: a second spike, short-term plasticity, or a round of normalization.
#pragma once

#include "simulator/engine/drawn/drawn_delivery.hpp"
#include "simulator/engine/state/redrawn_synapses.hpp"
#include "simulator/engine/state/sum_differences.hpp"

namespace spikemux::sim {

/// Those that the neurons' brief items of step `now` hold, by source.
std::vector<Volley> volleys_in_items(const Network& network, Workers& workers, ItemReader& items, Step now);

/// For one save or load. A neuron's worker calls it, in the order of the positions.
class BriefInput {
 public:
  /// Collective. `own` has this process's spikes in flight, by source. `drawn` may be null. The caller keeps
  /// `room`, since fresh pages cost as much as the passing.
  BriefInput(Network& network, DrawnDelivery* drawn, Communicator& communicator, Workers& workers,
             PortInputs& input, std::optional<PortInputs>& room, std::vector<Volley> own);

  /// Both are for all of the neuron's ports. save() returns whether the sums are exact.
  bool save(Worker worker, std::uint32_t position, ByteWriter& out);
  void load(Worker worker, std::uint32_t position, ByteReader& in);

 private:
  /// Of one port of one tile, by neuron.
  struct TileSums {
    std::vector<SumList> expected;  // in a load
    std::vector<Bytes> saved;       // in a save
    bool are_plain = false;         // since one is too large for differences
  };
  struct alignas(64) PerWorker {
    std::optional<std::uint32_t> tile;
    std::vector<TileSums> ports;
    Bytes bytes;
    SumList restored;
  };

  /// The number of the neurons in the position's tile, or 0 if the worker is at that tile already.
  std::size_t turn_to(Worker worker, std::uint32_t position);
  StoredInput stored(PortInputs& input, Port port) const;

  Network& network_;
  PortInputs& input_;
  std::vector<Volley> own_;
  PortInputs* expected_ = nullptr;  // null if no spike is in flight
  std::vector<PerWorker> workers_;
};

/// Turns a brief item's pending input into a whole one's, for a model that need not be the network's.
class WholeInput {
 public:
  /// Collective. Keeps `model` by reference.
  WholeInput(const Model& model, SumKeys keys, const Network& network, Communicator& communicator,
             Workers& workers, ItemReader& items, Step now);

  /// `learned` is the neuron's list of weights. From any thread.
  void copy(SourceId neuron, std::span<const double> learned, ByteReader& in, ByteWriter& out) const;

 private:
  const Model& model_;
  SumKeys keys_;
  Step now_;
  InputGrid grid_;
  RedrawnSynapses synapses_;
};

}  // namespace spikemux::sim
