#include <fmt/compile.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "simulator/output/destination.hpp"
#include "simulator/output/nest_header.hpp"
#include "simulator/output/optional/sonata.hpp"
#include "simulator/output/trace_table.hpp"

namespace spikemux::sim {
namespace {

std::string header_of(const TraceTable& table, TraceFormat format) {
  if (format == TraceFormat::csv)
    return fmt::format("{},time_ms,{}\n", table.has_synapses() ? "source,target" : "id",
                       fmt::join(table.names(), ","));
  if (table.has_synapses()) return fmt::format("{}\tweights\ttargets\n", nest_header);
  return fmt::format("{}\t{}\n", nest_header, fmt::join(table.names(), "\t"));
}

void write_text(TraceTable& table, TimeScale time, TraceFormat format, OutputStream& out) {
  constexpr std::size_t longest_number = 32;
  const bool is_csv = format == TraceFormat::csv;
  const char separator = is_csv ? ',' : '\t';
  const bool has_synapses = table.has_synapses();
  const std::size_t values = table.names().size();
  out.write(header_of(table, format));
  for (auto rows = table.next(); !rows.empty(); rows = table.next()) {
    const double time_ms = time.milliseconds(rows.front().values->step);
    const std::string when = is_csv ? fmt::format(",{}", time_ms) : fmt::format("\t{:.3f}", time_ms);
    if (has_synapses) std::ranges::stable_sort(rows, {}, &TraceTable::Row::source);
    for (const TraceTable::Row& row : rows) {
      char* at = out.room((3 + values) * longest_number);
      const auto add = [&](auto number) { at = fmt::format_to(at, FMT_COMPILE("{}{}"), separator, number); };
      at = fmt::format_to(at, FMT_COMPILE("{}"), (has_synapses ? row.source : row.neuron) + 1);
      if (has_synapses && is_csv) add(row.neuron + 1);
      at = std::ranges::copy(when, at).out;
      for (const Sample& sample : std::span(row.values, values)) add(sample.value);
      if (has_synapses && !is_csv) add(row.neuron + 1);
      *at++ = '\n';
      out.filled_to(at);
    }
  }
  out.finish();
}

}  // namespace

Step export_traces(const Path& run, const std::string& recorder, TraceFormat format,
                   const SpikeFilter& filter, const FindSynapses& find_synapses, const Path& output) {
  const Selection selection(run, filter);
  TraceTable table(selection, recorder_named(selection.model(), recorder), find_synapses);
  if (format == TraceFormat::sonata) {
    export_sonata(output, [&](const auto& file) { write_sonata_report(selection, table, file); });
  } else {
    OutputStream out(output);
    write_text(table, selection.time(), format, out);
  }
  return selection.last_step();
}

}  // namespace spikemux::sim
