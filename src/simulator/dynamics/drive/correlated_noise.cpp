#include "simulator/dynamics/drive/correlated_noise.hpp"

#include <cmath>

#include "simulator/dynamics/drive/stimulus_draws.hpp"
#include "simulator/numerics/math.hpp"
#include "simulator/numerics/rows.hpp"

namespace spikemux::sim {
namespace {

/// Of the draw in the step from which a stimulus counts. Earlier draws have room below it.
constexpr std::uint32_t zero_index = 1U << 31;

/// Beyond these bounds the points are equal or independent anyway, and within them nothing underflows.
double pitch_of(double steps, double tau_ms, double step_ms) {
  return std::clamp(steps * step_ms / tau_ms, 1e-200, 1e4);
}

/// One draw of a process with these parameters, `pitch` after the currents `before`. Returns how far that
/// lies from the stationary process, whose points serve as the fresh deviates.
std::vector<double> offsets_after(std::span<const double> before, double mean, double std, double pitch,
                                  std::span<const double> points) {
  const double decay = math::exp(-pitch), fresh = std::sqrt(-math::expm1(-2 * pitch));
  std::vector<double> offsets(before.size());
  for (std::size_t i = 0; i < before.size(); ++i)
    offsets[i] = decay * (before[i] - mean) + std * (fresh - 1) * points[i];
  return offsets;
}

/// What the last of the earlier noises drew last.
std::vector<double> last_currents(const Model& model, const Stimulus& stimulus,
                                  std::span<const SourceId> targets) {
  const OuPaths::Run all = {0, static_cast<std::uint32_t>(targets.size())};
  std::vector<double> currents(targets.size()), offsets(targets.size());
  const EarlierNoise* before = nullptr;
  for (const EarlierNoise& noise : stimulus.earlier) {
    const double pitch = pitch_of(noise.period, noise.tau_ms, model.step_ms);
    OuPaths paths(RandomKey{model.seed, Purpose::stimulus_noise}.with_draws(noise.draws), pitch, targets,
                  {&all, 1});
    if (before != nullptr) {
      const double gap =
          pitch_of(static_cast<double>(before->pause) + noise.period, noise.tau_ms, model.step_ms);
      offsets = offsets_after(currents, noise.mean, noise.std, gap, paths.at({&zero_index, 1}));
    }
    const std::uint32_t last = zero_index + noise.periods - 1;
    const std::span<const double> points = paths.at({&last, 1});
    const double decay = math::exp(-pitch * (noise.periods - 1));
    for (std::size_t i = 0; i < targets.size(); ++i)
      currents[i] = noise.mean + noise.std * points[i] + decay * offsets[i];
    before = &noise;
  }
  return currents;
}

}  // namespace

CorrelatedNoise::CorrelatedNoise(const Model& model, const Stimulus& stimulus,
                                 std::span<const SourceId> targets, std::span<const Run> runs)
    : current_(&std::get<Current>(stimulus.signal)),
      first_draw_(current_->mean.empty() ? 0 : current_->mean.front().first),
      zero_step_(first_noise_step(stimulus)),
      pitch_(pitch_of(current_->noise_steps, current_->tau_ms, model.step_ms)),
      runs_(runs.begin(), runs.end()),
      paths_(stimulus_key(model, stimulus, Purpose::stimulus_noise), pitch_, targets, runs) {
  if (stimulus.earlier.empty() || current_->mean.empty()) return;
  const double steps = static_cast<double>(stimulus.earlier.back().pause) + current_->noise_steps;
  offsets_ = offsets_after(last_currents(model, stimulus, targets), current_->mean.front().value,
                           current_->std, pitch_of(steps, current_->tau_ms, model.step_ms),
                           paths_.at(std::vector(runs.size(), index_of(first_draw_))));
}

std::uint32_t CorrelatedNoise::index_of(std::int64_t draw) const {
  const std::int64_t period = current_->noise_steps;
  return static_cast<std::uint32_t>((draw - zero_step_ + zero_index * period) / period);
}

void CorrelatedNoise::add(std::span<const std::uint32_t> draws, std::span<double> currents) {
  if (std::ranges::count(draws, 0U) == std::ssize(draws)) return;
  std::array<std::uint32_t, column_capacity> indices;
  for (std::size_t run = 0; run < runs_.size(); ++run)
    indices[run] = draws[run] != 0 ? index_of(draws[run]) : paths_.index_of(run);
  const std::span<const double> points = paths_.at({indices.data(), runs_.size()});
  for (std::size_t run = 0; run < runs_.size(); ++run) {
    if (draws[run] == 0) continue;
    const auto [first, size] = runs_[run];
    add_row(current_->std, &points[first], currents.subspan(first, size));
    if (offsets_.empty()) continue;
    const double decay = math::exp(-pitch_ * (indices[run] - index_of(first_draw_)));
    add_row(decay, &offsets_[first], currents.subspan(first, size));
  }
}

std::size_t CorrelatedNoise::bytes() const {
  return paths_.bytes() + runs_.size() * sizeof(Run) + offsets_.size() * sizeof(double);
}

}  // namespace spikemux::sim
