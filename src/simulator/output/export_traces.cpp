#include <fmt/compile.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "simulator/output/destination.hpp"
#include "simulator/output/nest_header.hpp"
#include "simulator/output/optional/sonata.hpp"
#include "simulator/output/sample_table.hpp"
#include "simulator/output/source_order.hpp"

namespace spikemux::sim {
namespace {

std::string header_of(const SampleTable& table, TraceFormat format) {
  if (format == TraceFormat::csv)
    return fmt::format("{},time_ms,{}\n", table.has_synapses() ? "source,target" : "id",
                       fmt::join(table.names(), ","));
  if (table.has_synapses()) return fmt::format("{}\tweights\ttargets\n", nest_header);
  return fmt::format("{}\t{}\n", nest_header, fmt::join(table.names(), "\t"));
}

constexpr std::size_t longest_number = 32;

/// With the separator before it.
std::string time_field(TimeScale time, Step step, TraceFormat format) {
  const double ms = time.milliseconds(step);
  return format == TraceFormat::csv ? fmt::format(",{}", ms) : fmt::format("\t{:.3f}", ms);
}

void write_neurons(SampleTable& table, TimeScale time, TraceFormat format, OutputStream& out) {
  const char separator = format == TraceFormat::csv ? ',' : '\t';
  const std::size_t values = table.names().size();
  for (auto portion = table.next(); !portion.empty(); portion = table.next()) {
    const std::string when = time_field(time, portion.front().step, format);
    for (; !portion.empty(); portion = portion.subspan(values)) {
      char* at = out.room((2 + values) * longest_number);
      at = fmt::format_to(at, FMT_COMPILE("{}{}"), portion.front().source + 1, when);
      for (const Sample& sample : portion.first(values))
        at = fmt::format_to(at, FMT_COMPILE("{}{}"), separator, sample.value);
      *at++ = '\n';
      out.filled_to(at);
    }
  }
}

/// The record has a step's weights by target, and the text has them by source.
void write_synapses(SampleTable& table, TimeScale time, TraceFormat format, OutputStream& out) {
  SourceOrder order;
  for (auto portion = table.next(); !portion.empty();) {
    const Step step = portion.front().step;
    for (; !portion.empty() && portion.front().step == step; portion = table.next()) {
      const std::vector<SourceId> sources = table.sources_of(portion);
      for (std::size_t i = 0; i < portion.size(); ++i)
        order.add({sources[i], portion[i].source, portion[i].value});
    }
    const std::string when = time_field(time, step, format);
    order.drain([&](std::span<const SourceOrder::Weight> rows) {
      for (const auto& [source, target, weight] : rows) {
        char* at = out.room(4 * longest_number);
        out.filled_to(
            format == TraceFormat::csv
                ? fmt::format_to(at, FMT_COMPILE("{},{}{},{}\n"), source + 1, target + 1, when, weight)
                : fmt::format_to(at, FMT_COMPILE("{}{}\t{}\t{}\n"), source + 1, when, weight, target + 1));
      }
    });
  }
}

}  // namespace

Step export_traces(const Path& run, const std::string& recorder, TraceFormat format,
                   const SpikeFilter& filter, const FindSynapses& find_synapses, const Path& output) {
  const Selection selection(run, filter);
  SampleTable table(selection, recorder_named(selection.model(), recorder), find_synapses);
  if (format == TraceFormat::sonata) {
    export_sonata(output, [&](const auto& file) { write_sonata_report(selection, table, file); });
  } else {
    OutputStream out(output);
    out.write(header_of(table, format));
    (table.has_synapses() ? write_synapses : write_neurons)(table, selection.time(), format, out);
    out.finish();
  }
  return selection.last_step();
}

}  // namespace spikemux::sim
