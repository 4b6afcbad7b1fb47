// From NESTML to a neuron model.
#pragma once

#include <memory>

#include "simulator/nestml/source.hpp"
#include "simulator/neurons/neuron_model.hpp"

namespace spikemux::sim::nestml {

/// Throws an InputError that names the file, the line and the column, or gives that in its equations'
/// verdict.
std::shared_ptr<const NeuronModel> define_neuron(const Source& source, double step_ms);

}  // namespace spikemux::sim::nestml
