// A neuron model that a user has defined, as the programs that set it up and that make its step.
#pragma once

#include <optional>
#include <string>

#include "simulator/equations/program.hpp"
#include "simulator/equations/verdict.hpp"
#include "simulator/neurons/neuron_model.hpp"

namespace spikemux::sim {

/// Where a population takes its random numbers from.
struct PopulationDraws {
  std::uint64_t seed = 0;
  std::int64_t to_place = 0;  ///< Added to a neuron's number.
};

/// Its own variables and coefficients follow the common ones. Those stay 0, except that the potential becomes
/// NaN when any variable does.
struct NeuronEquations {
  /// The inputs of `step` are its variables, its coefficients, and then these.
  enum Input : std::size_t {
    step_number,
    neuron_number,
    is_neuron,  ///< 0 in a lane that only fills a vector.
    current,
    first_port  ///< Each has its sum of positive weights, and then that of negative ones.
  };

  /// The last coefficients of a neuron that draws random numbers, which are its PopulationDraws.
  enum DrawCoefficient : std::size_t { lower_seed, upper_seed, to_place, draw_coefficients };

  bool is_random() const { return seed_mask.has_value(); }
  std::size_t slot_of(std::size_t input) const { return variables + coefficients + input; }

  /// As NeuronModel::set_up.
  void set_up(std::span<const double> values, std::span<NeuronSetup> neurons,
              PopulationDraws draws = {}) const;
  /// The first of `conditions` that one neuron's parameters break.
  std::optional<std::string> broken_condition(std::span<const double> values) const;

  std::size_t variables = 0;
  std::size_t coefficients = 0;
  std::vector<std::size_t> linear_systems;  ///< The size of each.
  std::optional<std::size_t> seed_mask;     ///< The parameter whose bits flip those of the seed.
  std::vector<std::string> integers;        ///< The parameters and variables that are.
  equations::Verdict verdict;
  double step_ms = 0;
  bool takes_current = false;
  std::vector<std::string> ports;       ///< One name for each receptor_type.
  std::vector<std::string> conditions;  ///< Where each stands.
  std::vector<std::string> clipped;     ///< The variables that an onReceive clips, each with that place.
  equations::Program check;             ///< From the parameters to whether each holds.
  equations::Program matrix;            ///< From the parameters to the linear systems' matrices.
  /// From the parameters and each matrix's propagators() to the variables and the coefficients.
  equations::Program start;
  equations::Program step;  ///< To the variables, and the number of spikes.
};

}  // namespace spikemux::sim
