#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

#include "simulator/output/binary_table.hpp"
#include "simulator/output/neuron_ids.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::sim {
namespace {

WeightRow csv_rows(OutputStream& out, const Columns& columns, TimeScale time, NeuronIds id) {
  constexpr std::size_t longest_row = 128;
  out.write(columns.csv_header());
  // The endings are by delay: formatting a real number takes a third of a row's time.
  return [&out, time, id, endings = std::vector<std::string>()](SourceId source, SourceId target,
                                                                double weight, Step delay) mutable {
    while (endings.size() <= delay)
      endings.push_back(fmt::format(",{}\n", time.milliseconds(endings.size())));
    char* at = fmt::format_to(out.room(longest_row), FMT_COMPILE("{},{},{}"), id(source), id(target), weight);
    out.filled_to(std::ranges::copy(endings[delay], at).out);
  };
}

WeightRow binary_rows(OutputStream& out, const Columns& columns, TimeScale time, NeuronIds id) {
  return [table = BinaryTable(out, columns), time, id](SourceId source, SourceId target, double weight,
                                                       Step delay) mutable {
    table.id(id(source)).id(id(target)).real(weight).real(time.milliseconds(delay));
  };
}

}  // namespace

void export_weights(const Model& model, WeightFormat format, const Path& output,
                    const std::function<void(const WeightRow&)>& produce) {
  const Columns columns = {{"source", "target"}, {"weight", "delay"}};
  OutputStream out(output);
  produce((format == WeightFormat::csv ? csv_rows : binary_rows)(out, columns, TimeScale(model.step_ms),
                                                                 NeuronIds(model)));
  out.finish();
}

}  // namespace spikemux::sim
