#include "simulator/model/sections/receptors.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "simulator/equations/neuron_equations.hpp"
#include "simulator/nestml/library.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

/// A text has a fixed number of ports. Those of the library give an endless time constant to each that
/// `tau_syn` has no entry for.
bool lacks_time_constant(const Population& target, Receptor receptor) {
  const NeuronModel& model = *target.model;
  if (!nestml::library_text(model.name)) return false;
  const std::string name = fmt::format("tau_syn_{}", receptor);
  const auto parameter = std::ranges::find(model.parameters, name, &NeuronParameter::name);
  if (parameter == model.parameters.end()) return false;
  const NeuronValue& tau = target.parameters.at(parameter->key);
  if (const auto* each = std::get_if<std::vector<double>>(&tau)) return std::isinf(std::ranges::max(*each));
  return std::isinf(range_of(std::get<Distribution>(tau)).low);
}

}  // namespace

Receptor read_receptor(const Table& section) {
  const auto field = section.find("receptor_type");
  return field ? static_cast<Receptor>(field->whole_number(0, most_ports)) : 0;
}

void check_receptor(const Table& section, Receptor receptor, const Population& target) {
  const NeuronModel& model = *target.model;
  const bool has_ports = model.has_ports();
  const bool takes_spikes = model.equations == nullptr || !model.equations->ports.empty();
  const bool is_declared = has_ports ? receptor >= 1 && receptor <= target.ports : receptor == 0;
  const bool is_unset = lacks_time_constant(target, receptor);
  if (takes_spikes && is_declared && !is_unset) return;
  std::string demand =
      takes_spikes ? "has no ports, and so takes only the receptor_type 0" : "has no input for spikes";
  if (is_unset) {
    demand = fmt::format("has no port {}, since its tau_syn has no entry for it", receptor);
  } else if (has_ports) {
    demand = fmt::format("needs a receptor_type from 1 to {}, {}", target.ports,
                         model.port_names.empty()
                             ? fmt::format("the length of its {}", model.each_port.parameters.front().name)
                             : fmt::format("for its ports {}", fmt::join(model.port_names, ", ")));
  }
  section.find("receptor_type")
      .value_or(section)
      .refuse(fmt::format("the target {}, of {}, {}", in_quotes(target.name), target.model->name, demand));
}

}  // namespace spikemux::sim
