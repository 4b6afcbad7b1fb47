#include "simulator/model/sections.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spikemux::sim {

bool NameIndex::add(std::string_view name) {
  if (!positions_.emplace(name, names_.size()).second) return false;
  names_.push_back(name);
  return true;
}

void NameIndex::declare(const Field& name) {
  if (name.text().empty()) name.refuse(fmt::format("a {}'s name must not be empty", kind_));
  if (std::ranges::any_of(name.text(), [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    name.must_be("free of control characters");
  }
  if (!add(name.text())) name.refuse(fmt::format("there is already a {} {}", kind_, in_quotes(name.text())));
}

std::size_t NameIndex::position_of(const Field& name) const {
  const auto entry = positions_.find(name.text());
  if (entry == positions_.end()) name.refuse(describe_unknown(kind_, name.text(), names_));
  return entry->second;
}

}  // namespace spikemux::sim
