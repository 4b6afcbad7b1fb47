#include "simulator/output/optional/sonata.hpp"

#include <fmt/format.h>
#include <hdf5.h>

#include <utility>

namespace spikemux::sim {
namespace {

constexpr std::uint32_t sonata_magic = 0x0a7a;
constexpr std::uint32_t sonata_version[] = {0, 1};
constexpr std::size_t most_buffered_spikes = 1 << 19;

template <class Result>
Result checked(Result result) {
  if (result >= 0) return result;
  std::string cause;
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) -> herr_t {
    if (depth == 0 && error->desc != nullptr) *static_cast<std::string*>(text) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &cause);
  // The system's reason, if there is one, stands in quotes among buffer addresses and offsets.
  constexpr std::string_view marker = "error message = '";
  if (const std::size_t at = cause.find(marker); at != std::string::npos) {
    cause.erase(0, at + marker.size());
    cause.resize(std::min(cause.size(), cause.find('\'')));
  }
  throw Error("cannot write the SONATA file: " + cause);
}

/// Any HDF5 object.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(checked(id)) {}
  Handle(Handle&& other) noexcept : id_(other.release()) {}
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }

  operator hid_t() const { return id_; }
  hid_t release() { return std::exchange(id_, H5I_INVALID_HID); }

 private:
  hid_t id_;
};

Handle vector_space(hsize_t size) { return Handle(H5Screate_simple(1, &size, nullptr)); }

void set_attribute(hid_t object, const char* name, hid_t type, const void* value,
                   const Handle& space = Handle(H5Screate(H5S_SCALAR))) {
  const Handle attribute(H5Acreate2(object, name, type, space, H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute, type, value));
}

void set_text_attribute(hid_t object, const char* name, const char* text) {
  const Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type, H5T_VARIABLE));
  checked(H5Tset_cset(type, H5T_CSET_UTF8));
  set_attribute(object, name, type, &text);
}

void set_sorted_by_time(hid_t group) {
  const Handle type(H5Tenum_create(H5T_STD_U8LE));
  constexpr const char* orders[] = {"none", "by_id", "by_time"};
  for (std::uint8_t value = 0; value < 3; ++value) checked(H5Tenum_insert(type, orders[value], &value));
  const std::uint8_t by_time = 2;
  set_attribute(group, "sorting", type, &by_time);
}

/// HDF5 reads a slash as a path and "." as the parent itself. They are escaped as in a URL, and so is a
/// percent sign that would look like such an escape.
std::string group_name(std::string_view population) {
  if (population == ".") return "%2E";
  const auto is_hex = [&](std::size_t at) {
    return at < population.size() && std::isxdigit(static_cast<unsigned char>(population[at])) != 0;
  };
  std::string name;
  for (std::size_t at = 0; at < population.size(); ++at) {
    const char letter = population[at];
    const bool escape = letter == '/' || (letter == '%' && is_hex(at + 1) && is_hex(at + 2));
    name += escape ? fmt::format("%{:02X}", static_cast<int>(letter)) : std::string(1, letter);
  }
  return name;
}

Handle create_group(hid_t parent, const std::string& name) {
  const Handle link(H5Pcreate(H5P_LINK_CREATE));
  checked(H5Pset_char_encoding(link, H5T_CSET_UTF8));
  return Handle(H5Gcreate2(parent, name.c_str(), link, H5P_DEFAULT, H5P_DEFAULT));
}

Handle create_dataset(hid_t group, const char* name, hid_t type, hsize_t size) {
  return Handle(H5Dcreate2(group, name, type, vector_space(size), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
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
  H5dont_atexit();  // After a full disk, the library's clean-up would crash on the file that it cannot close.
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  // Without the sieve buffer every write is made at once, so its failure is not lost in a destructor.
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_sieve_buf_size(access, 0));
#if H5_VERSION_GE(1, 12, 1) || (H5_VERSION_GE(1, 10, 7) && H5_VERS_MINOR == 10)
  // Many cluster file systems refuse its lock, and nobody opens a draft.
  checked(H5Pset_file_locking(access, false, true));
#endif
  Handle root(H5Fcreate(file.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access));
  set_attribute(root, "magic", H5T_STD_U32LE, &sonata_magic);
  set_attribute(root, "version", H5T_STD_U32LE, sonata_version, vector_space(2));
  write_populations(selection, root);
  checked(H5Fclose(root.release()));
}

}  // namespace spikemux::sim
