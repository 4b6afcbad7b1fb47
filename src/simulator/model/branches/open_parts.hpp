// What an option must give to settle a choice between values. One part of a table says nothing of another.
#pragma once

#include <toml++/toml.h>

#include <set>
#include <string>
#include <vector>

namespace spikemux::sim {

/// The parts in which the values differ that a key may have.
class OpenParts {
 public:
  OpenParts() = default;
  OpenParts(const toml::node* one, const toml::node* other) { add(one, other); }

  /// Null stands for a key that is not given.
  void add(const toml::node* one, const toml::node* other, const std::vector<std::string>& within = {});

  /// Whether options have given each of them, or a table around it.
  bool are_set_in(const toml::node& value) const;

 private:
  std::set<std::vector<std::string>> paths_;  // An empty one is the whole value.
};

}  // namespace spikemux::sim
