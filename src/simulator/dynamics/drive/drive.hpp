// The stimuli's input to one port of a subgroup of neurons. It is a function of the step alone, so it needs
// no saving. Currents count with the first port.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "simulator/dynamics/drive/count_rows.hpp"
#include "simulator/dynamics/drive/currents.hpp"
#include "simulator/dynamics/drive/modulated_counts.hpp"
#include "simulator/dynamics/drive/poisson_train.hpp"
#include "simulator/dynamics/vectors/subgroup_values.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Sums count * weight over the stimuli in the model's order, by sign, for one block of steps at a time.
///
/// Most subgroups have one excitatory stimulus, of Poisson spikes. That *background* needs no sum, so its
/// counts are handed over as they are, and can be drawn for a whole interval ahead.
class Drive {
 public:
  static constexpr Step most_steps = 32;

  /// The input of some consecutive steps. A pointer leads to the first step's row, or is null if all would be
  /// 0. Rows are aligned and padded.
  struct Rows {
    Step steps = 0;
    std::size_t stride = 0;
    const std::uint8_t* counts = nullptr;  ///< The background's. With them, `excitatory` is null.
    SubgroupValues::View weights = {};     ///< The background's.
    const double* excitatory = nullptr;
    const double* inhibitory = nullptr;
    const double* current = nullptr;  ///< In pA. This one row acts throughout all the steps.
  };

  /// `stimuli` has the ascending positions of at least all that reach these neurons.
  Drive(const Model& model, PoissonTables& tables, std::span<const SourceId> neurons,
        std::span<const std::uint32_t> stimuli, Port port);

  /// Room for the background's counts, which all subgroups use in turn.
  using Scratch = std::array<std::uint8_t, CountRows::blocks_for(most_steps) *
                                               block_steps*(max_subgroup_size + max_doubles)>;

  /// For the first of `steps` and as many more as it can, up to most_steps. Valid until the next call. Give
  /// it `scratch` only if all of them will be used.
  Rows rows(Interval steps, Scratch* scratch);
  /// In pA, or null if all are 0. It ends the validity of rows().
  const double* currents_at(Step step) { return currents_.at(step).values; }
  /// Asks memory for what rows() will need of the background.
  void prefetch_for(Interval steps);
  /// Draws one block of what rows() will need from `step` on. False if there is no room for more.
  bool draw_ahead(Step step);

  std::size_t bytes() const;
  /// bytes() of all subgroups that have this share (0 ... 1) of every population.
  static double predict_bytes(const Model& model, double share);

 private:
  /// A target of listed spikes whose delays differ, or of drawn ones that leave out most neurons.
  struct Target {
    Step delay = 0;
    std::uint32_t neuron = 0;
    double weight = 0;
  };

  /// One stimulus onto the neurons from `first` on.
  struct Feed {
    bool is_drawn() const { return poisson != nullptr || modulated != nullptr; }

    std::uint32_t first = 0;
    std::uint32_t size = 0;
    /// Then its targets alone are listed in neurons_ from `first` on, and it has no `weights` of its own.
    bool is_scattered = false;
    const Stimulus* stimulus = nullptr;
    TwinsDelays twins_delays = {};
    PoissonTrain* poisson = nullptr;
    std::unique_ptr<ModulatedCounts> modulated = {};
    std::span<const Step> spikes = {};  ///< Unless they are drawn.
    std::span<const double> factors =
        {};  ///< On the weights, for each of the spikes. Empty if there are none.
    Step min_delay = 0;
    Step max_delay = 0;
    std::vector<Step> delays = {};               ///< Empty if all are equal.
    std::array<SubgroupValues, 2> weights = {};  ///< By sign, with 0 for the other. Empty if there is none.
    std::vector<Target> by_delay = {};           ///< If not empty, it stands for `delays` and `weights`.
  };

  struct Counts;

  /// At least two, so that there is something to draw ahead in each interval.
  static std::uint32_t background_blocks(Step interval_steps) {
    return CountRows::blocks_for(std::clamp<Step>(interval_steps, 2, most_steps));
  }

  void add_feed(const Model& model, PoissonTables& tables, std::uint32_t index);
  void add_spikes(Feed feed, StimulusSynapses synapses);
  void single_out_background(std::size_t neurons, Step interval_steps);
  void scatter_if_sparse(Feed& feed);
  const std::uint8_t* background_rows(Interval steps, Scratch* scratch);
  bool draw_background(std::uint32_t first_block, std::uint32_t last_block);
  bool prepare_sums(Step step) { return step / block_steps != block_ && fill(step / block_steps); }
  bool fill(std::uint32_t block);
  void add_arrivals(const Feed& feed, std::int64_t first_step);
  void add_scattered(const Feed& feed, Counts& counts);
  void add_by_delay(const Feed& feed, std::int64_t first_step);
  void add_with_factors(const Feed& feed, std::int64_t first_step);
  template <class Count>
  void count_poisson(const Feed& feed, std::uint32_t block, Count* counts, std::size_t stride) const;
  template <class Count>
  void count_changing(const Feed& feed, std::uint32_t block, Count* counts, std::size_t stride) const;
  template <class Count>
  void count_twin(const Feed& feed, std::uint32_t block, Count* counts, std::size_t stride) const;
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
  std::vector<Feed> feeds_;           ///< But for the background.
  std::optional<Feed> background_;
  CountRows background_counts_;
  Currents currents_;
  std::size_t size_;
  std::vector<SourceId> neurons_;  ///< The subgroup's, then those of scattered_, and padding for vectors.
  std::vector<Target> scattered_;  ///< Of all feeds in their order, so that memory is read as one stream.
};

}  // namespace spikemux::sim
