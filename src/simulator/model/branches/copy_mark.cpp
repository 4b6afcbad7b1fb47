#include "simulator/model/branches/copy_mark.hpp"

#include <fmt/format.h>

#include <sstream>

#include "simulator/model/document/document_difference.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim {

void mark_copy(toml::table& document) {
  document.erase(copy_mark_key);
  toml::table* simulation = document["simulation"].as_table();
  toml::table aside;
  if (simulation != nullptr) {
    aside.insert("duration_ms", (*simulation)["duration_ms"]);
    simulation->erase("duration_ms");
  }
  std::ostringstream text;
  text << toml::json_formatter(document);
  if (simulation != nullptr) simulation->insert("duration_ms", aside["duration_ms"]);
  document.insert(copy_mark_key, fmt::format("{:016x}", checksum(std::as_bytes(std::span(text.view())))));
}

bool have_one_mark(const toml::table& one, const toml::table& other) {
  return one.contains(copy_mark_key) && are_equal(one.get(copy_mark_key), other.get(copy_mark_key));
}

}  // namespace spikemux::sim
