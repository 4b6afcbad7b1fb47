#include "simulator/stimuli/repeats.hpp"

#include <cstdint>

namespace spikemux::sim {
namespace {

template <class T>
void append(std::vector<T>& all, const std::vector<T>& later) {
  all.insert(all.end(), later.begin(), later.end());
}

void append(ListedSpikes& all, const ListedSpikes& later) {
  append(all.steps, later.steps);
  append(all.factors, later.factors);
}
void append(PoissonSpikes& all, const PoissonSpikes& later) { append(all.rate_hz, later.rate_hz); }
void append(ModulatedSpikes& all, const ModulatedSpikes& later) { append(all.rate_hz, later.rate_hz); }
void append(Current& all, const Current& later) { append(all.mean, later.mean); }

/// False if no run gets that far.
bool shift(StimulusSettings& settings, const StimulusModel& model, Step steps) {
  using Form = StimulusParameter::Form;
  if (steps > max_step - settings.start) return false;
  settings.start += steps;
  settings.stop += std::min(steps, max_step - settings.stop);
  for (const StimulusParameter& parameter : model.parameters) {
    const bool has_times = parameter.form == Form::spike_times || parameter.form == Form::change_times;
    if (!has_times || settings.list(parameter).empty()) continue;
    for (double& step : settings.values[parameter.name]) step += steps;
  }
  return true;
}

}  // namespace

StimulusSignal repeated_signal(const StimulusModel& model, StimulusSettings settings) {
  StimulusSignal signal = model.signal(settings);
  for (std::uint32_t turn = 1; turn < settings.repeat.times; ++turn) {
    if (!shift(settings, model, settings.repeat.every)) break;
    std::visit([&]<class Form>(Form& all) { append(all, std::get<Form>(model.signal(settings))); }, signal);
  }
  return signal;
}

}  // namespace spikemux::sim
