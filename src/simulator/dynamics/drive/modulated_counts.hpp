// Poisson-distributed counts whose mean changes in every step, so that a table for each would not pay.
#pragma once

#include "simulator/dynamics/drive/stimulus_draws.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// A count is the number of the distribution's tails that exceed a random word. They are summed up as far as
/// they are needed, and are right to 2^-33. A large mean is cut into equal parts, each with a word of its
/// own.
class ModulatedCounts {
 public:
  ModulatedCounts(const Model& model, const Stimulus& stimulus);

  /// The definition: so many spikes arrive in `step`.
  std::uint32_t draw(SourceId neuron, std::int64_t step, Step delay,
                     std::optional<Step> twins_delay = {}) const;

  /// The same with vector instructions, into one row for each step of a block. `delays` has one for all
  /// neurons, or one for each. Rows are written up to their padded size.
  void draw(std::span<const SourceId> neurons, std::span<const Step> delays, std::uint32_t block,
            std::uint32_t* counts, std::size_t stride, const TwinsDelays& twins = {}) const;
  /// Only if fits_bytes().
  void draw(std::span<const SourceId> neurons, std::span<const Step> delays, std::uint32_t block,
            std::uint8_t* counts, std::size_t stride, const TwinsDelays& twins = {}) const;
  bool fits_bytes() const { return parts_ == 1; }

  std::span<const Stretch> rates() const { return spikes_->rate_hz; }

 private:
  /// Of one part of what is sent in a step, given the sine of that step.
  double mean_at(std::int64_t sent, double sine) const;
  template <class Count>
  void draw_block(std::span<const SourceId> neurons, std::span<const Step> delays, std::uint32_t block,
                  Count* counts, std::size_t stride, const TwinsDelays& twins) const;

  const ModulatedSpikes* spikes_;
  RandomKey key_;
  Step zero_step_;  ///< The stimulus's steps count from it.
  std::uint32_t parts_ = 1;
  double mean_per_hz_;
};

}  // namespace spikemux::sim
