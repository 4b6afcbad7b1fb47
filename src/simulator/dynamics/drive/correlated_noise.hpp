// The currents of an Ornstein-Uhlenbeck stimulus. They depend on the step alone, so they need no saving.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/numerics/ou_paths.hpp"

namespace spikemux::sim {

class CorrelatedNoise {
 public:
  using Run = OuPaths::Run;

  /// For at most column_capacity targets. The runs cover them in order.
  CorrelatedNoise(const Model& model, const Stimulus& stimulus, std::span<const SourceId> targets,
                  std::span<const Run> runs);

  /// Adds each target's deviation from the mean, for one CurrentLevel::noise_draw of each run.
  void add(std::span<const std::uint32_t> draws, std::span<double> currents);

  std::size_t bytes() const;
  static constexpr std::size_t target_bytes = (OuPaths::levels + 4) * sizeof(double);

 private:
  std::uint32_t index_of(std::int64_t draw) const;

  const Current* current_;
  std::int64_t first_draw_;
  std::int64_t zero_step_;  ///< The stimulus's steps count from it.
  double pitch_;
  std::vector<Run> runs_;
  OuPaths paths_;
  /// By target, how far the earlier noise leaves the first draw from the stationary one. That decays. Empty
  /// without earlier noise.
  std::vector<double> offsets_;
};

}  // namespace spikemux::sim
