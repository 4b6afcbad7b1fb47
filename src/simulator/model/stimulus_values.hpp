// The weights and delays that a stimulus has for single neurons within its range.
#pragma once

#include <span>
#include <vector>

#include "simulator/model/model.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

RandomKey stimulus_key(const Model& model, const Stimulus& stimulus, Purpose purpose);

std::vector<double> weights_of(const Model& model, const Stimulus& stimulus,
                               std::span<const SourceId> targets);
std::vector<Step> delays_of(const Model& model, const Stimulus& stimulus, std::span<const SourceId> targets);

/// The delays that count for some targets, by the Stimulus::earlier_twins. Empty without those.
class TwinsDelays {
 public:
  TwinsDelays() = default;
  TwinsDelays(const Model& model, const Stimulus& stimulus, std::span<const SourceId> targets);

  bool empty() const { return delays_.empty(); }
  bool differ() const { return delays_.size() > 1; }
  std::optional<Step> operator[](std::size_t nth) const {
    return empty() ? std::nullopt : std::optional(delays_[differ() ? nth : 0]);
  }

 private:
  std::vector<Step> delays_;
};

}  // namespace spikemux::sim
