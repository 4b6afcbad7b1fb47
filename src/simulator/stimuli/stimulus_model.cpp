#include "simulator/stimuli/stimulus_model.hpp"

#include "simulator/stimuli/ac_generator.hpp"
#include "simulator/stimuli/dc_generator.hpp"
#include "simulator/stimuli/inhomogeneous_poisson_generator.hpp"
#include "simulator/stimuli/noise_generator.hpp"
#include "simulator/stimuli/ou_noise_generator.hpp"
#include "simulator/stimuli/poisson_generator.hpp"
#include "simulator/stimuli/sinusoidal_poisson_generator.hpp"
#include "simulator/stimuli/spike_generator.hpp"
#include "simulator/stimuli/step_current_generator.hpp"

namespace spikemux::sim {
namespace {

template <class... Models>
constexpr auto describe() {
  std::uint8_t number = 0;
  return std::array{StimulusModel{
      Models::name, number++, Models::parameters,
      [](const StimulusSettings& settings) { return StimulusSignal(Models::signal(settings)); }}...};
}

/// Digests hold a model's position, so a new one goes to the end.
constexpr auto models =
    describe<PoissonGenerator, SpikeGenerator, DcGenerator, StepCurrentGenerator, NoiseGenerator,
             InhomogeneousPoissonGenerator, AcGenerator, SinusoidalPoissonGenerator, OuNoiseGenerator>();

}  // namespace

std::span<const StimulusModel> stimulus_models() { return models; }

}  // namespace spikemux::sim
