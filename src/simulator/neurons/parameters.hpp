// The parameters that several neuron models have, with NEST's names, units and defaults.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <string_view>

#include "simulator/numerics/distribution_parameters.hpp"

namespace spikemux::sim {

/// The model's quirks that concern a neuron's coefficients.
struct Inexactness {
  bool nest_alpha_charge = false;
  bool loose_series = false;
  bool lowered_reset = false;
};

struct NeuronParameter {
  /// The values that it may take. A flag is 0 or 1. A duration is in ms for users, and reaches the neuron
  /// model rounded up to whole steps.
  /// A boolean in NESTML is a flag_or_number, since arrays of the state hold it as 0 or 1.
  enum class Form { any, positive, not_negative, duration, flag, fraction, flag_or_number };

  /// Set in every key that comes from a name. The other keys are positions in release 0.2.1's list.
  static constexpr std::uint32_t named_key = 1U << 31;

  static constexpr std::uint32_t key_of(std::string_view name) {
    std::uint32_t key = 0;
    for (const char letter : name) key = key * 131 + letter;
    return key | named_key;
  }

  /// For a model with another default. It takes only finite values.
  constexpr NeuronParameter with_default(double value) const {
    return {name, value, form, key, 0, is_initial};
  }

  /// The value at step 0 of the model's recordable of the same name.
  static constexpr NeuronParameter initial(std::string_view name, double default_value = 0) {
    return {.name = name, .default_value = default_value, .is_initial = true};
  }

  /// For the entry at `position` of a list, which has draws of its own.
  constexpr NeuronParameter entry(std::uint32_t position) const {
    NeuronParameter own = *this;
    own.key = (key * 131 + position) | named_key;
    return own;
  }

  std::string_view name;
  double default_value = 0;
  Form form = Form::any;
  /// Keys the parameter's random draws and its part of the model's digest, so it never changes.
  std::uint32_t key = key_of(name);
  double allowed_infinity = 0;     ///< Any other value must be finite.
  bool is_initial = false;         ///< It sets the state at step 0, or where a branch changes it.
  std::uint8_t list_length = 0;    ///< For an entry of a short_list(): how many that has by default ...
  std::uint8_t list_position = 0;  ///< ... and which one this is.
};

/// The room in a short list.
inline constexpr std::size_t most_entries = 4;

/// A list whose length does not go by the ports, as a parameter for each entry. All such lists of a neuron
/// have one length, beyond which the entries are `idle`.
constexpr std::array<NeuronParameter, most_entries> short_list(std::string_view name,
                                                               NeuronParameter::Form form,
                                                               std::initializer_list<double> defaults,
                                                               double idle) {
  std::array<NeuronParameter, most_entries> entries;
  for (std::uint32_t position = 0; position < most_entries; ++position) {
    entries[position] =
        NeuronParameter{name, position < defaults.size() ? defaults.begin()[position] : idle, form}.entry(
            position);
    entries[position].list_length = static_cast<std::uint8_t>(defaults.size());
    entries[position].list_position = static_cast<std::uint8_t>(position);
  }
  return entries;
}

/// For recordables that start at 0 by default.
constexpr auto initial_values(auto... names) { return std::array{NeuronParameter::initial(names)...}; }

template <std::size_t... sizes>
constexpr auto joined(const std::array<NeuronParameter, sizes>&... parts) {
  std::array<NeuronParameter, (sizes + ...)> all;
  auto end = all.begin();
  ((end = std::copy(parts.begin(), parts.end(), end)), ...);
  return all;
}

/// A condition that each neuron's parameters must meet.
struct Below {
  bool holds(double low, double high) const { return may_equal ? low <= high : low < high; }
  std::string_view relation() const { return may_equal ? "at most" : "below"; }

  NeuronParameter lower;
  NeuronParameter upper;
  bool may_equal = false;  ///< With two flags, the lower one then needs the upper.
};

struct CommonParameters {
  using enum NeuronParameter::Form;

  static constexpr NeuronParameter C_m = {"C_m", 250, positive, 0};
  static constexpr NeuronParameter tau_m = {"tau_m", 10, positive, 1};
  static constexpr NeuronParameter t_ref = {"t_ref", 2, duration, 2};
  static constexpr NeuronParameter E_L = {"E_L", -70, any, 3};
  static constexpr NeuronParameter V_th = {"V_th", -55, any, 4, infinity};
  static constexpr NeuronParameter V_reset = {"V_reset", -70, any, 5, -infinity};
  static constexpr NeuronParameter V_m = {.name = "V_m", .default_value = -70, .key = 6, .is_initial = true};
  static constexpr NeuronParameter I_e = {"I_e", 0, any, 7};
  static constexpr NeuronParameter tau_syn_ex = {"tau_syn_ex", 2, positive, 8};
  static constexpr NeuronParameter tau_syn_in = {"tau_syn_in", 2, positive, 9};
  static constexpr NeuronParameter V_min = {"V_min", -infinity, any, 10, -infinity};
  static constexpr NeuronParameter refractory_input = {"refractory_input", 0, flag, 11};
  static constexpr NeuronParameter tau_minus = {"tau_minus", 20, positive, 12, infinity};
  static constexpr NeuronParameter tau_minus_triplet = {
      .name = "tau_minus_triplet", .default_value = 110, .form = positive, .allowed_infinity = infinity};
  static constexpr NeuronParameter tau_syn = {"tau_syn", 2, positive};
  static constexpr NeuronParameter g_L = {"g_L", 16.6667, not_negative};
  static constexpr NeuronParameter E_ex = {"E_ex", 0};
  static constexpr NeuronParameter E_in = {"E_in", -85};
  static constexpr NeuronParameter I_syn_ex = NeuronParameter::initial("I_syn_ex");
  static constexpr NeuronParameter I_syn_in = NeuronParameter::initial("I_syn_in");
};

/// Whether it serves only the learning synapses onto the neuron.
constexpr bool is_of_trace(const NeuronParameter& parameter) {
  return parameter.key == CommonParameters::tau_minus.key ||
         parameter.key == CommonParameters::tau_minus_triplet.key;
}

/// One neuron's values of a model's `parameters`, from which its coefficients follow. Asking for any other
/// does not compile, nor does asking for I_e or an initial value: neurons that differ only in those share
/// coefficients.
template <const auto& parameters>
class ParameterValues {
 public:
  static consteval std::size_t position_of(const NeuronParameter& parameter) {
    for (std::size_t position = 0; position < parameters.size(); ++position) {
      if (parameters[position].key == parameter.key) return position;
    }
    throw std::logic_error("the model does not list this parameter");
  }

  struct Position {
    consteval Position(const NeuronParameter& parameter) : value(position_of(parameter)) {
      if (parameter.is_initial || parameter.name == "I_e") throw std::logic_error("not for coefficients");
    }
    std::size_t value;
  };

  explicit ParameterValues(const double* values, Inexactness inexactness = {})
      : values_(values), inexactness_(inexactness) {}
  Inexactness inexactness() const { return inexactness_; }
  double operator[](Position position) const { return values_[position.value]; }
  /// Of a short_list(), by its first entry.
  std::span<const double> list(Position first) const { return {values_ + first.value, most_entries}; }

 private:
  const double* values_;
  Inexactness inexactness_;
};

}  // namespace spikemux::sim
