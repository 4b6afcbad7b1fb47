#include "simulator/model/branches/copy_mark.hpp"

#include <fmt/format.h>

#include <sstream>

#include "simulator/model/document/document_difference.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim {
namespace {

/// A run writes each table's keys in alphabetical order, and editing values keeps that.
bool has_the_order_of_a_runs_copy(const toml::table& file) {
  const auto precedes = [population = file["population"][0]](std::string_view a, std::string_view b) {
    return population[a] && population[b] &&
           population[a].node()->source().begin < population[b].node()->source().begin;
  };
  return precedes("model", "name") && precedes("name", "size");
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
  if (has_mark_of(ran)) {
    if (ran.contains(copy_mark_key)) return EditedText::ran;
    if (has_the_order_of_a_runs_copy(file)) return EditedText::unknown;  // Releases up to 0.7.1 set no mark.
  }
  return has_mark_of(given) || !file.contains(copy_mark_key) ? EditedText::given : EditedText::unknown;
}

}  // namespace spikemux::sim
