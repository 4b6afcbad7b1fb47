// Neighbouring neurons of one model, and the vector code that takes them through one step.
#pragma once

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/tile_values.hpp"

namespace spikemux::sim {

struct Tile {
  Tile(NeuronModel neuron_model, std::span<const NeuronSetup> neurons);

  /// The state is stored in blocks of max_doubles neurons, variable by variable, so a step reads one stream.
  static constexpr std::size_t state_index(std::size_t variables, std::size_t neuron, std::size_t variable) {
    return (neuron / max_doubles * variables + variable) * max_doubles + neuron % max_doubles;
  }
  double& at(std::size_t neuron, std::size_t index) {
    return state[state_index(variable::count(model), neuron, index)];
  }
  double at(std::size_t neuron, std::size_t index) const {
    return state[state_index(variable::count(model), neuron, index)];
  }
  std::size_t bytes() const;

  NeuronModel model;
  std::size_t size;
  LargeArray<double> state;
  TileValues bias;
  Coefficients shared;              ///< The first neuron's.
  std::vector<TileValues> varying;  ///< All coefficients; empty if the neurons differ in the bias at most.
};

/// What arrives at a tile in one step, from its first neuron on.
struct TileInput {
  double* excitatory;  ///< From other neurons. It is zeroed.
  double* inhibitory;
  const double* excitatory_drive;  ///< From stimuli.
  const double* inhibitory_drive;
  std::ptrdiff_t prefetch;  ///< From the network's cells to those that will soon be needed.
  double limit;
};

struct TileOutput {
  static constexpr std::uint32_t none = ~std::uint32_t{0};

  std::uint32_t overflow;  ///< The first neuron whose input reached the limit, or none.
  std::uint32_t fired;
  std::array<std::uint32_t, max_tile_size> neurons;  ///< Those that fired, ascending ...
  std::array<std::uint32_t, max_tile_size> counts;   ///< ... and how often.
};

using TileKernel = void (*)(Tile& tile, Step step, const TileInput& input, TileOutput& output);

/// For the vector instructions now in use.
TileKernel kernel_for(const Tile& tile);

}  // namespace spikemux::sim
