// The stimulus models. Parsing, the engine, the reference and Python all follow stimulus_models().
//
// To add one, write a file like dc_generator.hpp and append its struct to the list in stimulus_model.cpp. The
// struct has a name, its parameters, and signal(), which says what it sends.
#pragma once

#include <map>
#include <string_view>

#include "simulator/stimuli/signal.hpp"

namespace spikemux::sim {

struct StimulusParameter {
  /// Times are in ms for users, and in steps here. A rate is in Hz.
  enum class Form {
    number,
    not_negative,
    positive,
    rate,
    signed_rate,
    frequency,     ///< In Hz for users, and in turns per step here.
    angle,         ///< In degrees for users, and in turns here.
    flag,          ///< 1 or 0 here.
    period,        ///< At least one step. If it is not given, it is default_period().
    spike_times,   ///< Above 0 and not decreasing.
    change_times,  ///< Above 0 and increasing.
    numbers,       ///< One for each of the change times, which come before it, as for the next.
    rates,
    factors  ///< None, or one for each of the spike times, which come before it.
  };

  bool is_list() const { return form >= Form::spike_times; }

  std::string_view name;
  Form form = Form::number;
  double default_value = 0;  ///< A list is empty by default.
};

/// What a model file says of when and what a stimulus sends.
struct StimulusSettings {
  double operator[](const StimulusParameter& parameter) const {
    return list(parameter).empty() ? parameter.default_value : list(parameter).front();
  }
  std::span<const double> list(const StimulusParameter& parameter) const {
    const auto entry = values.find(parameter.name);
    return entry == values.end() ? std::span<const double>() : entry->second;
  }

  Step start = 0;
  Step stop = max_step;
  /// All that it sends comes so many times in all, and so many steps apart.
  struct Repeat {
    Step every = 0;
    std::uint32_t times = 1;
  } repeat;
  /// Only the values that are not the default, so a new parameter changes no model's digest.
  std::map<std::string_view, std::vector<double>> values;
};

struct StimulusModel {
  std::string_view name;
  std::uint8_t number;  ///< Its position in the list. Digests hold it.
  std::span<const StimulusParameter> parameters;
  StimulusSignal (*signal)(const StimulusSettings& settings);
};

std::span<const StimulusModel> stimulus_models();

}  // namespace spikemux::sim
