// A process's state as a checkpoint's items, one for each neuron.
//
// An item is the neuron's learning weights, its state, each port's pending sums, its traces, any Modulations
// and its history. If its spikes in flight follow, they stand for all pending input, and there are no sums. A
// brief item has no weights, and BriefInput for its sums. One with only some slices serves a replay, and has
// no sums. Both end with any RoundFactors. A whole item ends with any own traces of the synapses onto it.
//
// The old spikes of a history go with the weights that wait for them. So an item has only those of its
// slices, and a replay brings the others.
#pragma once

#include <atomic>

#include "simulator/dynamics/learning/needed_spikes.hpp"
#include "simulator/engine/neurons/neurons.hpp"
#include "simulator/engine/state/brief_input.hpp"
#include "simulator/engine/state/individual_synapses.hpp"
#include "simulator/replay/round_factors.hpp"

namespace spikemux::sim {

class NeuronItems {
 public:
  NeuronItems(Network& network, Workers& workers, Neurons& neurons, PortInputs& input, RoundFactors& factors,
              IndividualSynapses& individual);

  /// All spikes must have passed their synapses. Returns whether all pending sums are exact.
  bool save(ItemWriter& items, Slices slices, bool serves_replay, BriefInput* brief = nullptr);
  /// The pending input must be empty, and at the items' step. What the spikes in flight bring is not added.
  /// `brief` is null unless the items are.
  void load(ItemReader& items, BriefInput* brief);
  /// Goes back to step 0.
  void reset();

 private:
  struct alignas(64) Scratch {
    Bytes item;
    std::vector<std::vector<Bytes>> tile_input;  // by port, of the tile that is being saved
    bool is_exact = true;
  };

  void save_neuron(Worker worker, std::uint32_t index, std::span<const double> weights, ItemWriter& items,
                   BriefInput* brief);
  void load_neuron(Worker worker, std::uint32_t index, std::span<double> weights, ItemReader& items,
                   BriefInput* brief);

  Network& network_;
  const Share& share_;
  Workers& workers_;
  Neurons& neurons_;
  PortInputs& input_;
  RoundFactors& factors_;
  IndividualSynapses& individual_;
  bool has_factors_ = false;               // in the items that are being saved or loaded
  std::vector<StoredInput> stored_input_;  // by port
  bool keeps_spikes_;
  bool saves_link_ = false;
  std::atomic<Step> sums_loaded_at_ = 0;  // the spikes before that step are not known
  std::optional<std::vector<Volley>> saved_volleys_;
  std::optional<NeededSpikes> saved_spikes_;  // unless all slices are saved
  std::vector<Scratch> scratch_;              // by worker
  LargeArray<double> list_room_;
};

}  // namespace spikemux::sim
