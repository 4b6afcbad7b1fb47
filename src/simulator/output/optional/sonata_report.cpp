#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "simulator/output/optional/hdf5.hpp"
#include "simulator/output/optional/sonata.hpp"

namespace spikemux::sim {
namespace {

using namespace hdf5;
using Row = TraceTable::Row;

template <class T>
Handle write_vector(hid_t group, const char* name, hid_t type, const std::vector<T>& values) {
  Handle dataset = create_dataset(group, name, type, values.size());
  if (!values.empty()) checked(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()));
  return dataset;
}

/// A column of the data is an *element* of a node: one of its recorded values, or a synapse onto it.
void write_mapping(hid_t report, const TraceTable& table, std::span<const Row> rows, SourceId first_neuron,
                   const std::vector<double>& times_ms) {
  std::vector<std::uint64_t> node_ids, index_pointers;
  std::vector<std::uint32_t> element_ids;
  for (const Row& row : rows) {
    if (node_ids.empty() || node_ids.back() != row.neuron - first_neuron) {
      node_ids.push_back(row.neuron - first_neuron);
      index_pointers.push_back(element_ids.size());
    }
    for (std::uint32_t value = 0; value < table.names().size(); ++value)
      element_ids.push_back(table.has_synapses() ? row.source : value);
  }
  index_pointers.push_back(element_ids.size());
  const Handle mapping = create_group(report, "mapping");
  const std::uint8_t yes = 1;
  set_attribute(write_vector(mapping, "node_ids", H5T_NATIVE_UINT64, node_ids), "sorted", H5T_STD_U8LE, &yes);
  write_vector(mapping, "index_pointers", H5T_NATIVE_UINT64, index_pointers);
  write_vector(mapping, "element_ids", H5T_NATIVE_UINT32, element_ids);
  set_text_attribute(write_vector(mapping, "time", H5T_NATIVE_DOUBLE, times_ms), "units", "ms");
}

/// NaN stands where the rows lack one of the `columns`.
void fill_frame(std::span<const Row> columns, std::span<const Row> rows, std::size_t values,
                std::span<float> frame) {
  std::ranges::fill(frame, std::numeric_limits<float>::quiet_NaN());
  auto row = rows.begin();
  for (std::size_t column = 0; column < columns.size(); ++column) {
    while (row != rows.end() && row->neuron < columns[column].neuron) ++row;
    if (row == rows.end() || row->neuron != columns[column].neuron) continue;
    for (std::size_t value = 0; value < values; ++value)
      frame[column * values + value] = static_cast<float>(row->values[value].value);
    ++row;
  }
}

std::string units_of(const Recorder& recorder) {
  std::vector<std::string_view> units;
  if (const auto* meter = std::get_if<Multimeter>(&recorder.model)) {
    for (const Recordable* recordable : meter->recordables) units.push_back(recordable->unit);
  }
  return fmt::format("{}", fmt::join(units, ","));
}

}  // namespace

void write_sonata_report(const Selection& selection, TraceTable& table, const Path& file) {
  const Recorder& recorder = table.recorder();
  const Population& population = selection.model().populations[recorder.population];
  const Step last = std::min(selection.steps().last, recorder.stop);
  const std::uint64_t first = recorder.next_sample(selection.steps().first);
  const std::vector<Row> columns = table.usual_rows();
  if (first > last || columns.empty()) throw InputError("there is no sample to export, and SONATA needs one");
  std::vector<float> frame(columns.size() * table.names().size());
  const std::array<hsize_t, 2> size = {(last - first) / recorder.interval + 1, frame.size()};

  Handle root = create_sonata_file(file);
  {
    const Handle report = create_group(create_group(root, "report"), group_name(population.name));
    set_text_attribute(report, "name", population.name.c_str());
    const double first_ms = selection.time().milliseconds(first);
    const double interval_ms = selection.time().milliseconds(recorder.interval);
    write_mapping(report, table, columns, population.neurons.first,
                  {first_ms, first_ms + static_cast<double>(size[0]) * interval_ms, interval_ms});
    const Handle in_file(H5Screate_simple(2, size.data(), nullptr));
    const Handle data(
        H5Dcreate2(report, "data", H5T_IEEE_F32LE, in_file, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
    set_text_attribute(data, "variable", fmt::format("{}", fmt::join(table.names(), ",")).c_str());
    set_text_attribute(data, "units", units_of(recorder).c_str());

    const Handle in_memory = vector_space(frame.size());
    std::span<const Row> rows = table.next();
    for (hsize_t nth = 0; nth < size[0]; ++nth) {
      const std::uint64_t step = first + nth * recorder.interval;
      while (!rows.empty() && rows.front().values->step < step) rows = table.next();
      const bool has_step = !rows.empty() && rows.front().values->step == step;
      fill_frame(columns, has_step ? rows : rows.first(0), table.names().size(), frame);
      const std::array<hsize_t, 2> start = {nth, 0}, count = {1, frame.size()};
      checked(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, start.data(), nullptr, count.data(), nullptr));
      checked(H5Dwrite(data, H5T_NATIVE_FLOAT, in_memory, in_file, H5P_DEFAULT, frame.data()));
    }
  }
  checked(H5Fclose(root.release()));
}

}  // namespace spikemux::sim
