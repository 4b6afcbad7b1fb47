#include "simulator/model/branches/copy_mark.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "simulator/model/document/document_difference.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim {
namespace {

/// Whether the keys that both tables have, and whose values `count`, stand in the same order.
bool agree_in_order(const toml::table* one, const toml::table* other, bool (*counts)(const toml::node&)) {
  if (one == nullptr || other == nullptr) return true;
  std::map<toml::source_position, toml::source_position> places;
  for (const auto& [key, value] : *one) {
    if (const toml::node* twin = other->get(key); twin != nullptr && counts(value) && counts(*twin))
      places.emplace(value.source().begin, twin->source().begin);
  }
  return std::ranges::is_sorted(places, [](const auto& a, const auto& b) { return a.second < b.second; });
}

/// Edits keep the order of the network's plain values. They may rewrite stimuli, and tools move tables.
bool has_the_networks_order(const toml::table& file, const toml::table& text) {
  const auto is_plain = [](const toml::node& node) { return node.is_value(); };
  for (const std::string_view kind : {"synapse_type", "population", "projection"}) {
    for (std::size_t at = 0; file[kind][at]; ++at) {
      if (!agree_in_order(file[kind][at].as_table(), text[kind][at].as_table(), is_plain)) return false;
    }
  }
  return true;
}

}  // namespace

void mark_copy(toml::table& document) {
  document.erase(copy_mark_key);
  std::ostringstream text;
  text << toml::json_formatter(document);
  document.insert(copy_mark_key, fmt::format("{:016x}", checksum(std::as_bytes(std::span(text.view())))));
}

EditedText text_edited_in(const toml::table& file, const toml::table& given, const toml::table& ran) {
  const auto has_mark_of = [&](const toml::table& other) {
    return are_equal(file.get(copy_mark_key), other.get(copy_mark_key));
  };
  if (file.contains(copy_mark_key))
    return has_mark_of(ran) ? EditedText::ran : has_mark_of(given) ? EditedText::given : EditedText::unknown;
  // The mark may have been deleted, and releases up to 0.7.1 set none.
  const bool looks_like_ran = has_the_networks_order(file, ran) &&
                              agree_in_order(&file, &ran, [](const toml::node&) { return true; });
  return has_the_networks_order(file, given) && !looks_like_ran ? EditedText::given : EditedText::unknown;
}

}  // namespace spikemux::sim
