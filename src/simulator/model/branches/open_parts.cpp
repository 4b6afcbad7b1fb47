#include "simulator/model/branches/open_parts.hpp"

#include <algorithm>

#include "simulator/model/document/document_difference.hpp"

namespace spikemux::sim {

void OpenParts::add(const toml::node* one, const toml::node* other, const std::vector<std::string>& within) {
  if (are_equal(one, other)) return;
  if (one == nullptr || other == nullptr || !one->is_table() || !other->is_table()) {
    paths_.insert(within);
    return;
  }
  for (const toml::table* table : {one->as_table(), other->as_table()}) {
    for (const auto& [key, part] : *table) {
      std::vector<std::string> path = within;
      path.emplace_back(key.str());
      add(one->as_table()->get(key), other->as_table()->get(key), path);
    }
  }
}

bool OpenParts::are_set_in(const toml::node& value) const {
  return std::ranges::all_of(paths_, [&](const std::vector<std::string>& path) {
    toml::node_view<const toml::node> part(value);
    for (const std::string& key : path) {
      if (part && is_wholly_from_option(*part.node())) return true;
      part = part[key];
    }
    return part && is_wholly_from_option(*part.node());
  });
}

}  // namespace spikemux::sim
