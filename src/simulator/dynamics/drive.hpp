// The stimuli's input to a tile of neurons. It is a function of the step alone, so it needs no saving.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "simulator/dynamics/poisson.hpp"
#include "simulator/dynamics/tile_values.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// By the stimulus's number. The tiles of a group share them.
using PoissonTables = std::map<std::uint32_t, PoissonCounts>;

/// Sums count * weight over the stimuli in the model's order, by sign, for one block of steps at a time.
class Drive {
 public:
  struct Rows {
    const double* excitatory;
    const double* inhibitory;
  };

  /// For parrots, every weight is 1.
  Drive(const Model& model, PoissonTables& tables, std::span<const SourceId> neurons, bool parrots);

  /// Whether that took any drawing.
  bool prepare(Step step) { return step / block_steps != block_ && fill(step / block_steps); }

  /// Aligned and padded. The step's block must be prepared.
  Rows rows(Step step) const { return {row(sums_[0], step), row(sums_[1], step)}; }

  std::size_t bytes() const;
  /// The part of bytes() that each stimulus adds if its weights and delays are constant.
  static std::size_t bytes_per_stimulus();

 private:
  /// A neuron of a spike_generator whose delays differ.
  struct Target {
    Step delay = 0;
    std::uint32_t neuron = 0;
    double weight = 0;
  };

  /// One stimulus onto the neurons from `first` on.
  struct Feed {
    std::uint32_t first = 0;
    std::uint32_t size = 0;
    const PoissonCounts* poisson = nullptr;
    std::span<const Step> spikes = {};  ///< A spike_generator's, within its window.
    std::int64_t first_sent = 0;
    std::int64_t last_sent = 0;
    Step min_delay = 0;
    Step max_delay = 0;
    std::vector<Step> delays = {};           ///< Empty if all are equal.
    std::array<TileValues, 2> weights = {};  ///< By sign, with 0 for the other. Empty if there is none.
    std::vector<Target> by_delay = {};       ///< If not empty, it stands for `delays` and `weights`.
  };

  struct Counts;

  const double* row(const LargeArray<double>& sums, Step step) const {
    alignas(64) static constexpr std::array<double, max_tile_size> zeros{};
    return active_ && sums.size() > 0 ? &sums[step % block_steps * stride_] : zeros.data();
  }

  void add_feed(const Model& model, PoissonTables& tables, std::uint32_t index, bool parrots);
  bool fill(std::uint32_t block);
  void add_arrivals(const Feed& feed, std::int64_t first_step);
  void add_by_delay(const Feed& feed, std::int64_t first_step);
  void count_poisson(const Feed& feed, std::int64_t first_step, Counts& counts) const;
  static void count_listed(const Feed& feed, std::int64_t first_step, Counts& counts);
  static std::int64_t next_arrival(const Feed& feed, std::int64_t step);

  static constexpr std::uint32_t no_block = ~std::uint32_t{0};

  std::uint32_t block_ = no_block;
  bool active_ = false;  ///< Whether anything may arrive in the block.
  std::size_t stride_;
  std::array<LargeArray<double>, 2>
      sums_;                          ///< By sign, a row for each step. Empty if no weight has that sign.
  std::uint32_t wake_ = 0;            ///< The least of wakes_.
  std::vector<std::uint32_t> wakes_;  ///< For each feed, it is idle after block_ and before this block.
  std::vector<Feed> feeds_;
  std::vector<SourceId> neurons_;  ///< Padded for vectors.
};

}  // namespace spikemux::sim
