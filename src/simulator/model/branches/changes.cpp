#include "simulator/model/branches/changes.hpp"
#include "simulator/model/sections/named_draws.hpp"

#include <fmt/format.h>

#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/overrides.hpp"
#include "simulator/model/document/population_names.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/synapse_values.hpp"
#include "simulator/model/values/numbered_lists.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

std::string describe_change(std::string_view section, std::string_view key, std::string_view before,
                            std::string_view now) {
  return fmt::format("{}.{}: {} -> {}", section, key, before, now);
}

std::string describe_section(std::string_view kind, const toml::table& section, std::size_t position) {
  return fmt::format("{} ({} on {})", name_section(kind, section, position), section["model"].value_or(""),
                     section["target"].value_or(""));
}

/// With each stimulus's stream, since one that has moved is the same if that is, and each projection's gain.
std::vector<toml::table*> comparable_sections(toml::table& document, std::string_view kind) {
  std::vector<toml::table*> sections = sections_of(document, kind);
  const bool by_name = asks_for_draws_by_name({document, "the model"});
  for (std::size_t at = 0; at < sections.size(); ++at) {
    if (kind == "stimulus") sections[at]->insert("stream", by_name ? 0 : static_cast<std::int64_t>(at));
    if (kind == "projection") sections[at]->insert("gain", 1);
  }
  return sections;
}

void add_sections(std::string_view kind, toml::table& origin, toml::table& branch,
                  std::vector<Change>& changes) {
  const std::vector<toml::table*> before = comparable_sections(origin, kind);
  const std::vector<toml::table*> now = comparable_sections(branch, kind);
  for (const SectionPair& pair : pair_sections(kind, before, now)) {
    const auto add = [&](std::string key, std::string text) {
      changes.push_back({kind, pair.before, pair.now, std::move(key), std::move(text)});
    };
    if (!pair.now) {
      add("", "the origin's " + describe_section(kind, *before[*pair.before], *pair.before) + " is gone");
    } else if (!pair.before) {
      add("", describe_section(kind, *now[*pair.now], *pair.now) + " is new");
    } else {
      const std::string section = name_section(kind, *now[*pair.now], *pair.now);
      visit_differences(
          *before[*pair.before], *now[*pair.now],
          [&](const std::string& key, const toml::node* old_value, const toml::node* value) {
            // Parameters are compared in the models, and the wiring can differ only in its spelling.
            if (key.starts_with("params.") || key.starts_with("model.") ||
                (kind == "projection" && key != "gain" && key != "rescale"))
              return;
            const toml::table& own = *now[*pair.now];
            const auto drawn = own["draws"]["stream"].value<std::int64_t>();
            if (key == "stream" && drawn && drawn != own["stream"].value<std::int64_t>())
              return;  // overruled
            add(key, describe_change(section, key, describe_value(old_value), describe_value(value)));
          });
    }
  }
}

struct Documents {
  toml::table origin;
  toml::table branch;
  std::vector<std::string> restart_keys = {};  ///< By their sections' names.
  std::set<std::string> used_keys = {};        ///< Those that name an initial value.
};

/// A parameter of a population or synapse type.
struct Parameter {
  std::string_view kind;
  std::size_t position = 0;
  std::size_t table = 0;  ///< Among the document's, which lacks the built-in type.
  std::string_view section;
  std::string_view name;
  bool is_initial = false;
  std::string_view array = {};  ///< The numbered list that it is in, if any, ...
  std::size_t entry = 0;        ///< ... and where.

  const toml::node* find_in(const toml::table& document) const {
    const auto params = document[kind][table]["params"];
    return params[name] || array.empty() ? params[name].node() : params[array][entry].node();
  }

  bool is_named_by(std::string_view restart_key) const {
    const auto key_of = [&](std::string_view last) {
      return fmt::format("{}.{}.params.{}", kind, section, last);
    };
    return is_initial && (restart_key == key_of(name) || (!array.empty() && restart_key == key_of(array)));
  }

  /// --restart asks for a restart, and so does a --set of an initial value.
  bool is_asked_for(const Documents& documents) const {
    if (std::ranges::any_of(documents.restart_keys, std::bind_front(&Parameter::is_named_by, this)))
      return true;
    const toml::node* value = find_in(documents.branch);
    return is_initial && value != nullptr && is_from_option(*value);
  }

  Change change(std::string_view before, std::string_view now, Documents& documents) const {
    const std::string key = fmt::format("params.{}", name);
    const std::string subject = fmt::format("{}.{}", kind, section);
    if (!is_initial) return {kind, position, position, key, describe_change(subject, key, before, now)};
    Change made = {kind,
                   position,
                   position,
                   key,
                   fmt::format("{}.{}: the state is set to {}", subject, key, now),
                   Restart{std::string(kind), position, std::string(name)}};
    for (const std::string& each : documents.restart_keys) {
      if (!is_named_by(each)) continue;
      made.is_named_by_restart = true;
      documents.used_keys.insert(each);
    }
    return made;
  }
};

/// A type's new value also reaches its copies.
void add_synapse_types(const Model& origin, const Model& branch, Documents& documents,
                       std::vector<Change>& changes) {
  for (std::size_t type = 1; type < branch.synapse_types.size(); ++type) {
    const SynapseTypeSpec& now = branch.synapse_types[type];
    for_each_parameter(now.model, [&](std::string_view name, double value, SynapseCondition /*condition*/) {
      const Parameter parameter = {"synapse_type", type, type - 1,
                                   now.name,       name, role_of(now.model, name) == SynapseRole::initial};
      const double before = synapse_parameter(origin.synapse_types[type].model, name).value();
      if (before != value || parameter.is_asked_for(documents))
        changes.push_back(parameter.change(fmt::to_string(before), fmt::to_string(value), documents));
    });
    for (const char* key : {"schedule", "normalization", "individual", "silent", "visits"}) {
      const auto part_of = [&](const toml::table& document) {
        const toml::node* value = document["synapse_type"][type - 1][key].node();
        toml::table part;
        if (value != nullptr) part.insert(key, *value);
        return part;
      };
      visit_differences(part_of(documents.origin), part_of(documents.branch),
                        [&](const std::string& path, const toml::node* before, const toml::node* value) {
                          changes.push_back({"synapse_type", type, type, path,
                                             describe_change("synapse_type." + now.name, path,
                                                             describe_value(before), describe_value(value))});
                        });
    }
  }
}

/// Their lists may be long, so one change stands for all of a type's.
void add_synapse_values(const Model& origin, const Model& branch, std::vector<Change>& changes) {
  const auto digests_in = [&](const Model& model) {
    std::vector<Digest> digests(model.synapse_types.size());
    for (const auto& each : model.synapse_values)
      digests[each->choice.type] = mix(digests[each->choice.type] + each->digest);
    return digests;
  };
  const std::vector<Digest> before = digests_in(origin), now = digests_in(branch);
  for (std::size_t type = 1; type < now.size(); ++type) {
    if (before[type] == now[type]) continue;
    changes.push_back(
        {"synapse_type", type, type, "synapse_values",
         fmt::format("synapse_type.{} has other synapse_values", branch.synapse_types[type].name)});
  }
}

/// The parameter's value, or those of the short list that it begins.
std::vector<NeuronValue> entries_of(const Population& population, const NeuronParameter& first) {
  std::vector<NeuronValue> values;
  for (const NeuronParameter& each : std::span(&first, first.list_length > 0 ? most_entries : 1))
    values.push_back(population.parameters.at(each.key));
  return values;
}

void add_populations(const Model& origin, const Model& branch, Documents& documents,
                     std::vector<Change>& changes) {
  for (std::size_t at = 0; at < branch.populations.size(); ++at) {
    const Population& now = branch.populations[at];
    const NumberedLists lists = numbered_lists(*now.model);
    const auto add = [&](const NeuronParameter& each, std::span<const NeuronValue> before,
                         std::span<const NeuronValue> after) {
      Parameter parameter = {"population", at, at, now.name, each.name, each.is_initial};
      for (const auto& [array, list] : lists) {
        const std::size_t entry = std::ranges::find(list, &each) - list.begin();
        if (entry < list.size()) std::tie(parameter.array, parameter.entry) = std::pair(array, entry);
      }
      const auto describe = [&](const toml::table& document, std::span<const NeuronValue> values) {
        const toml::node* value = parameter.find_in(document);
        if (value != nullptr) return describe_value(value);
        if (const auto* padding = std::get_if<Distribution>(&values[0]); padding && !parameter.array.empty())
          return fmt::to_string(padding->mean);
        return each.list_length > 0 ? "the default" : fmt::to_string(each.default_value);
      };
      if (!std::ranges::equal(before, after, {}, value_digest, value_digest) ||
          parameter.is_asked_for(documents))
        changes.push_back(parameter.change(describe(documents.origin, before),
                                           describe(documents.branch, after), documents));
    };
    const Population& before = origin.populations[at];
    for (const NeuronParameter& each : now.model->parameters) {
      if (each.list_position == 0) add(each, entries_of(before, each), entries_of(now, each));
    }
    for (const NeuronParameter& each : now.model->each_port.parameters)
      add(each, before.port_parameters.at(each.key), now.port_parameters.at(each.key));
  }
}

}  // namespace

std::vector<Change> list_changes(const Model& origin, const Model& branch, const ModelOverrides& overrides) {
  const Inheritance& inheritance = overrides.inheritance.value();
  Documents documents = {load_document(inheritance.model, {}), load_document(branch.file, overrides)};
  for (const std::string& key : overrides.restart_keys)
    documents.restart_keys.push_back(restart_key_by_name(key, documents.branch));
  for (const std::size_t at : inheritance.idle_rescales)
    documents.origin["projection"][at].as_table()->erase("rescale");
  std::vector<Change> changes;
  add_synapse_types(origin, branch, documents, changes);
  add_synapse_values(origin, branch, changes);
  add_populations(origin, branch, documents, changes);
  for (std::size_t at = 0; at < documents.restart_keys.size(); ++at) {
    if (!documents.used_keys.contains(documents.restart_keys[at])) {
      throw InputError(fmt::format("--restart {}: name an initial value, such as population.NAME.params.V_m",
                                   overrides.restart_keys[at]));
    }
  }
  add_sections("population", documents.origin, documents.branch, changes);
  take_population_names(documents.origin, documents.branch);
  for (const std::string_view kind : {"projection", "stimulus", "recorder"})
    add_sections(kind, documents.origin, documents.branch, changes);
  return changes;
}

bool is_initial_value(const Model& model, std::string_view kind, std::size_t at, std::string_view name) {
  if (kind == "synapse_type") {
    const std::size_t type = at + 1;  // The built-in one has no section.
    return type < model.synapse_types.size() &&
           role_of(model.synapse_types[type].model, name) == SynapseRole::initial;
  }
  if (kind != "population" || at >= model.populations.size()) return false;
  const NeuronModel& neuron = *model.populations[at].model;
  const NumberedLists lists = numbered_lists(neuron);
  if (lists.contains(name)) return std::ranges::any_of(lists.at(name), &NeuronParameter::is_initial);
  return std::ranges::any_of(
      neuron.parameters, [&](const NeuronParameter& each) { return each.is_initial && each.name == name; });
}

}  // namespace spikemux::sim
