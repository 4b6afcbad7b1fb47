#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

#include "simulator/output/binary_table.hpp"
#include "simulator/output/neuron_ids.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::sim {
namespace {

WeightRow csv_rows(OutputStream& out, const Columns& columns, bool has_ports, TimeScale time, NeuronIds id) {
  constexpr std::size_t longest_row = 128;
  out.write(columns.csv_header());
  // The endings are by delay: formatting a real number takes a third of a row's time.
  return [&out, has_ports, time, id, endings = std::vector<std::string>()](
             SourceId source, SourceId target, Receptor receptor, double weight, Step delay) mutable {
    while (endings.size() <= delay)
      endings.push_back(fmt::format(",{}\n", time.milliseconds(endings.size())));
    char* at = fmt::format_to(out.room(longest_row), FMT_COMPILE("{},{},"), id(source), id(target));
    if (has_ports) at = fmt::format_to(at, FMT_COMPILE("{},"), receptor);
    at = fmt::format_to(at, FMT_COMPILE("{}"), weight);
    out.filled_to(std::ranges::copy(endings[delay], at).out);
  };
}

WeightRow binary_rows(OutputStream& out, const Columns& columns, bool has_ports, TimeScale time,
                      NeuronIds id) {
  return [table = BinaryTable(out, columns), has_ports, time, id](
             SourceId source, SourceId target, Receptor receptor, double weight, Step delay) mutable {
    table.id(id(source)).id(id(target));
    if (has_ports) table.id(receptor);
    table.real(weight).real(time.milliseconds(delay));
  };
}

}  // namespace

void export_weights(const Model& model, SynapseType type, WeightFormat format, const Path& output,
                    const std::function<void(const WeightRow&)>& produce) {
  const bool has_ports = std::ranges::any_of(
      model.projections, [&](const Projection& each) { return each.type == type && each.receptor != 0; });
  Columns columns = {{"source", "target"}, {"weight", "delay"}};
  if (has_ports) columns.ids.emplace_back("receptor_type");
  OutputStream out(output);
  produce((format == WeightFormat::csv ? csv_rows : binary_rows)(out, columns, has_ports,
                                                                 TimeScale(model.step_ms), NeuronIds(model)));
  out.finish();
}

}  // namespace spikemux::sim
