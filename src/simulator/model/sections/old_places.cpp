#include "simulator/model/sections/old_places.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spikemux::sim {
namespace {

bool draws_from_stream(const Population& population) {
  const auto in_entry = [](const auto& entry) { return takes_populations_stream(entry.second); };
  const auto in_a_port = [](const auto& entry) {
    return std::ranges::any_of(entry.second, takes_populations_stream);
  };
  return std::ranges::any_of(population.parameters, in_entry) ||
         std::ranges::any_of(population.port_parameters, in_a_port) ||
         (population.tau_minus_at_spikes && takes_populations_stream(*population.tau_minus_at_spikes));
}

}  // namespace

void find_old_places(Model& model) {
  std::map<Stream, std::size_t> positions;  // A higher stream is no position, but the population's own.
  for (std::size_t at = 0; at < model.populations.size(); ++at) {
    if (model.populations[at].stream <= model.populations.size())
      positions[model.populations[at].stream] = at;
  }
  Stream next = 0;
  SourceId first = 0;
  for (const auto& [stream, position] : positions) {
    Population& population = model.populations[position];
    const bool has_moved = stream != position, draws = draws_from_stream(population);
    if (stream == next) {
      if (draws && (has_moved || first != population.neurons.first)) population.old_first = first;
      first += population.neurons.size;
      ++next;
    } else if (draws && has_moved) {
      throw InputError(fmt::format(
          "{0}: stream {1} cannot keep the random parameters of population '{2}', since those depend on the "
          "size of the population that had position {3}, and none has stream {3}; put '{2}' back behind the "
          "populations that came before it, or give it a stream of {4} or more for new values",
          population.origin, stream, population.name, next,
          std::max<std::size_t>(model.populations.size() + 1, 1000)));
    }
  }
}

}  // namespace spikemux::sim
