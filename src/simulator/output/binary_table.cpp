#include "simulator/output/binary_table.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

namespace spikemux::sim {

std::string Columns::csv_header() const {
  return fmt::format("{},{}\n", fmt::join(ids, ","), fmt::join(reals, ","));
}

BinaryTable::BinaryTable(OutputStream& out, const Columns& columns) : out_(out) {
  const nlohmann::json header = {{"version", binary_version}, {"ids", columns.ids}, {"reals", columns.reals}};
  out.write(header.dump() + '\n');
}

}  // namespace spikemux::sim
