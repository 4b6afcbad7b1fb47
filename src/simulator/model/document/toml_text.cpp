#include "simulator/model/document/toml_text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

namespace spikemux::sim {
namespace {

constexpr std::size_t none = std::string_view::npos;

/// The last character of the string that begins at `first`. The parser stops at a string that is not valid,
/// so the answer does not matter then.
std::size_t end_of_string(std::string_view text, std::size_t first) {
  const char quote = text[first];
  const bool is_multiline = text.substr(first, 3) == std::string(3, quote);
  const std::string_view mark = text.substr(first, is_multiline ? 3 : 1);
  std::size_t at = first + mark.size();
  while (at < text.size() && !text.substr(at).starts_with(mark))
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  // Its own last characters may be quotes too.
  return std::min(is_multiline ? text.find_first_not_of(quote, at) : at + 1, text.size()) - 1;
}

/// Outside of strings and comments, a value has at most one dot. So all further ones are a key's.
std::size_t find_deep_key(std::string_view text) {
  std::size_t parts = 1;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char each = text[at];
    if (each == '"' || each == '\'') at = end_of_string(text, at);
    if (each == '#') at = std::min(text.find('\n', at), text.size()) - 1;
    if (each == '\n' || each == '=' || each == ',') parts = 1;
    if (each == '.' && ++parts > most_parts_of_a_key) return at;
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

std::string inline_text(const toml::node& value) {
  std::vector<std::string> parts;
  if (const toml::table* table = value.as_table()) {
    for (const auto& [key, part] : *table)
      parts.push_back(fmt::format("{} = {}", key.str(), inline_text(part)));
    return fmt::format("{{{}}}", fmt::join(parts, ", "));
  }
  if (const toml::array* array = value.as_array()) {
    for (const toml::node& part : *array) parts.push_back(inline_text(part));
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  if (const auto* number = value.as_floating_point()) return fmt::to_string(number->get());
  std::ostringstream text;
  text << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return text.str();
}

}  // namespace spikemux::sim
