#include "simulator/model/document/population_names.hpp"

#include <map>

#include "simulator/model/document/document_difference.hpp"

namespace spikemux::sim {
namespace {

/// By the old name.
using NewNames = std::map<std::string, std::string>;

void replace_names(const NewNames& names, toml::node* neurons) {
  if (neurons == nullptr) return;
  if (toml::array* parts = neurons->as_array()) {
    for (toml::node& part : *parts) replace_names(names, &part);
  } else if (auto* name = neurons->as_string(); name != nullptr && names.contains(name->get())) {
    name->get() = names.at(name->get());
  }
}

void refer_by(const NewNames& names, toml::table& document) {
  for (const auto& entry : document) {
    for (toml::table* section : sections_of(document, entry.first)) {
      for (const char* key : {"source", "target"}) replace_names(names, section->get(key));
    }
  }
}

}  // namespace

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
  refer_by(names, origin);
}

}  // namespace spikemux::sim
