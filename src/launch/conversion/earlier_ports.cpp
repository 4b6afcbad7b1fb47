#include "launch/conversion/earlier_ports.hpp"

#include <algorithm>

#include "simulator/model/synapse_values.hpp"

namespace spikemux::conversion {

bool missed_further_ports(const StoredText& text, const launch::Manifest& manifest) {
  if (!text.document.contains("synapse_values")) return false;
  const sim::Model model = text.model(manifest.quirks);
  return std::ranges::any_of(model.synapse_values, [&](const auto& section) {
    const sim::SynapseChoice& choice = section->choice;
    return !section->port && std::ranges::any_of(model.projections, [&](const sim::Projection& each) {
      return each.type == choice.type && each.receptor > 1 &&
             overlap(each.sources, choice.sources.range) > 0 &&
             overlap(each.targets, choice.targets.range) > 0;
    });
  });
}

}  // namespace spikemux::conversion
