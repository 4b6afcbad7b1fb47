#include "launch/conversion/earlier_counts.hpp"

#include <algorithm>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/replay/stored_neuron.hpp"

namespace spikemux::conversion {

bool may_have_cut_counts(const StoredText& text, const launch::Manifest& manifest) {
  if (!text.has_model("population", "parrot_neuron") && !text.has_model("population", "volume_transmitter"))
    return false;
  const sim::Model model = text.model(manifest.quirks);
  if (sim::spikes_give_input(model) && !manifest.origin && !manifest.has_changes()) return false;  // no sums
  const double limit = sim::InputGrid(model, sim::InputGrid::Extent::plain).limit();
  return std::ranges::any_of(model.projections, [&](const sim::Projection& each) {
    const auto is_reached = [&](const sim::Population& target) {  // A script may have connected it later.
      return target.model->counts_spikes &&
             (manifest.has_changes() || overlap(target.neurons, each.targets) > 0);
    };
    return limit <= std::max<double>(SumGrid::large_weights, each.sources.size) &&
           std::ranges::any_of(model.populations, is_reached);
  });
}

}  // namespace spikemux::conversion
