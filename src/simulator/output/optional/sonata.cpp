#include "simulator/output/optional/sonata.hpp"

#include "simulator/output/optional/hdf5.hpp"

namespace spikemux::sim {
namespace {

using namespace hdf5;

constexpr std::size_t most_buffered_spikes = 1 << 19;

void set_sorted_by_time(hid_t group) {
  const Handle type(H5Tenum_create(H5T_STD_U8LE));
  constexpr const char* orders[] = {"none", "by_id", "by_time"};
  for (std::uint8_t value = 0; value < 3; ++value) checked(H5Tenum_insert(type, orders[value], &value));
  const std::uint8_t by_time = 2;
  set_attribute(group, "sorting", type, &by_time);
}

class PopulationWriter {
 public:
  PopulationWriter(hid_t spikes, const Population& population, std::uint64_t count)
      : first_neuron_(population.neurons.first),
        group_(create_group(spikes, group_name(population.name))),
        timestamps_(create_dataset(group_, "timestamps", H5T_IEEE_F64LE, count)),
        node_ids_(create_dataset(group_, "node_ids", H5T_STD_U64LE, count)) {
    set_sorted_by_time(group_);
    set_text_attribute(group_, "name", population.name.c_str());
    set_text_attribute(timestamps_, "units", "ms");
  }

  void add(SourceId neuron, double time_ms) {
    times_ms_.push_back(time_ms);
    ids_.push_back(neuron - first_neuron_);
  }

  void flush() {
    const hsize_t count = ids_.size();
    if (count == 0) return;
    const Handle in_memory = vector_space(count);
    const Handle in_file(H5Dget_space(node_ids_));
    checked(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, &written_, nullptr, &count, nullptr));
    checked(H5Dwrite(timestamps_, H5T_NATIVE_DOUBLE, in_memory, in_file, H5P_DEFAULT, times_ms_.data()));
    checked(H5Dwrite(node_ids_, H5T_NATIVE_UINT64, in_memory, in_file, H5P_DEFAULT, ids_.data()));
    written_ += count;
    // Their memory is given back, since populations that are busy in turn would each keep their peak.
    times_ms_ = std::vector<double>();
    ids_ = std::vector<std::uint64_t>();
  }

 private:
  SourceId first_neuron_;
  Handle group_;
  Handle timestamps_;
  Handle node_ids_;
  std::vector<double> times_ms_;
  std::vector<std::uint64_t> ids_;
  hsize_t written_ = 0;
};

/// A first pass, so that datasets have their final size and need no chunks.
std::vector<std::uint64_t> count_spikes(Selection& selection) {
  std::vector<std::uint64_t> counts(selection.populations().size());
  selection.for_each([&](Spike /*spike*/, std::size_t population) { ++counts[population]; });
  selection.rewind();
  return counts;
}

void write_populations(Selection& selection, hid_t file) {
  const std::vector<std::uint64_t> counts = count_spikes(selection);
  const Handle spikes = create_group(file, "spikes");
  std::vector<std::optional<PopulationWriter>> writers(counts.size());
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const Population& population = selection.populations()[index];
    if (population.recorded > 0) writers[index].emplace(spikes, population, counts[index]);
  }
  const auto flush = [&] {
    for (auto& writer : writers) {
      if (writer) writer->flush();
    }
  };
  const TimeScale time = selection.time();
  std::size_t added = 0;
  selection.for_each([&](Spike spike, std::size_t population) {
    writers[population]->add(spike.source, time.milliseconds(spike.step));
    if (++added % most_buffered_spikes == 0) flush();
  });
  flush();
}

}  // namespace

void write_sonata(Selection& selection, const Path& file) {
  Handle root = create_sonata_file(file);
  write_populations(selection, root);
  checked(H5Fclose(root.release()));
}

}  // namespace spikemux::sim
