#include <fmt/format.h>

#include <utility>

#include "base/reading.hpp"
#include "simulator/model/edges/edge_file.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/model/limits.hpp"
#include "simulator/model/sections/defaults.hpp"
#include "simulator/model/sections/gain.hpp"
#include "simulator/model/sections/listed_pairs.hpp"
#include "simulator/model/sections/named_draws.hpp"
#include "simulator/model/sections/neuron_set.hpp"
#include "simulator/model/sections/receptors.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/sections/space_reader.hpp"
#include "simulator/model/values/values.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

constexpr Named<Rule> rules[] = {{"fixed_indegree", Rule::fixed_indegree},
                                 {"fixed_outdegree", Rule::fixed_outdegree},
                                 {"fixed_total_number", Rule::fixed_total_number},
                                 {"pairwise_bernoulli", Rule::pairwise_bernoulli},
                                 {"pairwise_poisson", Rule::pairwise_poisson},
                                 {"one_to_one", Rule::one_to_one},
                                 {"all_to_all", Rule::all_to_all},
                                 {"from_file", Rule::from_file}};

template <class... Rules>
constexpr unsigned set_of(Rules... members) {
  return ((1U << static_cast<unsigned>(members)) | ...);
}

constexpr unsigned rules_with_p =
    set_of(Rule::pairwise_bernoulli, Rule::fixed_indegree, Rule::fixed_outdegree);
constexpr unsigned rules_with_mask = rules_with_p | set_of(Rule::pairwise_poisson);
constexpr Named<unsigned> rule_keys[] = {{"indegree", set_of(Rule::fixed_indegree)},
                                         {"outdegree", set_of(Rule::fixed_outdegree)},
                                         {"N", set_of(Rule::fixed_total_number)},
                                         {"p", rules_with_p},
                                         {"pairwise_avg_num_conns", set_of(Rule::pairwise_poisson)},
                                         {"mask", rules_with_mask},
                                         {"allow_oversized_mask", rules_with_mask},
                                         {"use_on_source", set_of(Rule::pairwise_bernoulli)},
                                         {"file", set_of(Rule::from_file)},
                                         {"ignore_columns", set_of(Rule::from_file)},
                                         {"part", set_of(Rule::from_file)},
                                         {"rows", set_of(Rule::from_file)}};
constexpr std::string_view keys_of_drawn_rules[] = {"source", "target", "weight", "delay", "draws"};

constexpr std::uint64_t max_indegree = (std::uint64_t{1} << 31) - 1;
constexpr std::uint64_t max_total_number = std::uint64_t{1} << 48;

Rule read_rule(const Table& table) {
  Names keys = {"name",   "rule", "synapse_type", "allow_autapses", "allow_multapses",
                "stream", "gain", "rescale",      "receptor_type",  "without"};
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
  for (const auto& [key, its_rules] : rule_keys) {
    if ((its_rules & set_of(rule)) == 0) refuse_if_given(key);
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

void read_ends(const Table& table, const ModelDraft& draft, Projection& projection) {
  Members sources = read_members(table.get("source"), draft);
  Members targets = read_members(table.get("target"), draft);
  projection.sources = sources.range();
  projection.targets = targets.range();
  if (sources.size() == projection.sources.size && targets.size() == projection.targets.size) return;
  projection.gaps = std::make_shared<const ProjectionEnds>(std::move(sources), std::move(targets),
                                                           projection.allow_autapses);
}

void check_receptors(const Table& table, const Model& model, const Projection& projection) {
  for (const std::size_t position : target_populations(model, projection)) {
    const Population& target = model.populations[position];
    check_receptor(table, projection.receptor, target);
  }
}

/// A number of connections that are chosen among those of so many `neurons` with so many `partners` each.
std::uint64_t read_count(const Field& field, const Projection& projection, std::uint64_t neurons,
                         std::uint64_t partners, std::uint64_t limit) {
  const std::uint64_t count = field.whole_number(0, limit);
  const std::uint64_t autapses = banned_autapses(projection, projection.targets);
  const bool loses_itself = autapses > 0;
  const std::uint64_t distinct = partners * neurons - std::min(autapses, neurons);
  if (count > 0 && distinct == 0) field.must_be("0 for a single neuron without autapses");
  if (count > distinct && !projection.allow_multapses) {
    field.must_be(
        fmt::format("at most {} without multapses{}", distinct, loses_itself ? " or autapses" : ""));
  }
  return count;
}

/// As in NEST, an expression's values outside 0 ... `most` count as the nearer of the two.
void read_kernel(const Field& field, Inputs inputs, double most, Projection& projection) {
  const auto expression = field.node().is_string() ? read_expression(field, inputs) : nullptr;
  projection.probability = expression ? expression->whole().values.range().high : field.number();
  if (expression && !expression->whole().values.is_one_number()) {
    projection.probability = std::clamp(projection.probability, 0.0, most);
    projection.varying_probability = expression;
  }
  if (projection.probability < 0 || projection.probability > most)
    field.must_be(most == 1 ? "from 0 to 1" : "at least 0");
}

void read_mean_count(const Table& table, Inputs inputs, Projection& projection) {
  const Field field = table.get("pairwise_avg_num_conns");
  read_kernel(field, inputs, infinity, projection);
  if (!projection.allow_multapses) table.get("allow_multapses").must_be("true for pairwise_poisson");
  if (projection.probability * source_count(projection) > max_indegree) {
    field.refuse(fmt::format("{} may be {:.6g}, which gives a target more than the limit of {} connections",
                             field.key(), projection.probability, max_indegree));
  }
}

/// Of a rule that has read its degree.
void read_relative_chance(const Table& table, Inputs inputs, Projection& projection) {
  if (const auto field = table.find("p")) {
    read_kernel(*field, inputs, infinity, projection);
    if (projection.probability == 0 && projection.count > 0) field->must_be("above 0 for some pairs");
  }
}

void read_rule_parameters(const Table& table, Inputs inputs, Projection& projection) {
  const std::uint64_t sources = source_count(projection);
  const std::uint64_t targets = target_count(projection);
  if (table.find("mask")) projection.probability = 1;
  if (projection.rule == Rule::fixed_indegree) {
    projection.count = read_count(table.get("indegree"), projection, 1, sources, max_indegree);
    read_relative_chance(table, inputs, projection);
  } else if (projection.rule == Rule::fixed_outdegree) {
    const std::uint64_t most = std::min(max_indegree * targets, max_total_number) / sources;
    projection.count =
        read_count(table.get("outdegree"), projection, 1, targets, std::min(most, max_indegree));
    read_relative_chance(table, inputs, projection);
  } else if (projection.rule == Rule::fixed_total_number) {
    projection.count = read_count(table.get("N"), projection, targets, sources, max_total_number);
  } else if (projection.rule == Rule::pairwise_bernoulli) {
    if (table.find("p") || !table.find("mask")) read_kernel(table.get("p"), inputs, 1, projection);
  } else if (projection.rule == Rule::pairwise_poisson) {
    read_mean_count(table, inputs, projection);
  } else if (projection.rule == Rule::one_to_one && sources != targets) {
    table.get("rule").refuse(
        fmt::format("one_to_one needs populations of equal size, but the source has {} and the target {}",
                    sources, targets));
  }
}

void read_drawn(const Table& table, const ModelDraft& draft, SharedPools& pools, Projection& projection) {
  const double step_ms = draft.model.step_ms;
  read_ends(table, draft, projection);
  projection.draws = read_draws(table);
  SpaceReader space(table, draft.model, projection, pools);
  read_rule_parameters(table, space.kernel_inputs(projection), projection);
  check_receptors(table, draft.model, projection);
  const std::vector<ExpressionInput> inputs = space.value_inputs(projection);
  projection.space = space.finish(projection);
  if (const auto weight = table.find("weight")) projection.weight_before_gain = read_weight(*weight, inputs);
  apply_gain(draft.model, projection);
  for (const double weight : {range_of(projection.weight).low, range_of(projection.weight).high}) {
    if (!is_valid_weight(weight)) table.get("gain").refuse("with this gain, " + describe_bad_weight(weight));
  }
  const auto delay = table.find("delay");
  projection.delay_ms =
      delay ? read_delay(*delay, step_ms, inputs) : Distribution::constant(default_delay_ms(step_ms));
}

std::filesystem::path find_edge_file(const Field& file, const std::filesystem::path& folder) {
  std::filesystem::path path = folder / file.text();
  try {
    FileReader::open_given(path, "cannot read the edge file " + path.string());
  } catch (const InputError& error) {
    file.refuse(error.what());
  }
  return path;
}

ByteRange read_part(const Table& table) {
  constexpr std::uint64_t most_bytes = std::uint64_t{1} << 60;
  table.allow_only({"offset", "bytes"});
  return {table.get("offset").whole_number(0, most_bytes), table.get("bytes").whole_number(1, most_bytes)};
}

void check_signs(const Table& table, const SynapseTypeSpec& type, ValueRange weights) {
  check_sign(type, table.origin(), weights.low / 2 + weights.high / 2);
  const std::optional<double> bound = bound_of(type);
  if (!bound || weights.low >= 0 || weights.high <= 0 || table.quirks().has(Quirk::weights_of_either_sign))
    return;
  table.get("weight").refuse(fmt::format(
      "this weight may be {}, but the Wmax of its synapse type is {}; bound it at 0 with min, max or redraw",
      *bound < 0 ? "positive" : "negative", *bound));
}

Projection read_projection(const Table& table, const ModelDraft& draft, SharedPools& pools) {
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
  if (const auto without = table.find("without")) read_removed_pairs(*without, draft, projection);
  if (const auto rows = table.find("rows")) {
    for (const char* key : {"file", "part", "ignore_columns"}) {
      if (const auto field = table.find(key)) field->refuse(fmt::format("rows leave no use for {}", key));
    }
    projection.file.listed = std::make_shared<const std::vector<EdgeRow>>(read_listed_rows(rows->table()));
  } else if (projection.rule == Rule::from_file) {
    projection.file.path = find_edge_file(table.get("file"), draft.folder);
    if (const auto part = table.find("part")) projection.file.part = read_part(part->table());
    if (const auto ignored = table.find("ignore_columns")) {
      for (const Field& title : ignored->elements()) projection.file.ignored_columns.push_back(title.text());
    }
  } else {
    read_drawn(table, draft, pools, projection);
    check_signs(table, draft.model.synapse_types[projection.type], range_of(projection.weight));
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
  projection.file.ignored_columns = own.ignored_columns;
}

}  // namespace

void read_projections(const Table& document, std::span<const Projection> surveyed, ModelDraft& draft) {
  Model& model = draft.model;
  NameIndex names("projection");
  SharedPools pools;
  const std::vector<Table> tables = document.tables("projection");
  StreamNumbers streams(model, tables.size());
  for (const Table& table : tables) {
    model.projections.push_back(read_projection(table, draft, pools));
    model.projections.back().stream = streams.read(table);
    if (const auto name = table.find("name")) names.declare(*name);
    name_draws(table, model, model.projections.back());
  }
  // Last, so that a mistake in the model file does not wait for large edge files.
  for (std::size_t index = 0; index < model.projections.size(); ++index) {
    Projection& projection = model.projections[index];
    // A refusal of the build must name the user's own file, since it removes the run's copy.
    if (index < surveyed.size()) projection.origin = surveyed[index].origin;
    if (projection.rule != Rule::from_file) continue;
    index < surveyed.size() ? take_survey(surveyed[index], projection) : survey_edges(model, projection);
    check_receptors(tables[index], model, projection);
  }
  if (!pools.indexes.empty()) model.last_patches = std::make_shared<LastPatches>();
  for (Projection& projection : model.projections) note_set_weights(model, projection);
  model.interval_steps = interval_of(model);
}

void add_projections(std::span<const Table> tables, ModelDraft& draft) {
  Model& model = draft.model;
  SharedPools pools;
  for (const Table& table : tables) {
    for (const char* key : {"file", "name", "stream"}) {
      if (const auto field = table.find(key))
        field->refuse(fmt::format("an added projection takes no {}", key));
    }
    Projection& projection = model.projections.emplace_back(read_projection(table, draft, pools));
    projection.stream = static_cast<Stream>(model.projections.size() - 1);
    if (projection.rule == Rule::from_file) {
      survey_edges(model, projection);
      check_receptors(table, model, projection);
    }
    note_set_weights(model, projection);
  }
  if (!pools.indexes.empty()) model.last_patches = std::make_shared<LastPatches>();
  model.interval_steps = interval_of(model);
}

}  // namespace spikemux::sim
