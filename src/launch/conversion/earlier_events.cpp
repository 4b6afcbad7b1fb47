#include "launch/conversion/earlier_events.hpp"

#include <algorithm>

namespace spikemux::conversion {

bool may_have_sorted_events(const StoredText& text, const launch::Manifest& manifest) {
  if (!text.has_model("recorder", sim::WeightRecorder::name)) return false;
  const sim::Model model = text.model(manifest.quirks);
  const auto watches = [&](const sim::Recorder& recorder, sim::NeuronRange senders) {
    const auto* own = std::get_if<sim::WeightRecorder>(&recorder.model);
    return own != nullptr && overlap(own->senders.range, senders) > 0 &&
           std::ranges::any_of(model.projections, [&](const sim::Projection& each) {
             return each.type == own->type && overlap(each.sources, senders) > 0;
           });
  };
  return std::ranges::any_of(model.populations, [&](const sim::Population& each) {
    return (each.model->counts_spikes || each.model->name.starts_with("aeif")) &&
           std::ranges::any_of(model.recorders, [&](const auto& one) { return watches(one, each.neurons); });
  });
}

}  // namespace spikemux::conversion
