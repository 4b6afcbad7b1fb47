#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <numeric>

#include "simulator/output/optional/hdf5.hpp"
#include "simulator/output/optional/sonata.hpp"
#include "simulator/output/report_times.hpp"

namespace spikemux::sim {
namespace {

using namespace hdf5;

template <class T>
Handle write_vector(hid_t group, const char* name, hid_t type, const std::vector<T>& values) {
  Handle dataset = create_dataset(group, name, type, values.size());
  if (!values.empty()) checked(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values.data()));
  return dataset;
}

/// Fills a vector or a matrix from its first cell on, row by row.
template <class T>
class CellWriter {
 public:
  CellWriter(hid_t dataset, hid_t type, hsize_t columns)
      : dataset_(dataset), type_(type), space_(H5Dget_space(dataset)), columns_(columns) {}

  hsize_t size() const { return row_ * columns_ + column_ + cells_.size(); }

  void add(T cell) {
    constexpr std::size_t most_cells = 1 << 20;
    cells_.push_back(cell);
    if (cells_.size() == most_cells || column_ + cells_.size() == columns_) flush();
  }

 private:
  void flush() {
    const std::array<hsize_t, 2> start = {row_, column_}, count = {1, cells_.size()};
    const int unused = 2 - checked(H5Sget_simple_extent_ndims(space_));
    checked(
        H5Sselect_hyperslab(space_, H5S_SELECT_SET, &start.at(unused), nullptr, &count.at(unused), nullptr));
    checked(H5Dwrite(dataset_, type_, vector_space(cells_.size()), space_, H5P_DEFAULT, cells_.data()));
    column_ = (column_ + cells_.size()) % columns_;
    if (column_ == 0) ++row_;
    cells_.clear();
  }

  hid_t dataset_;
  hid_t type_;
  Handle space_;
  hsize_t columns_;
  hsize_t row_ = 0;
  hsize_t column_ = 0;
  std::vector<T> cells_;
};

/// A report has one grid of times and one set of neurons. This recorder's hold all selected samples. They are
/// taken from the samples, since a branch or a script may have changed the recorder on the way.
Recorder covering_all_samples(const Selection& selection, const Recorder& own) {
  const NeuronRange population = selection.model().populations[own.population].neurons;
  Recorder all = own;
  std::vector<bool> was_sampled(population.size);
  Step last_elsewhere = 0;
  SampleTable table(selection, own);
  for (auto portion = table.next(); !portion.empty(); portion = table.next()) {
    const Step step = portion.front().step;
    all.interval = std::gcd(all.interval, step);
    all.start = std::min(all.start, step - 1);
    all.stop = std::max(all.stop, step);
    for (const Sample& sample : portion) {
      if (population.contains(sample.source)) {
        was_sampled[sample.source - population.first] = true;
      } else {
        last_elsewhere = step;
      }
    }
  }
  if (last_elsewhere > 0) {
    const Step branched = selection.recording_in(last_elsewhere).until;
    throw InputError(
        fmt::format("a SONATA report has one population, and this recorder had another before the branch; "
                    "give --from {}, or another format",
                    selection.time().milliseconds((branched == max_step ? last_elsewhere : branched) + 1)));
  }
  std::vector<SourceId> listed;
  for (SourceId neuron = population.first; population.contains(neuron); ++neuron) {
    if (was_sampled[neuron - population.first] || own.neurons.contains(neuron)) listed.push_back(neuron);
  }
  all.neurons = {{listed.front(), listed.back() - listed.front() + 1}, std::move(listed)};
  return all;
}

/// A column of the data is an *element* of a node: one of its recorded values, or a synapse onto it.
struct Columns {
  Columns(SampleTable& table, const NeuronSet& all) : sampled(all) {
    const auto add = [&](SourceId neuron, std::size_t elements) {
      if (elements == 0) return;
      neurons.push_back(neuron);
      starts.push_back(starts.back() + elements);
    };
    if (table.has_synapses()) {
      table.for_each_target(sampled, [&](SourceId target, auto synapses) { add(target, synapses.size()); });
    } else {
      for (std::size_t nth = 0; nth < sampled.size(); ++nth) add(sampled[nth], table.names().size());
    }
  }

  std::uint64_t count() const { return starts.back(); }

  const NeuronSet& sampled;
  std::vector<SourceId> neurons;            ///< Those that have elements.
  std::vector<std::uint64_t> starts = {0};  ///< Each neuron's first column, and then the end.
};

void write_element_ids(hid_t mapping, SampleTable& table, const Columns& columns, const Model& model) {
  const Handle dataset = create_dataset(mapping, "element_ids", H5T_NATIVE_UINT32, columns.count());
  CellWriter<std::uint32_t> ids(dataset, H5T_NATIVE_UINT32, columns.count());
  if (table.has_synapses()) {
    table.for_each_target(columns.sampled,
                          [&](SourceId /*target*/, std::span<const SampledSynapse> synapses) {
                            for (const SampledSynapse& synapse : synapses)
                              ids.add(id_of(model, synapse.source) - 1);
                          });
  } else {
    while (ids.size() < columns.count()) ids.add(ids.size() % table.names().size());
  }
}

void write_mapping(hid_t report, SampleTable& table, const Columns& columns, const Model& model,
                   SourceId first_neuron, const std::array<double, 3>& times_ms) {
  const Handle mapping = create_group(report, "mapping");
  std::vector<std::uint64_t> node_ids(columns.neurons.begin(), columns.neurons.end());
  for (std::uint64_t& id : node_ids) id -= first_neuron;
  const std::uint8_t yes = 1;
  set_attribute(write_vector(mapping, "node_ids", H5T_NATIVE_UINT64, node_ids), "sorted", H5T_STD_U8LE, &yes);
  write_vector(mapping, "index_pointers", H5T_NATIVE_UINT64, columns.starts);
  write_element_ids(mapping, table, columns, model);
  const std::vector<double> times(times_ms.begin(), times_ms.end());
  set_text_attribute(write_vector(mapping, "time", H5T_NATIVE_DOUBLE, times), "units", "ms");
  // BMTK's name for libsonata's pointers, and its positions on a section. Unwritten, those are 0 and take no
  // room.
  checked(H5Lcreate_hard(mapping, "index_pointers", mapping, "index_pointer", H5P_DEFAULT, H5P_DEFAULT));
  create_dataset(mapping, "element_pos", H5T_IEEE_F32LE, columns.count());
}

/// NaN stands where the record lacks a sample. The frames are those of every `interval`-th step from `first`
/// on.
void write_frames(hid_t data, SampleTable& table, const Columns& columns, Step first, Step interval,
                  hsize_t frames) {
  CellWriter<float> cells(data, H5T_NATIVE_FLOAT, columns.count());
  const auto skip_to = [&](hsize_t cell) {
    while (cells.size() < cell) cells.add(std::numeric_limits<float>::quiet_NaN());
  };
  for (auto portion = table.next(); !portion.empty(); portion = table.next()) {
    const Step step = portion.front().step;
    const hsize_t frame = (step - first) / interval;
    if (step < first || (step - first) % interval != 0 || frame >= frames)
      refuse_samples_of(table.recorder());
    std::size_t node =
        std::ranges::lower_bound(columns.neurons, portion.front().source) - columns.neurons.begin();
    for (const Sample& sample : portion) {
      while (node < columns.neurons.size() && columns.neurons[node] < sample.source) ++node;
      if (node == columns.neurons.size() || columns.neurons[node] != sample.source ||
          sample.index >= columns.starts[node + 1] - columns.starts[node])
        refuse_samples_of(table.recorder());
      skip_to(frame * columns.count() + columns.starts[node] + sample.index);
      cells.add(static_cast<float>(sample.value));
    }
  }
  skip_to(frames * columns.count());
}

std::string units_of(const Recorder& recorder) {
  std::vector<std::string_view> units;
  if (const auto* meter = std::get_if<Multimeter>(&recorder.model)) {
    for (const Recordable* recordable : meter->recordables) units.push_back(recordable->unit);
  }
  return fmt::format("{}", fmt::join(units, ","));
}

}  // namespace

void write_sonata_report(const Selection& selection, SampleTable& table, const Path& file) {
  const Recorder recorder = covering_all_samples(selection, table.recorder());
  const Population& population = selection.model().populations[recorder.population];
  const Step last = std::min(selection.steps().last, recorder.stop);
  const std::uint64_t first = recorder.next_sample(selection.steps().first);
  const Columns columns(table, recorder.neurons);
  if (first > last || columns.count() == 0)
    throw InputError("there is no sample to export, and SONATA needs one");
  const std::array<hsize_t, 2> size = {(last - first) / recorder.interval + 1, columns.count()};

  Handle root = create_sonata_file(file);
  {
    const Handle report = create_group(create_group(root, "report"), group_name(population.name));
    set_text_attribute(report, "name", population.name.c_str());
    const double first_ms = selection.time().milliseconds(first);
    const double interval_ms = selection.time().milliseconds(recorder.interval);
    write_mapping(report, table, columns, selection.model(), population.neurons.first,
                  report_times(first_ms, interval_ms, size[0]));
    const Handle in_file(H5Screate_simple(2, size.data(), nullptr));
    const Handle data(
        H5Dcreate2(report, "data", H5T_IEEE_F32LE, in_file, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
    set_text_attribute(data, "variable", fmt::format("{}", fmt::join(table.names(), ",")).c_str());
    set_text_attribute(data, "units", units_of(recorder).c_str());
    write_frames(data, table, columns, first, recorder.interval, size[0]);
  }
  checked(H5Fclose(root.release()));
}

}  // namespace spikemux::sim
