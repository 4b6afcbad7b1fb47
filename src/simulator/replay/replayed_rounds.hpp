// One type's rounds of normalization among the steps that are being replayed.
#pragma once

#include <optional>
#include <vector>

#include "simulator/dynamics/learning/normalizer.hpp"
#include "simulator/replay/learning_row.hpp"
#include "simulator/replay/round_factors.hpp"

namespace spikemux::sim {

/// A weight changes only when its source fires, so the rounds between two of those spikes follow each other.
class ReplayedRounds {
 public:
  /// The step of the round after the last.
  static constexpr double never = 0x1p41;

  ReplayedRounds() = default;
  /// `spec` holds in all `steps`, and `factors` end with step `last`.
  ReplayedRounds(SynapseType type, const SynapseTypeSpec& spec, Interval steps, const RoundFactors& factors,
                 Step last, std::size_t positions);

  bool any() const { return steps_.size() > 1; }
  double step_of(std::uint32_t nth) const { return steps_[nth]; }

  /// Takes a weight through the rounds from the `next` on that come before `step`, and moves `next` on.
  double pass(std::uint32_t position, std::uint32_t& next, double step, double weight) const {
    const double* own = factors_.data() + position * (steps_.size() - 1);
    for (; steps_[next] < step; ++next) weight = normalizer_->applied(own[next], weight);
    return weight;
  }

  /// For a row whose source does not fire.
  void pass_all(const LearningRow& row) const {
    for (std::size_t i = 0; any() && i < row.targets.size(); ++i) {
      std::uint32_t next = 0;
      row.weights[i].value = pass(row.targets[i], next, never, row.weights[i].value);
    }
  }

 private:
  std::optional<Normalizer> normalizer_;
  std::vector<double> steps_ = {never};
  std::vector<double> factors_;  // by position and round
};

}  // namespace spikemux::sim
