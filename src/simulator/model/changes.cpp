#include "simulator/model/changes.hpp"

#include <fmt/format.h>

#include "simulator/model/document.hpp"
#include "simulator/model/document_difference.hpp"

namespace spikemux::sim {
namespace {

std::string describe_change(std::string_view section, std::string_view key, std::string_view before,
                            std::string_view now) {
  return fmt::format("{}.{}: {} -> {}", section, key, before, now);
}

/// As --set names it.
std::string name_section(std::string_view kind, const toml::table& section, std::size_t position) {
  return fmt::format("{}.{}", kind, section["name"].value_or(fmt::to_string(position)));
}

std::string describe_section(std::string_view kind, const toml::table& section, std::size_t position) {
  return fmt::format("{} ({} on {})", name_section(kind, section, position), section["model"].value_or(""),
                     section["target"].value_or(""));
}

/// A stimulus that has moved is the same one if its stream is.
std::vector<toml::table*> comparable_sections(toml::table& document, std::string_view kind) {
  std::vector<toml::table*> sections = sections_of(document, kind);
  for (std::size_t at = 0; kind == "stimulus" && at < sections.size(); ++at)
    sections[at]->insert("stream", static_cast<std::int64_t>(at));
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
            if (kind == "projection" && key != "gain") return;  // only another spelling
            add(key, describe_change(section, key, describe_value(old_value), describe_value(value)));
          });
    }
  }
}

/// From the models, since a type's new value also reaches its copies.
void add_synapse_types(const Model& origin, const Model& branch, std::vector<Change>& changes) {
  for (std::size_t type = 0; type < branch.synapse_types.size(); ++type) {
    const SynapseTypeSpec& now = branch.synapse_types[type];
    for_each_parameter(now.model, [&](std::string_view name, double value, SynapseCondition /*condition*/) {
      const double before = synapse_parameter(origin.synapse_types[type].model, name).value();
      if (before == value) return;
      const std::string key = fmt::format("params.{}", name);
      changes.push_back(
          {"synapse_type", type, type, key,
           describe_change("synapse_type." + now.name, key, fmt::to_string(before), fmt::to_string(value))});
    });
  }
}

}  // namespace

std::vector<Change> list_changes(const Model& origin, const Model& branch, const ModelOverrides& overrides) {
  toml::table before = load_document(overrides.inheritance.value().model, {});
  toml::table now = load_document(branch.file, overrides);
  std::vector<Change> changes;
  add_synapse_types(origin, branch, changes);
  for (const std::string_view kind : {"population", "projection", "stimulus", "recorder"})
    add_sections(kind, before, now, changes);
  return changes;
}

}  // namespace spikemux::sim
