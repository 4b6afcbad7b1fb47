// The laws of the modulated Poisson spikes and of the correlated noise.
#include <gmock/gmock.h>

#include <numbers>

#include "dynamics/models.hpp"
#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"
#include "simulator/dynamics/drive/correlated_noise.hpp"
#include "simulator/dynamics/drive/modulated_counts.hpp"

namespace spikemux::sim {
namespace {

Model driven_by(std::string_view generator, const std::string& keys) {
  return model_of(population("n", 8000, "iaf_psc_exp") + stimulus(generator, "n", keys));
}

TEST(ModulatedCounts, FitTheRateOfTheirStep) {
  for (const double rate_hz : {300.0, 9e3, 1e6, 3e6}) {
    const Model model = driven_by(
        "sinusoidal_poisson_generator",
        fmt::format("rate = {0}\namplitude = {1}\nfrequency = 250\nphase = 30", rate_hz, -1.2 * rate_hz));
    const ModulatedCounts counts(model, model.stimuli[0]);
    EXPECT_EQ(counts.draw(0, 7 + 3, 3), 0U) << "the rate is negative";
    for (const int sent : {15, 27, 400'000'021}) {
      const double mean =
          rate_hz / 1e4 * (1 - 1.2 * std::sin(2 * std::numbers::pi * (sent % 40 / 40.0 + 30.0 / 360)));
      std::vector<double> seen(static_cast<std::size_t>(mean + 10 * std::sqrt(mean) + 10)), probabilities,
          here, next;
      for (SourceId neuron = 0; neuron < 20000; ++neuron) {
        ++seen.at(counts.draw(neuron, sent + 3, 3));
        here.push_back(counts.draw(neuron, sent + 3, 3));
        next.push_back(counts.draw(neuron, sent + 4, 3));
      }
      for (std::size_t n = 0; n < seen.size(); ++n) {
        const auto count = static_cast<double>(n);
        probabilities.push_back(std::exp(count * std::log(mean) - mean - std::lgamma(count + 1)));
      }
      expect_counts_fit(seen, probabilities);
      expect_uncorrelated(here, next);
    }
  }
}

TEST(ModulatedCounts, AreTheSameAtEveryWidth) {
  constexpr std::size_t size = 37, stride = 64;
  std::vector<SourceId> neurons(size);
  std::iota(neurons.begin(), neurons.end(), 11);
  std::vector<Step> own_delays(size);
  for (std::size_t i = 0; i < size; ++i) own_delays[i] = 1 + i * 7 % 23;
  for (const char* more :
       {"rate = 9e3", "rate = 2e6", "rate = 2e3\ndraws = { stream = 4, first_id = 3, start = 1.3 }",
        "rate = 9e3\nindividual_spike_trains = false", "rate = 2e6\nindividual_spike_trains = false"}) {
    const Model model =
        driven_by("sinusoidal_poisson_generator",
                  std::string("amplitude = 2e4\nfrequency = 333\nstart = 0.6\nstop = 5.1\n") + more);
    const ModulatedCounts counts(model, model.stimuli[0]);
    for_every_vector_target([&] {
      for (const std::vector<Step>& delays : {std::vector<Step>{2}, own_delays}) {
        for (std::uint32_t block = 0; block < 20; ++block) {
          std::array<std::uint32_t, block_steps * stride> rows;
          counts.draw(neurons, delays, block, rows.data(), stride);
          for (std::size_t cell = 0; cell < block_steps * size; ++cell) {
            const std::size_t row = cell / size, i = cell % size;
            ASSERT_EQ(rows[row * stride + i],
                      counts.draw(neurons[i], block * block_steps + row, delays[i % delays.size()]))
                << more;
          }
        }
      }
    });
  }
}

/// What each target gets from the draw of this step, less the mean.
std::vector<double> noise_at(const std::string& keys, std::uint32_t draw) {
  const Model model = driven_by("ou_noise_generator", keys);
  const std::vector<SourceId> neurons = all_neurons(model);
  std::vector<double> currents(neurons.size());
  constexpr CorrelatedNoise::Run run = {0, 1000};
  for (std::size_t first = 0; first < neurons.size(); first += run.size) {
    CorrelatedNoise(model, model.stimuli[0], {&neurons[first], run.size}, {&run, 1})
        .add({&draw, 1}, {&currents[first], run.size});
  }
  return currents;
}

/// `after` must be `before` + `shift`, relaxed for `distance` times of correlation.
void expect_relaxed(const std::vector<double>& before, double shift, const std::vector<double>& after,
                    double std, double distance) {
  std::vector<double> fresh(before.size());
  for (std::size_t i = 0; i < fresh.size(); ++i)
    fresh[i] =
        (after[i] - std::exp(-distance) * (before[i] + shift)) / std / std::sqrt(-std::expm1(-2 * distance));
  expect_distributed_as(fresh, normal_cdf);
  expect_uncorrelated(fresh, before);
}

TEST(CorrelatedNoise, IsStationaryFromItsStartToTheLastStep) {
  const std::string keys = "std = 3\ntau = 4\ndt = 0.3\nstart = 2";
  for (const std::uint32_t draw : {20U, 2'147'483'000U}) {
    std::vector<double> first = noise_at(keys, draw);
    expect_relaxed(first, 0, noise_at(keys, draw + 30), 3, 3.0 / 4);
    expect_distributed_as(first, [](double current) { return normal_cdf(current / 3); });
  }
}

TEST(CorrelatedNoise, GoesOnFromEarlierNoise) {
  // The first draws in the steps 1, 4 ... 19, and the second in 27, 29 ... 35.
  const std::string first =
      "{ mean = 50, std = 9, tau = 2, dt = 0.3, duration = 2.1, pause = 0.5, draws = { stream = 7 } }";
  const std::string second =
      "{ mean = -5, std = 2, tau = 4, dt = 0.2, duration = 1, draws = { stream = 8 } }";
  const std::vector<double> first_end = noise_at("std = 9\ntau = 2\ndt = 0.3\ndraws = { stream = 7 }", 19);
  const std::string second_keys =
      "mean = -5\nstd = 2\ntau = 4\ndt = 0.2\nstart = 2.7\ndraws = { stream = 8, start = 2.7 }\nearlier = [" +
      first + "]";
  expect_relaxed(first_end, 55, noise_at(second_keys, 27), 2, 0.7 / 4);
  const std::vector<double> second_end = noise_at(second_keys, 35);
  expect_relaxed(first_end, 55, second_end, 2, 1.5 / 4);
  const std::vector<double> held =
      noise_at(fmt::format("mean = -5\ntau = 1e100\nstart = 3.7\nearlier = [{}, {}]", first, second), 37);
  EXPECT_THAT(held, testing::Pointwise(testing::DoubleNear(1e-12), second_end));
}

}  // namespace
}  // namespace spikemux::sim
