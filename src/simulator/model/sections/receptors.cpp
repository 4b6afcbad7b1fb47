#include "simulator/model/sections/receptors.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "simulator/equations/neuron_equations.hpp"

namespace spikemux::sim {

Receptor read_receptor(const Table& section) {
  const auto field = section.find("receptor_type");
  return field ? static_cast<Receptor>(field->whole_number(0, most_ports)) : 0;
}

void check_receptor(const Table& section, Receptor receptor, const Population& target) {
  const NeuronModel& model = *target.model;
  const bool has_ports = model.has_ports();
  const bool takes_spikes = model.equations == nullptr || !model.equations->ports.empty();
  if (takes_spikes && (has_ports ? receptor >= 1 && receptor <= target.ports : receptor == 0)) return;
  std::string demand =
      takes_spikes ? "has no ports, and so takes only the receptor_type 0" : "has no input for spikes";
  if (has_ports) {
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
