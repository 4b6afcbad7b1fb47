#include "launch/conversion/drawn_connections.hpp"

namespace spikemux::conversion {

bool any_batch(const sim::Model& model, std::size_t projection, std::span<const SourceId> targets,
               const BatchTest& test) {
  constexpr std::size_t at_once = 256;
  sim::Model alone = model;
  alone.projections = {model.projections[projection]};
  const sim::Wiring wiring(alone,
                           [&](SourceId neuron) { return std::ranges::binary_search(targets, neuron); });
  bool is_found = false;
  for (std::size_t first = 0; first < targets.size() && !is_found; first += at_once) {
    const auto some = targets.subspan(first, std::min(at_once, targets.size() - first));
    wiring.draw(some, sim::Detail::all,
                [&](const sim::ConnectionBatch& batch) { is_found = is_found || test(batch, some); });
  }
  return is_found;
}

}  // namespace spikemux::conversion
