#include "simulator/model/branches/lineage.hpp"

#include "base/reading.hpp"
#include "simulator/model/branches/recordings.hpp"
#include "simulator/model/branches/restarts.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/sections/gain.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/values/values.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

std::optional<Path> if_there(const Path& file) { return is_there(file) ? std::optional(file) : std::nullopt; }

/// An origin that is a branch itself, and has made no step yet, still has the checkpoint of its own origin.
/// So the values of that one go along as `earlier`: only all machines together know the origin's last step.
toml::table saved_values(toml::table values, Step step) {
  toml::table* earlier = values["earlier"].as_table();
  if (earlier != nullptr && values["earlier_step"].value<Step>() == step) {
    for (const toml::node& restart : *values["restarts"].as_array())
      (*earlier)["restarts"].as_array()->push_back(*restart.as_array());
    toml::table weighting{{"gains", *values["gains"].as_array()}};
    if (const toml::table* rescales = values["rescales"].as_table()) weighting.insert("rescales", *rescales);
    earlier->emplace<toml::array>("stepless").first->second.as_array()->push_back(std::move(weighting));
    return *earlier;
  }
  values.erase("earlier");
  return values;
}

/// Only samples of fixed weights need a past gain's last digits, which would pile up in a chain of branches.
toml::array as_past_gains(toml::array gains, const Inheritance& inheritance) {
  const auto has_samplers = [](const Recording& each) { return !each.samplers.empty(); };
  if (std::ranges::any_of(load_past_recordings(inheritance.copy, inheritance.first_step), has_samplers))
    return gains;
  for (toml::node& gain : gains) {
    for (toml::table* part = gain.as_table(); part != nullptr; part = (*part)["script"].as_table()) {
      for (const char* key : {"steps", "exact"}) part->erase(key);
    }
  }
  return gains;
}

toml::table list_saved_values(const Inheritance& inheritance) {
  toml::table origin = load_document(inheritance.model, {});
  toml::table values;
  for (const char* kind : {"synapse_type", "population"}) {
    if (origin.contains(kind)) values.insert(kind, std::move(*origin[kind].as_array()));
  }
  toml::array gains, restarts;
  for (const toml::table* projection : sections_of(origin, "projection")) {
    if (const toml::table* rescale = (*projection)["rescale"].as_table();
        rescale != nullptr && !inheritance.idle_rescales.contains(gains.size()))
      values.emplace<toml::table>("rescales")
          .first->second.as_table()
          ->insert(std::to_string(gains.size()), *rescale);
    const auto gain = (*projection)["gain"];
    gain.is_table() ? gains.push_back(*gain.as_table()) : gains.push_back(gain.value_or(1.0));
  }
  for (const Restart& each : inheritance.restarts)
    restarts.push_back(toml::array(each.kind, static_cast<std::int64_t>(each.position), each.parameter));
  values.insert("gains", std::move(gains));
  values.insert("restarts", std::move(restarts));
  if (const auto& ranges = inheritance.past_ranges;
      std::ranges::any_of(ranges, [](double each) { return each > 0; })) {
    toml::array listed;
    listed.insert(listed.cend(), ranges.begin(), ranges.end());
    values.insert("past_ranges", std::move(listed));
  }
  toml::array past_gains;
  if (inheritance.saved_with) {
    toml::table earlier = saved_values(load_document(*inheritance.saved_with, {}), inheritance.first_step);
    past_gains = *earlier["past_gains"].as_array();
    if (!are_equal(earlier.get("gains"), values.get("gains")))
      past_gains.push_back(toml::table{{"until", inheritance.first_step},
                                       {"gains", as_past_gains(*earlier["gains"].as_array(), inheritance)}});
    values.insert("earlier_step", inheritance.first_step);
    values.insert("earlier", std::move(earlier));
  }
  values.insert("past_gains", std::move(past_gains));
  return values;
}

std::vector<Gain> read_gains(const Table& table) {
  std::vector<Gain> gains;
  for (const Field& gain : table.get("gains").elements()) gains.push_back(read_gain(gain));
  return gains;
}

std::vector<Projection> with_gains(const Model& model, const std::vector<Gain>& gains) {
  std::vector<Projection> projections;
  projections.reserve(gains.size());
  for (const Projection& each : model.projections)
    projections.push_back(with_gain(model, each, gains.at(projections.size())));
  return projections;
}

std::vector<std::vector<Gain>> read_scalings(const Table& saved, const Model& branch, Step step) {
  std::vector<Table> tables = saved.tables("stepless");
  tables.insert(tables.begin(), saved);
  std::vector<std::vector<Weighting>> chains(branch.projections.size());
  for (const Table& table : tables) {
    const std::vector<Gain> gains = read_gains(table);
    const auto rescales = table.find("rescales");
    for (std::size_t at = 0; at < chains.size(); ++at) {
      Weighting& own = chains[at].emplace_back(Weighting{gains.at(at), {}});
      if (const auto rescale = rescales ? rescales->table().find(std::to_string(at)) : std::nullopt)
        own.rescaling = read_rescaling(*rescale, branch.step_ms);
    }
  }
  std::vector<std::vector<Gain>> scalings;
  for (std::size_t at = 0; at < chains.size(); ++at) {
    chains[at].push_back({branch.projections[at].gain, branch.projections[at].rescaling});
    scalings.push_back(learned_scalings(chains[at], step));
  }
  return scalings;
}

void erase_saved_gain(toml::table& values, std::size_t projection) {
  toml::array& gains = *values["gains"].as_array();
  gains.replace(gains.cbegin() + static_cast<std::ptrdiff_t>(projection), 1.0);
  if (toml::table* earlier = values["earlier"].as_table()) erase_saved_gain(*earlier, projection);
  for (toml::table* each : sections_of(values, "stepless")) erase_saved_gain(*each, projection);
}

}  // namespace

bool is_stored_edge_file(std::string_view name) {
  return name.starts_with("edges_") && (name.ends_with(".rows") || name.ends_with(".csv"));
}

bool is_set_edge_file(const Path& file) {
  const std::string name = file.stem().string();
  return name.starts_with("edges_") && name.ends_with("_set");
}

void erase_saved_gains(const Path& file, const std::set<std::size_t>& projections) {
  toml::table values = load_document(file, {});
  for (const std::size_t at : projections) erase_saved_gain(values, at);
  remove(file);  // It may be a link to a run's own.
  write_document(values, file);
}

bool has_idle_rescale(const Model& model, std::size_t projection) {
  const std::optional<Rescaling>& rescaling = model.projections[projection].rescaling;
  if (!rescaling) return false;
  if (!model.origin || rescaling->step > model.origin->step) return true;
  return rescaling->step == model.origin->step &&
         std::ranges::count(model.origin->scalings[projection], rescaling->by) == 0;
}

Inheritance inheritance_from(const Path& copy, const Model& model, Step first_step) {
  Inheritance inheritance = {model.file, if_there(copy / given_name), if_there(copy / saved_with_name), copy,
                             first_step};
  for (std::size_t at = 0; at < model.projections.size(); ++at) {
    inheritance.past_ranges.push_back(model.projections[at].past_range);
    if (has_idle_rescale(model, at)) inheritance.idle_rescales.insert(at);
  }
  return inheritance;
}

std::optional<Inheritance> inheritance_of(const Path& copy) {
  if (!if_there(copy / origin_name)) return {};
  return Inheritance{copy / origin_name, if_there(copy / origin_given_name)};
}

std::vector<std::string> copy_lineage(const Path& file, const ModelOverrides& overrides,
                                      const Path& folder) try {
  std::vector<std::string> names;
  const auto keep = [&](const std::optional<Path>& original, const char* name) {
    if (original) copy_file(*original, folder / names.emplace_back(name));
  };
  const std::optional<Inheritance>& inheritance = overrides.inheritance;
  keep(inheritance && file == inheritance->model ? inheritance->given : file, given_name);
  if (!inheritance) return names;
  keep(inheritance->model, origin_name);
  keep(inheritance->given, origin_given_name);
  write_document(list_saved_values(*inheritance), folder / names.emplace_back(saved_with_name));
  return names;
} catch (const std::filesystem::filesystem_error& error) {
  throw DiskError(error.what());
}

std::shared_ptr<const OriginModel> load_origin_model(const Path& copy, const Model& branch, Step step) {
  const Path file = copy / saved_with_name;
  if (!if_there(file)) return nullptr;
  const toml::table values = saved_values(load_document(file, {}), step);
  const Table document(values, "the model", branch.quirks);
  ModelDraft draft;
  Model& model = draft.model;
  model.file = file;
  model.read_edge_text = branch.read_edge_text;
  model.quirks = branch.quirks;
  model.seed = branch.seed;
  model.draws_by_name = branch.draws_by_name;
  model.step_ms = branch.step_ms;
  model.last_step = step;
  model.is_branch = true;  // for all that is known here
  model.interval_steps = branch.interval_steps;
  model.longest_tau_plus = branch.longest_tau_plus;
  read_synapse_types(document, draft);
  read_populations(document, draft);
  read_volume_transmitters(document, draft);
  std::map<Step, std::vector<Gain>> gains_until;
  for (const Table& past : document.tables("past_gains"))
    gains_until.emplace(past.get("until").whole_number(0, max_step), read_gains(past));
  gains_until.emplace(step, read_gains(document));
  model.projections = with_gains(branch, gains_until.at(step));
  if (const auto ranges = document.find("past_ranges")) {
    for (std::size_t at = 0; const Field& range : ranges->elements())
      model.projections.at(at++).past_range = range.number();
  }
  std::set<Restart> restarts = read_restarts(document);
  return std::make_shared<OriginModel>(OriginModel{step, std::move(model), std::move(restarts),
                                                   std::move(gains_until),
                                                   read_scalings(document, branch, step)});
}

std::optional<Model> with_gains_of(Step step, const Model& model) {
  if (!model.origin || step > model.origin->step) return {};
  const auto& [until, gains] = *model.origin->gains_until.lower_bound(step);
  Model past = model;
  past.projections = with_gains(model, gains);
  past.last_step = until;
  return past;
}

}  // namespace spikemux::sim
