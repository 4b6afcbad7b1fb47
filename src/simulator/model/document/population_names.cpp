#include "simulator/model/document/population_names.hpp"

#include "simulator/model/document/document_difference.hpp"

namespace spikemux::sim {
namespace {

/// Each key that names a section, and that section's kind.
constexpr std::pair<std::string_view, std::string_view> references[] = {{"source", "population"},
                                                                        {"target", "population"},
                                                                        {"synapse_type", "synapse_type"},
                                                                        {"copy_of", "synapse_type"}};

void replace_names(const NewNames& names, toml::node* neurons) {
  if (neurons == nullptr) return;
  if (toml::array* parts = neurons->as_array()) {
    for (toml::node& part : *parts) replace_names(names, &part);
  } else if (auto* name = neurons->as_string(); name != nullptr && names.contains(name->get())) {
    name->get() = names.at(name->get());
  }
}

}  // namespace

void refer_by(std::string_view kind, const NewNames& names, toml::table& document) {
  for (const auto& entry : document) {
    for (toml::table* section : sections_of(document, entry.first)) {
      for (const auto& [key, named] : references) {
        if (named == kind) replace_names(names, section->get(key));
      }
    }
  }
}

void take_population_names(toml::table& origin, const toml::table& branch) {
  const std::vector<toml::table*> populations = sections_of(origin, "population");
  const toml::array* now = branch["population"].as_array();
  if (now == nullptr || now->size() != populations.size()) return;  // Such a branch is refused later.
  NewNames names;
  for (std::size_t at = 0; at < populations.size(); ++at) {
    auto* name = populations[at]->get_as<std::string>("name");
    if (name == nullptr) continue;
    const std::string old = name->get();
    name->get() = names[old] = branch["population"][at]["name"].value_or(old);
  }
  refer_by("population", names, origin);
}

}  // namespace spikemux::sim
