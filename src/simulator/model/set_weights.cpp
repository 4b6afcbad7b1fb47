#include "simulator/model/set_weights.hpp"

#include <fmt/format.h>

#include "simulator/model/given_weights.hpp"
#include "simulator/model/limits.hpp"
#include "simulator/model/members.hpp"

namespace spikemux::sim {

std::vector<double> set_weights_of(const Projection& projection) {
  std::vector<double> all;
  for (const SetWeights& set : projection.gain.set)
    all.insert(all.end(), set.weights.begin(), set.weights.end());
  return all;
}

void note_set_weights(const Model& model, Projection& projection) {
  if (projection.gain.set.empty()) return;
  const auto refuse = [&](const std::string& why) {
    throw InputError(fmt::format("{}: the gain cannot set these weights, since {}", projection.origin, why));
  };
  if (learns(model.synapse_types[projection.type])) refuse("they learn");
  if (projection.by_source) refuse("they are drawn by source");
  const std::vector<std::size_t> populations = target_populations(model, projection);
  GivenWeightCounter counter(model, projection);
  for (const SetWeights& set : projection.gain.set) {
    const auto position_of = [&](std::uint32_t id) {
      const std::optional<SourceId> neuron = neuron_with_id(model, id);
      if (!neuron) refuse(describe_ids_near(id, model));
      return find_population(model.populations, neuron.value_or(0));
    };
    for (const SetWeights::Ids ids : set.sources) position_of(ids.last);
    for (std::size_t row = 0; row < set.targets.size(); ++row) {
      const std::size_t last = position_of(set.targets[row].last);
      for (std::size_t at = position_of(set.targets[row].first); at <= last; ++at) {
        if (std::ranges::binary_search(populations, at))
          counter.add(at, set.weights[set.are_columns ? row : 0]);
      }
    }
  }
}

}  // namespace spikemux::sim
