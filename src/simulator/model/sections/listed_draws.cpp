#include "simulator/model/sections/listed_draws.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace spikemux::sim {

Field value_under_seed(const Field& field, std::uint64_t seed) {
  if (!field.node().is_table() || !field.table().find("listed")) return field;
  const Table table = field.table();
  table.allow_only({"listed", "seed", "otherwise"});
  const Field listed = table.get("listed"), otherwise = table.get("otherwise");
  return table.get("seed").whole_number(0, INT64_MAX) == seed ? listed : otherwise;
}

void require_seed_of_listed_draws(const Table& document, std::uint64_t seed) {
  const auto field = document.find(listed_draws_key);
  if (!field) return;
  const Table table = field->table();
  table.allow_only({"seed", "lines"});
  const std::uint64_t own = table.get("seed").whole_number(0, INT64_MAX);
  std::vector<std::string> lines;
  for (const Field& line : table.get("lines").elements()) lines.emplace_back(line.text());
  if (own == seed) return;
  field->refuse(fmt::format(
      "the seed {} cannot change the random values that the script drew or read with the seed {} at {}; for "
      "an independent trial, write the model with another rng_seed",
      seed, own, fmt::join(lines, ", ")));
}

}  // namespace spikemux::sim
