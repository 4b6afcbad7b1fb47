#include "simulator/model/document/toml_text.hpp"

#include <algorithm>
#include <cctype>

namespace spikemux::sim {
namespace {

constexpr std::size_t none = std::string_view::npos;

/// The next dot, if one part of a key lies between it and this one.
std::size_t next_dot_of_key(std::string_view text, std::size_t dot) {
  const auto at = [&](std::size_t place) { return place < text.size() ? text[place] : '\n'; };
  const std::size_t first = text.find_first_not_of(" \t", dot + 1);
  std::size_t end = first;
  if (const char quote = at(first); quote == '"' || quote == '\'') {
    for (++end; at(end) != quote; end += quote == '"' && at(end) == '\\' ? 2 : 1) {
      if (at(end) == '\n') return none;
    }
    ++end;
  } else {
    while (std::isalnum(static_cast<unsigned char>(at(end))) != 0 || at(end) == '_' || at(end) == '-') ++end;
  }
  const std::size_t next = text.find_first_not_of(" \t", end);
  return end > first && at(next) == '.' ? next : none;
}

/// It does not tell keys from comments and text, which hardly have such a chain.
std::size_t find_deep_key(std::string_view text) {
  for (std::size_t first = text.find('.'); first != none; first = text.find('.', first + 1)) {
    std::size_t parts = 1;
    for (std::size_t dot = first; dot != none; dot = next_dot_of_key(text, dot)) {
      if (++parts > most_parts_of_a_key) return first;
    }
  }
  return none;
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& name) {
  const std::size_t key = find_deep_key(text);
  if (key == none) return toml::parse(text, name);
  const toml::source_position place = {
      static_cast<toml::source_index>(1 + std::ranges::count(text.substr(0, key), '\n')),
      static_cast<toml::source_index>(key - text.rfind('\n', key))};
  throw toml::parse_error("a key has too many parts", place, std::make_shared<const std::string>(name));
}

}  // namespace spikemux::sim
