#include <fmt/format.h>

#include <utility>

#include "simulator/model/defaults.hpp"
#include "simulator/model/edge_file.hpp"
#include "simulator/model/gain.hpp"
#include "simulator/model/limits.hpp"
#include "simulator/model/neuron_set.hpp"
#include "simulator/model/receptors.hpp"
#include "simulator/model/sections.hpp"
#include "simulator/model/values.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

constexpr Named<Rule> rules[] = {{"fixed_indegree", Rule::fixed_indegree},
                                 {"fixed_total_number", Rule::fixed_total_number},
                                 {"pairwise_bernoulli", Rule::pairwise_bernoulli},
                                 {"one_to_one", Rule::one_to_one},
                                 {"all_to_all", Rule::all_to_all},
                                 {"from_file", Rule::from_file}};
constexpr Named<Rule> rule_keys[] = {{"indegree", Rule::fixed_indegree},
                                     {"N", Rule::fixed_total_number},
                                     {"p", Rule::pairwise_bernoulli},
                                     {"file", Rule::from_file},
                                     {"part", Rule::from_file}};
constexpr std::string_view keys_of_drawn_rules[] = {"source", "target", "weight", "delay", "draws"};

constexpr std::uint64_t max_indegree = (std::uint64_t{1} << 31) - 1;
constexpr std::uint64_t max_total_number = std::uint64_t{1} << 48;

Rule read_rule(const Table& table) {
  Names keys = {"name",   "rule", "synapse_type", "allow_autapses", "allow_multapses",
                "stream", "gain", "rescale",      "receptor_type"};
  keys.insert(keys.end(), std::begin(keys_of_drawn_rules), std::end(keys_of_drawn_rules));
  for (const auto& [key, rule] : rule_keys) keys.push_back(key);
  if (!table.find("rule")) table.allow_only(keys);  // It may be the mistyped one.
  const Rule rule = table.get("rule").choice("rule", rules);
  table.allow_only(keys);

  const auto refuse_if_given = [&](std::string_view key) {
    if (const auto field = table.find(key)) {
      field->refuse(fmt::format("the rule {} takes no {}", table.get("rule").text(), key));
    }
  };
  for (const auto& [key, its_rule] : rule_keys) {
    if (its_rule != rule) refuse_if_given(key);
  }
  if (rule == Rule::from_file) {
    for (const std::string_view key : keys_of_drawn_rules) refuse_if_given(key);
  }
  return rule;
}

bool read_permission(const Table& table, std::string_view key, Rule rule) {
  const auto field = table.find(key);
  if (!field || field->flag()) return true;
  if (rule == Rule::from_file) field->must_be("true for from_file, which makes every row a connection");
  return false;
}

/// A population's name, or a table with the `first` and the `last` id of any consecutive neurons.
NeuronRange read_neurons(const Field& field, const ModelDraft& draft) {
  if (!field.node().is_table()) return draft.neurons_of(field);
  const Table ids = field.table();
  ids.allow_only({"first", "last"});
  const Model& model = draft.model;
  const auto neuron_at = [&](std::string_view key, std::uint64_t least) {
    const std::uint64_t id = ids.get(key).whole_number(least, model.populations.back().last_id());
    if (const std::optional<SourceId> neuron = neuron_with_id(model, id)) return *neuron;
    ids.get(key).refuse(fmt::format("{} is {}, but {}", key, id, describe_ids_near(id, model)));
  };
  const SourceId first = neuron_at("first", 1);
  return {first, neuron_at("last", id_of(model, first)) - first + 1};
}

/// With one neuron model, a weight has one precision for all targets.
void require_one_model(const Field& field, const Model& model, NeuronRange targets) {
  const std::size_t first = find_population(model.populations, targets.first);
  const std::size_t last = find_population(model.populations, targets.first + targets.size - 1);
  for (std::size_t position = first; position <= last; ++position) {
    if (model.populations[position].model != model.populations[first].model) {
      field.refuse(fmt::format("the targets must have one neuron model, but have {} and {}",
                               model.populations[first].model->name,
                               model.populations[position].model->name));
    }
  }
}

/// An edge file's rows may leave out some of the populations in their range.
void check_receptors(const Table& table, const Model& model, const Projection& projection) {
  const NeuronRange targets = projection.targets;
  if (targets.size == 0) return;
  const std::size_t last = find_population(model.populations, targets.first + targets.size - 1);
  for (std::size_t position = find_population(model.populations, targets.first); position <= last;
       ++position) {
    if (projection.rule != Rule::from_file || projection.given_onto.contains(position))
      check_receptor(table, projection.receptor, model.populations[position]);
  }
}

/// `indegree` or `N`, which is spread over so many `targets`.
std::uint64_t read_count(const Field& field, const Projection& projection, std::uint64_t targets,
                         std::uint64_t limit) {
  const std::uint64_t count = field.whole_number(0, limit);
  const std::uint64_t autapses =
      projection.allow_autapses ? 0 : overlap(projection.sources, projection.targets);
  const bool loses_itself = autapses > 0;
  const std::uint64_t distinct = projection.sources.size * targets - std::min(autapses, targets);
  if (count > 0 && distinct == 0) field.must_be("0 for a single neuron without autapses");
  if (count > distinct && !projection.allow_multapses) {
    field.must_be(
        fmt::format("at most {} without multapses{}", distinct, loses_itself ? " or autapses" : ""));
  }
  return count;
}

void read_rule_parameters(const Table& table, Projection& projection) {
  if (projection.rule == Rule::fixed_indegree) {
    projection.count = read_count(table.get("indegree"), projection, 1, max_indegree);
  } else if (projection.rule == Rule::fixed_total_number) {
    projection.count = read_count(table.get("N"), projection, projection.targets.size, max_total_number);
  } else if (projection.rule == Rule::pairwise_bernoulli) {
    projection.probability = table.get("p").number();
    if (projection.probability < 0 || projection.probability > 1) table.get("p").must_be("from 0 to 1");
  } else if (projection.rule == Rule::one_to_one && projection.sources.size != projection.targets.size) {
    table.get("rule").refuse(
        fmt::format("one_to_one needs populations of equal size, but the source has {} and the target {}",
                    projection.sources.size, projection.targets.size));
  }
}

void read_drawn(const Table& table, const ModelDraft& draft, Projection& projection) {
  const double step_ms = draft.model.step_ms;
  projection.sources = read_neurons(table.get("source"), draft);
  projection.targets = read_neurons(table.get("target"), draft);
  projection.draws = read_draws(table);
  read_rule_parameters(table, projection);
  require_one_model(table.get("target"), draft.model, projection.targets);
  check_receptors(table, draft.model, projection);
  if (const auto weight = table.find("weight")) projection.weight_before_gain = read_weight(*weight);
  apply_gain(draft.model, projection);
  for (const double weight : {range_of(projection.weight).low, range_of(projection.weight).high}) {
    if (!is_valid_weight(weight)) table.get("gain").refuse("with this gain, " + describe_bad_weight(weight));
  }
  const auto delay = table.find("delay");
  projection.delay_ms =
      delay ? read_delay(*delay, step_ms) : Distribution::constant(default_delay_ms(step_ms));
}

std::filesystem::path find_edge_file(const Field& file, const std::filesystem::path& folder) {
  std::filesystem::path path = folder / file.text();
  std::error_code error;
  if (!is_regular_file(path, error)) {
    file.refuse(fmt::format("cannot read the edge file {}: {}", path.string(),
                            error ? error.message() : "it is not a regular file"));
  }
  return path;
}

ByteRange read_part(const Table& table) {
  constexpr std::uint64_t most_bytes = std::uint64_t{1} << 60;
  table.allow_only({"offset", "bytes"});
  return {table.get("offset").whole_number(0, most_bytes), table.get("bytes").whole_number(1, most_bytes)};
}

Projection read_projection(const Table& table, const ModelDraft& draft) {
  Projection projection;
  projection.origin = table.origin();
  projection.rule = read_rule(table);
  projection.allow_autapses = read_permission(table, "allow_autapses", projection.rule);
  projection.allow_multapses = read_permission(table, "allow_multapses", projection.rule);
  if (const auto type = table.find("synapse_type")) projection.type = draft.synapse_types.position_of(*type);
  projection.receptor = read_receptor(table);
  if (const auto gain = table.find("gain")) projection.gain = read_gain(*gain);
  if (const auto rescale = table.find("rescale")) {
    if (!learns(draft.model.synapse_types[projection.type]))
      rescale->refuse("only learned weights take a rescale; use gain");
    projection.rescaling = read_rescaling(*rescale, draft.model.step_ms);
  }
  if (projection.rule == Rule::from_file) {
    projection.file.path = find_edge_file(table.get("file"), draft.folder);
    if (const auto part = table.find("part")) projection.file.part = read_part(part->table());
  } else {
    read_drawn(table, draft, projection);
  }
  return projection;
}

Step interval_of(const Model& model) {
  Step shortest = max_step;
  for (const Projection& projection : model.projections) {
    if (projection.rule != Rule::from_file) {
      shortest = std::min(shortest, shortest_delay(projection.delay_ms, model.step_ms));
    } else if (projection.file.rows > 0) {
      shortest = std::min(shortest, projection.file.min_delay);
    }
  }
  return shortest < max_step ? shortest : steps_in_a_millisecond(model.step_ms);
}

void take_survey(const Projection& equal, Projection& projection) {
  projection.sources = equal.sources;
  projection.targets = equal.targets;
  projection.given = equal.given;
  projection.given_onto = equal.given_onto;
  const EdgeFile own = std::exchange(projection.file, equal.file);
  projection.file.path = own.path;
  projection.file.part = own.part;
}

}  // namespace

void read_projections(const Table& document, std::span<const Projection> surveyed, ModelDraft& draft) {
  Model& model = draft.model;
  NameIndex names("projection");
  StreamNumbers streams;
  const std::vector<Table> tables = document.tables("projection");
  for (const Table& table : tables) {
    model.projections.push_back(read_projection(table, draft));
    model.projections.back().stream = streams.read(table);
    if (const auto name = table.find("name")) names.declare(*name);
  }
  // Last, so that a mistake in the model file does not wait for large edge files.
  for (std::size_t index = 0; index < model.projections.size(); ++index) {
    Projection& projection = model.projections[index];
    if (projection.rule != Rule::from_file) continue;
    index < surveyed.size() ? take_survey(surveyed[index], projection) : survey_edges(model, projection);
    check_receptors(tables[index], model, projection);
  }
  model.interval_steps = interval_of(model);
}

}  // namespace spikemux::sim
