#include "simulator/model/sections/old_places.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "simulator/model/sections/population_draws.hpp"

namespace spikemux::sim {
namespace {

bool draws_from_stream(const Population& population) {
  return draws_parameters(population) || draws_noise(population);
}

/// A lower one may be an old position, however many populations have been removed since.
std::size_t lowest_own_stream(const Model& model) {
  return std::max<std::size_t>(2 * model.populations.size(), 1000);
}

/// The populations with the streams below `ordered` are all there, and have been numbered in that order.
void note_vain_places(const std::vector<Table>& sections, Stream ordered, Model& model) {
  const bool has_old_places = std::ranges::any_of(
      model.populations, [](const Population& each) { return each.old_first.has_value(); });
  const bool has_moves = std::ranges::any_of(model.populations, [&](const Population& each) {
    return each.stream < ordered && each.stream != find_population(model.populations, each.neurons.first);
  });
  for (std::size_t at = 0; at < sections.size(); ++at) {
    const Population& population = model.populations[at];
    const Stream stream = population.stream;
    const auto field = sections[at].find("stream");
    if (!field || !draws_from_stream(population) || stream == 0 || stream >= lowest_own_stream(model) ||
        (stream < ordered && has_moves))
      continue;
    const std::string_view as_it_is =
        stream == at     ? ". To run the model as it is, remove this key"
        : has_old_places ? ""
                         : ". To run the model as it is, add \"redrawn_populations\" to its quirks";
    model.vain_keys.push_back(
        {field->origin(),
         fmt::format(
             "stream {} cannot keep the {} of population '{}' if one before it is removed or "
             "resized; for values that no other population changes, give it a stream of {} or more, or "
             "put draws = \"by-name\" under [simulation]{}",
             stream, draws_parameters(population) ? "random parameters" : "noise", population.name,
             lowest_own_stream(model), as_it_is)});
  }
}

}  // namespace

void find_old_places(const Table& document, Model& model) {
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
    } else if (draws_parameters(population) && has_moved) {  // For noise, see note_vain_places().
      throw InputError(fmt::format(
          "{0}: stream {1} cannot keep the random parameters of population '{2}', since those depend on the "
          "size of the population that had position {3}, and none has stream {3}; put '{2}' back behind the "
          "populations that came before it, or give it a stream of {4} or more for new values",
          population.origin, stream, population.name, next, lowest_own_stream(model)));
    }
  }
  note_vain_places(document.tables("population"), next, model);
}

}  // namespace spikemux::sim
