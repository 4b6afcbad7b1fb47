#include <fmt/compile.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "simulator/output/binary_table.hpp"
#include "simulator/output/nest_header.hpp"
#include "simulator/output/neuron_ids.hpp"
#include "simulator/output/optional/sonata.hpp"
#include "simulator/output/sample_table.hpp"
#include "simulator/output/source_order.hpp"

namespace spikemux::sim {
namespace {

Columns columns_of(const SampleTable& table) {
  Columns columns = {{"id"}, {"time_ms"}};
  if (table.has_synapses() || table.has_events()) columns.ids = {"source", "target"};
  columns.reals.insert(columns.reals.end(), table.names().begin(), table.names().end());
  return columns;
}

class TextRows {
 public:
  TextRows(OutputStream& out, const SampleTable& table, TraceFormat format)
      : out_(out), is_csv_(format == TraceFormat::csv) {
    if (is_csv_) {
      out.write(columns_of(table).csv_header());
    } else if (table.has_synapses() || table.has_events()) {
      out.write(fmt::format("{}\tweights\ttargets\n", nest_header));
    } else {
      out.write(fmt::format("{}\t{}\n", nest_header, fmt::join(table.names(), "\t")));
    }
  }

  void set_time(double ms) { when_ = is_csv_ ? fmt::format(",{}", ms) : fmt::format("\t{:.3f}", ms); }

  void add(std::uint32_t id, std::span<const Sample> neuron) {
    char* at = out_.room((2 + neuron.size()) * longest_number);
    at = fmt::format_to(at, FMT_COMPILE("{}{}"), id, when_);
    for (const Sample& sample : neuron)
      at = fmt::format_to(at, FMT_COMPILE("{}{}"), is_csv_ ? ',' : '\t', sample.value);
    *at++ = '\n';
    out_.filled_to(at);
  }

  void add(std::uint32_t source, std::uint32_t target, double weight) {
    char* at = out_.room(4 * longest_number);
    out_.filled_to(is_csv_
                       ? fmt::format_to(at, FMT_COMPILE("{},{}{},{}\n"), source, target, when_, weight)
                       : fmt::format_to(at, FMT_COMPILE("{}{}\t{}\t{}\n"), source, when_, weight, target));
  }

 private:
  static constexpr std::size_t longest_number = 32;

  OutputStream& out_;
  bool is_csv_;
  std::string when_;  ///< With the separator before it.
};

class BinaryRows {
 public:
  BinaryRows(OutputStream& out, const SampleTable& table) : out_(out, columns_of(table)) {}

  void set_time(double ms) { ms_ = ms; }

  void add(std::uint32_t id, std::span<const Sample> neuron) {
    out_.id(id).real(ms_);
    for (const Sample& sample : neuron) out_.real(sample.value);
  }

  void add(std::uint32_t source, std::uint32_t target, double weight) {
    out_.id(source).id(target).real(ms_).real(weight);
  }

 private:
  BinaryTable out_;
  double ms_ = 0;
};

template <class Rows>
void write_neurons(SampleTable& table, TimeScale time, NeuronIds id, Rows& rows) {
  const std::size_t values = table.names().size();
  for (auto portion = table.next(); !portion.empty(); portion = table.next()) {
    rows.set_time(time.milliseconds(portion.front().step));
    for (; !portion.empty(); portion = portion.subspan(values))
      rows.add(id(portion.front().source), portion.first(values));
  }
}

/// The record has a step's weights by target, and the export has them by source.
template <class Rows>
void write_synapses(SampleTable& table, TimeScale time, NeuronIds id, Rows& rows) {
  SourceOrder order;
  for (auto portion = table.next(); !portion.empty();) {
    const Step step = portion.front().step;
    for (; !portion.empty() && portion.front().step == step; portion = table.next()) {
      if (table.has_events()) {
        for (; portion.size() >= 2; portion = portion.subspan(2))
          order.add({static_cast<SourceId>(portion[0].value), portion[0].source, portion[1].value});
        continue;
      }
      const std::vector<SourceId> sources = table.sources_of(portion);
      for (std::size_t i = 0; i < portion.size(); ++i)
        order.add({sources[i], portion[i].source, portion[i].value});
    }
    rows.set_time(time.milliseconds(step));
    order.drain([&](std::span<const SourceOrder::Weight> synapses) {
      for (const auto& [source, target, weight] : synapses) rows.add(id(source), id(target), weight);
    });
  }
}

template <class Rows>
void write_rows(SampleTable& table, const Selection& selection, Rows rows) {
  const NeuronIds id(selection.model());
  (table.has_synapses() || table.has_events() ? write_synapses<Rows>
                                              : write_neurons<Rows>)(table, selection.time(), id, rows);
}

}  // namespace

Step export_traces(const RunFolder& run, const std::string& recorder, TraceFormat format,
                   const SpikeFilter& filter, const Path& output) {
  const Selection selection(run, filter);
  SampleTable table(selection, recorder_named(selection.model(), recorder));
  if (format == TraceFormat::sonata) {
    if (table.has_events())
      throw InputError("a SONATA report needs samples at fixed times, which a weight_recorder lacks");
    export_sonata(output, [&](const auto& file) { write_sonata_report(selection, table, file); });
  } else {
    OutputStream out(output);
    format == TraceFormat::binary ? write_rows(table, selection, BinaryRows(out, table))
                                  : write_rows(table, selection, TextRows(out, table, format));
    out.finish();
  }
  return selection.last_step();
}

}  // namespace spikemux::sim
