#include "simulator/model/document/toml_text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>
#include <sstream>

#include "simulator/model/values/packed.hpp"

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
  if (!is_multiline && text.substr(at).starts_with(packed_prefix))  // It may have hundreds of megabytes.
    at = std::min(text.find(quote, at), text.substr(0, text.find(quote, at)).find('\\', at));
  while (at < text.size() && !text.substr(at).starts_with(mark))
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  // Its own last characters may be quotes too.
  return std::min(is_multiline ? text.find_first_not_of(quote, at) : std::min(at, text.size()) + 1,
                  text.size()) -
         1;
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

/// The library decodes a string character by character, so it gets only stand-ins for long packed ones.
class PackedStrings {
 public:
  explicit PackedStrings(std::string_view text) {
    constexpr std::size_t shortest = 1000;
    const auto is_plain = [](char each) { return each > ' ' && each < 0x7f && each != '\\'; };
    std::size_t copied = 0;
    for (std::size_t at = 0; at < text.size(); ++at) {
      const char each = text[at];
      if (each == '#') at = std::min(text.find('\n', at), text.size()) - 1;
      if (each != '"' && each != '\'') continue;
      const std::size_t first = at + 1;
      at = end_of_string(text, at);
      const std::string_view inner = text.substr(first, at - std::min(at, first));
      if (inner.size() < shortest || !inner.starts_with(packed_prefix) ||
          !std::ranges::all_of(inner, is_plain))
        continue;
      rest_.append(text.substr(copied, first - copied)).append(stand_in(cut_.size()));
      cut_.emplace(stand_in(cut_.size()), inner);
      copied = at;
    }
    if (!cut_.empty()) rest_.append(text.substr(copied));
  }

  /// Empty if there are none, or if the text has a string that looks like a stand-in.
  std::optional<toml::table> parse(const std::string& name) {
    if (cut_.empty()) return {};
    toml::table document = toml::parse(rest_, name);
    return restore(document) == cut_.size() ? std::optional(std::move(document)) : std::nullopt;
  }

 private:
  static std::string stand_in(std::size_t number) { return fmt::format("{} {}", packed_prefix, number); }

  std::size_t restore(toml::node& node) {
    std::size_t restored = 0;
    if (toml::table* table = node.as_table()) {
      for (auto&& [key, part] : *table) restored += restore(part);
    } else if (toml::array* array = node.as_array()) {
      for (toml::node& part : *array) restored += restore(part);
    } else if (is_packed(node) && cut_.contains(node.as_string()->get())) {
      node.as_string()->get() = cut_.at(node.as_string()->get());
      ++restored;
    }
    return restored;
  }

  std::string rest_;
  std::map<std::string, std::string_view> cut_;  // by stand-in
};

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& name) {
  const std::size_t key = find_deep_key(text);
  if (key == none) {
    std::optional<toml::table> document = PackedStrings(text).parse(name);
    return document ? std::move(*document) : toml::parse(text, name);
  }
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
