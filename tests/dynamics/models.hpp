// Small models for tests, written as text.
#pragma once

#include <fmt/format.h>

#include <numeric>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

inline Model model_of(std::string_view tables, double duration_ms = 100, double step_ms = 0.1) {
  return parse_model(
      fmt::format("[simulation]\nseed = 7\nstep_ms = {}\nduration_ms = {}\n{}", step_ms, duration_ms, tables),
      "test.toml");
}

inline std::string population(std::string_view name, int size, std::string_view model,
                              std::string_view params = "") {
  return fmt::format("[[population]]\nname = '{}'\nsize = {}\nmodel = '{}'\nparams = {{ {} }}\n", name, size,
                     model, params);
}

inline std::string poisson(std::string_view target, double rate_hz, std::string_view more = "") {
  return fmt::format("[[stimulus]]\nmodel = 'poisson_generator'\ntarget = '{}'\nrate = {}\n{}\n", target,
                     rate_hz, more);
}

inline std::string generator(std::string_view target, std::string_view times, std::string_view more = "") {
  return fmt::format("[[stimulus]]\nmodel = 'spike_generator'\ntarget = '{}'\nspike_times = [{}]\n{}\n",
                     target, times, more);
}

inline std::string stimulus(std::string_view model, std::string_view target, std::string_view more) {
  return fmt::format("[[stimulus]]\nmodel = '{}'\ntarget = '{}'\n{}\n", model, target, more);
}

inline std::string all_to_all(std::string_view source, std::string_view target, std::string_view weight,
                              std::string_view more = "") {
  return fmt::format("[[projection]]\nrule = 'all_to_all'\nsource = '{}'\ntarget = '{}'\nweight = {}\n{}\n",
                     source, target, weight, more);
}

inline std::string synapse_type(std::string_view name, std::string_view model, std::string_view params = "") {
  return fmt::format("[[synapse_type]]\nname = '{}'\nmodel = '{}'\nparams = {{ {} }}\n", name, model, params);
}

inline std::string uniform(double min, double max) {
  return fmt::format("{{ distribution = 'uniform', min = {}, max = {} }}", min, max);
}

inline std::vector<SourceId> all_neurons(const Model& model) {
  std::vector<SourceId> neurons(model.neurons());
  std::iota(neurons.begin(), neurons.end(), 0);
  return neurons;
}

}  // namespace spikemux::sim
