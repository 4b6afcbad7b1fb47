#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

#include "simulator/output/binary_table.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::sim {
namespace {

WeightRow csv_rows(OutputStream& out, const Columns& columns, TimeScale time) {
  constexpr std::size_t longest_row = 128;
  out.write(columns.csv_header());
  // The endings are by delay: formatting a real number takes a third of a row's time.
  return [&out, time, endings = std::vector<std::string>()](SourceId source, SourceId target, double weight,
                                                            Step delay) mutable {
    while (endings.size() <= delay)
      endings.push_back(fmt::format(",{}\n", time.milliseconds(endings.size())));
    char* at = fmt::format_to(out.room(longest_row), FMT_COMPILE("{},{},{}"), source + 1, target + 1, weight);
    out.filled_to(std::ranges::copy(endings[delay], at).out);
  };
}

WeightRow binary_rows(OutputStream& out, const Columns& columns, TimeScale time) {
  return [table = BinaryTable(out, columns), time](SourceId source, SourceId target, double weight,
                                                   Step delay) mutable {
    table.id(source).id(target).real(weight).real(time.milliseconds(delay));
  };
}

}  // namespace

void export_weights(double step_ms, WeightFormat format, const Path& output,
                    const std::function<void(const WeightRow&)>& produce) {
  const Columns columns = {{"source", "target"}, {"weight", "delay"}};
  OutputStream out(output);
  produce((format == WeightFormat::csv ? csv_rows : binary_rows)(out, columns, TimeScale(step_ms)));
  out.finish();
}

}  // namespace spikemux::sim
