#include <fmt/format.h>

#include "simulator/model/sections.hpp"
#include "simulator/model/values.hpp"

namespace spikemux::sim {
namespace {

using Kind = Stimulus::Kind;

constexpr Named<Kind> kinds[] = {{"poisson_generator", Kind::poisson_generator},
                                 {"spike_generator", Kind::spike_generator}};

constexpr double most_spikes_per_step = 1e6;

double read_rate(const Field& field, double step_ms) {
  const double highest_hz = most_spikes_per_step * 1000 / step_ms;
  const double rate_hz = field.number();
  if (rate_hz < 0 || rate_hz > highest_hz) field.must_be(fmt::format("from 0 to {:.6g} Hz", highest_hz));
  return rate_hz;
}

std::vector<Step> read_spike_times(const Field& field, double step_ms) {
  std::vector<Step> steps;
  double previous_ms = 0;
  for (const Field& time : field.elements()) {
    const Step step = read_time(time, step_ms);
    if (step == 0) time.must_be("above 0");
    if (!steps.empty() && step < steps.back()) {
      time.refuse(
          fmt::format("spike_times must not decrease, but {} follows {}", time.number(), previous_ms));
    }
    steps.push_back(step);
    previous_ms = time.number();
  }
  return steps;
}

void read_window(const Table& table, Stimulus& stimulus, double step_ms) {
  if (const auto start = table.find("start")) stimulus.start = read_time(*start, step_ms);
  const auto stop = table.find("stop");
  if (!stop || stop->number_or(infinity) >= max_step * step_ms) return;  // No run gets that far.
  stimulus.stop = read_time(*stop, step_ms);
  if (stimulus.stop < stimulus.start) stop->must_be("at least start");
}

Stimulus read_stimulus(const Table& table, const ModelDraft& draft) {
  const double step_ms = draft.model.step_ms;
  Stimulus stimulus;
  stimulus.origin = table.origin();
  Names keys = {"name", "model", "target", "weight", "delay", "start", "stop"};
  const auto model = table.find("model");
  if (model) stimulus.kind = model->choice("stimulus model", kinds);
  if (!model || stimulus.kind == Kind::poisson_generator) keys.emplace_back("rate");
  if (!model || stimulus.kind == Kind::spike_generator) keys.emplace_back("spike_times");
  table.allow_only(keys);
  table.get("model");

  stimulus.targets = draft.neurons_of(table.get("target"));
  if (const auto rate = table.find("rate")) stimulus.rate_hz = read_rate(*rate, step_ms);
  if (const auto times = table.find("spike_times")) stimulus.spike_steps = read_spike_times(*times, step_ms);
  if (const auto weight = table.find("weight")) stimulus.weight = read_weight(*weight);
  const auto delay = table.find("delay");
  stimulus.delay_ms = delay ? read_delay(*delay, step_ms) : Distribution::constant(step_ms);
  read_window(table, stimulus, step_ms);
  return stimulus;
}

}  // namespace

void read_stimuli(const Table& document, ModelDraft& draft) {
  NameIndex names("stimulus");
  for (const Table& table : document.tables("stimulus")) {
    draft.model.stimuli.push_back(read_stimulus(table, draft));
    if (const auto name = table.find("name")) names.declare(*name);
  }
}

}  // namespace spikemux::sim
