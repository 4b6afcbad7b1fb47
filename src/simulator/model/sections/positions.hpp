// Reads a population's positions, and the values that depend on them.
#pragma once

#include "simulator/model/values/values.hpp"
#include "simulator/space/layer.hpp"

namespace spikemux::sim {

double read_coordinate(const Field& field);
/// Above 0.
double read_length(const Field& field);
/// An array with a number for each axis.
Point read_point(const Field& field, std::size_t axes, double (*read)(const Field&) = read_coordinate);
/// A number of a grid's neurons, along one axis.
double read_grid_size(const Field& field);

/// The population must have its size and stream. `model` has the earlier ones.
std::shared_ptr<const Layer> read_positions(const Table& table, const Population& population,
                                            const Model& model);

/// What the expressions of its parameters may use.
std::vector<ExpressionInput> position_inputs(const Population& population);
/// Of an expression that has some of those inputs, for each neuron.
std::vector<double> values_by_position(const Distribution& expression, const Population& population,
                                       std::uint64_t seed, std::uint32_t parameter_key);

}  // namespace spikemux::sim
