#include "simulator/engine/state/own_wmax.hpp"

#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {

OwnWmax::OwnWmax(const Model& model, SynapseType type) {
  const IndividualParameter* wmax = find_individual(model.synapse_types[type], "Wmax");
  for (const auto& section : model.synapse_values) {
    if (wmax == nullptr || section->choice.type != type) continue;
    const auto column = std::ranges::find(section->columns, wmax->position, &SynapseValues::Column::position);
    if (column != section->columns.end()) sections_.push_back({section->choice, *column, {model, *section}});
  }
}

std::vector<double> OwnWmax::of(SourceId target, std::span<const Connection> list) {
  std::vector<double> own(list.size(), NAN);
  for (Section& section : sections_) {
    if (!section.choice.targets.contains(target)) continue;
    for (std::size_t i = 0; i < list.size(); ++i) {
      if (!section.choice.sources.contains(list[i].source)) continue;
      if (const auto row = section.finder.row_of(list[i].source, target, list[i].port))
        own[i] = section.column.at(*row);
    }
  }
  return own;
}

}  // namespace spikemux::sim
