// An application with plain synapses of its own, which adds their input through spikemux::InputSums.
#pragma once

#include <vector>

#include "base/wide_vectors.hpp"
#include "simulator/engine/rows/delivery_batch.hpp"
#include "simulator/engine/rows/network.hpp"
#include "spikemux/input_sums.hpp"
#include "spikemux/row_prefetch.hpp"

namespace spikemux::sim {

class Host {
 public:
  /// Copies the network's synapses.
  explicit Host(Network& network)
      : sums_(copy_synapses(network)),
        has_short_rows_(network.synapses() <
                        std::uint64_t{16} * network.exchange().options().placement.sources()) {}

  InputSums& sums() { return sums_; }

  void read(SynapseType type, std::span<const RowSpike> rows) {
    const Synapse* synapses = synapses_[type].data();
    const auto input_of = [](const Synapse& synapse, Step step) {
      return InputSums::Input{synapse.target, step + synapse.delay, synapse.weight};
    };
    if (has_short_rows_) {
      const auto locate = [=](Slot slot) { return synapses + slot; };
      for_each_prefetched(rows, locate, [&](const RowSpike row) {
        for (const Synapse& synapse : std::span(synapses + row.first, row.count))
          sums_.add(input_of(synapse, row.step));
      });
      return;
    }
    for_each_prefetched(rows, SlotArray(synapses), [&](const RowSpike row) {
      // As in an application that is compiled for its processor.
      with_wide_vectors([=, this] {
        sums_.add(std::span(synapses + row.first, row.count),
                  [=](const Synapse& synapse) { return input_of(synapse, row.step); });
      });
    });
  }

 private:
  struct Synapse {
    float weight;
    std::uint16_t target;
    std::uint16_t delay;
  };

  InputSums copy_synapses(Network& network) {
    const InputGeometry& geometry = network.geometry();
    if (network.share().size() >> 16 != 0 || geometry.max_delay >> 16 != 0)
      throw InputError("too many neurons or too long a delay for the application's synapses");
    WeightBounds bounds{.small = infinity,
                        .indegree = static_cast<double>(network.synapses()) / network.share().size()};
    DeliveryBatch batch;
    for (SynapseType type = 0; type < network.stores().size(); ++type) {
      LargeArray<Synapse>& synapses = synapses_.emplace_back(network.exchange().slot_count(type));
      network.exchange().for_each_row(0, type, [&](const Row& row) {
        network.unpack(0, type, std::array{RowSpike{row}}, batch);
        for (std::uint32_t i = 0; i < row.count; ++i) {
          const float weight = batch.weights[i];
          synapses[row.first + i] = {weight, static_cast<std::uint16_t>(batch.positions[i]),
                                     static_cast<std::uint16_t>(batch.delays[i])};
          if (weight != 0) bounds.small = std::min<double>(bounds.small, std::abs(weight));
          bounds.large = std::max<double>(bounds.large, std::abs(weight));
        }
      });
    }
    return {network.share().size(), geometry.max_delay, bounds};
  }

  std::vector<LargeArray<Synapse>> synapses_;  // by type
  InputSums sums_;
  bool has_short_rows_;
};

}  // namespace spikemux::sim
