#include "simulator/model/sections/named_draws.hpp"

#include <fmt/format.h>

#include "simulator/model/sections/twins.hpp"

namespace spikemux::sim {
namespace {

Digest digest_of_name(const Table& section) {
  if (!section.find("name"))
    section.refuse(fmt::format("this {} needs a name, since the model draws by name", section.key()));
  return checksum(std::as_bytes(std::span(section.get("name").text())));
}

/// The name goes into the seed, whose 64 bits keep apart any number of sections.
Draws draws_of_name(const Table& section, const Model& model, Stream stream) {
  return {.seed = mix(mix(model.seed) + digest_of_name(section)), .stream = stream};
}

bool spans_populations(const Model& model, NeuronRange neurons) {
  return overlap(population_of(model, neurons.first).neurons, neurons) != neurons.size;
}

}  // namespace

bool asks_for_draws_by_name(const Table& document) {
  constexpr Named<bool> ways[] = {{"by-position", false}, {"by-name", true}};
  const auto simulation = document.find("simulation");
  const auto draws = simulation ? simulation->table().find("draws") : std::nullopt;
  return draws && draws->choice("value of draws", ways);
}

void name_draws(const Table& section, const Model& model, Population& population) {
  if (!model.draws_by_name) return;
  constexpr Stream no_position = Stream{1} << 31;
  population.stream = static_cast<Stream>(mix(digest_of_name(section) + population.stream)) | no_position;
  const auto other = std::ranges::find(model.populations, population.stream, &Population::stream);
  if (other == model.populations.end()) return;
  section.refuse(
      fmt::format("by chance, this name gives the random numbers of {}; add a key such as stream = 1",
                  in_quotes(other->name)));
}

void name_draws(const Table& section, const Model& model, Stimulus& stimulus) {
  if (!model.draws_by_name) return;
  if (!stimulus.draws) stimulus.draws = draws_of_name(section, model, stimulus.stream);
  const Population& population =
      *std::ranges::find(model.populations, section.get("target").text(), &Population::name);
  for (std::optional<Draws>* draws : {&stimulus.draws, &stimulus.weight.draws, &stimulus.delay_ms.draws})
    count_within(population, model, *draws);
  for (EarlierNoise& noise : stimulus.earlier) noise.draws.first_neuron += population.neurons.first;
}

void name_draws(const Table& section, const Model& model, Projection& projection) {
  const bool has_random_values = projection.weight_before_gain.kind != Distribution::Kind::constant ||
                                 projection.delay_ms.kind != Distribution::Kind::constant;
  if (!model.draws_by_name || !(draws_pairs(projection.rule) || has_random_values)) return;
  const bool by_targets = spans_populations(model, projection.targets);
  if (by_targets ||
      (projection.rule == Rule::fixed_outdegree && spans_populations(model, projection.sources))) {
    section.refuse(fmt::format(
        "this projection cannot draw by name, since its {} lie in several populations; write one for each",
        by_targets ? "targets" : "sources"));
  }
  if (!projection.draws) projection.draws = draws_of_name(section, model, projection.stream);
  for (std::optional<Draws>* draws : {&projection.draws, &projection.weight.draws,
                                      &projection.weight_before_gain.draws, &projection.delay_ms.draws})
    count_within(population_of(model, projection.targets.first), model, *draws);
}

void count_within(const Population& population, const Model& model, std::optional<Draws>& draws) {
  if (model.draws_by_name && draws) draws->first_neuron += population.neurons.first;
}

}  // namespace spikemux::sim
