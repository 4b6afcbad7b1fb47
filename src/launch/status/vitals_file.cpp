#include "launch/status/vitals_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <map>

#include "base/reading.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/system/open_files.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::launch {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr std::string_view prefix = "vitals-";
constexpr std::size_t frame_bytes = sizeof(Digest) + sizeof(std::uint32_t);

Path files_in(const Path& folder) { return folder / "status"; }

std::size_t body_bytes(std::size_t populations, std::size_t groups) {
  return 2 * sizeof(Step) + populations * sizeof(float) + groups * sizeof(sim::WeightSigns);
}

Bytes framed(ByteView body) {
  Bytes bytes;
  ByteWriter output(bytes);
  output.put(checksum(body));
  output.put(static_cast<std::uint32_t>(body.size()));
  output.raw(body);
  return bytes;
}

Bytes encode(std::uint64_t run, const sim::VitalsLegend& legend) {
  Bytes body;
  ByteWriter output(body);
  output.put(format_version);
  output.put(run);
  output.put(legend.step_ms);
  output.varint(legend.populations.size());
  for (const std::string& name : legend.populations) output.array(name);
  output.varint(legend.groups.size());
  for (const auto& group : legend.groups) {
    for (const std::string* text : {&group.synapse_type, &group.source, &group.target}) output.array(*text);
    output.array(group.projections);
  }
  return framed(body);
}

/// One file, whose readings all have one size.
class Readings {
 public:
  /// Empty for another run's file, and for one without an intact legend.
  static std::optional<Readings> open(const Path& path, std::uint64_t run) try {
    std::optional<FileReader> file = FileReader::open(path);
    if (!file) return {};
    Readings readings(std::move(*file));
    const Bytes head = readings.body_at(0);
    ByteReader input(head);
    if (input.get<std::uint32_t>() != format_version || input.get<std::uint64_t>() != run) return {};
    sim::VitalsLegend& legend = readings.legend;
    legend.step_ms = input.get<double>();
    for (auto left = input.varint(); left > 0; --left) legend.populations.emplace_back(input.text());
    for (auto left = input.varint(); left > 0; --left) {
      auto& group = legend.groups.emplace_back();
      for (std::string* text : {&group.synapse_type, &group.source, &group.target}) *text = input.text();
      group.projections = input.array<std::uint32_t>();
    }
    readings.first_ = frame_bytes + head.size();
    readings.stride_ = frame_bytes + body_bytes(legend.populations.size(), legend.groups.size());
    return readings;
  } catch (const FormatError&) {
    return {};
  }

  std::uint64_t count() const { return (file_.size() - first_) / stride_; }

  /// Empty if it is damaged, or still being written.
  std::optional<sim::Vitals> at(std::uint64_t nth) try {
    const Bytes body = body_at(first_ + nth * stride_);
    ByteReader input(body);
    sim::Vitals vitals{input.get<Step>(), input.get<Step>(), std::vector<float>(legend.populations.size()),
                       std::vector<sim::WeightSigns>(legend.groups.size())};
    for (float& rate_hz : vitals.rates_hz) rate_hz = input.get<float>();
    for (sim::WeightSigns& signs : vitals.weights)
      signs = {input.get<float>(), input.get<float>(), input.get<float>()};
    return vitals;
  } catch (const FormatError&) {
    return {};
  }

  sim::VitalsLegend legend;

 private:
  explicit Readings(FileReader file) : file_(std::move(file)) {}

  /// Empty unless it is intact.
  Bytes body_at(std::uint64_t offset) {
    Bytes frame(frame_bytes);
    if (offset + frame_bytes > file_.size() || file_.read_at(offset, frame) < frame_bytes) return {};
    ByteReader input(frame);
    const auto expected = input.get<Digest>();
    Bytes body(std::min<std::uint64_t>(input.get<std::uint32_t>(), file_.size() - offset - frame_bytes));
    body.resize(file_.read_at(offset + frame_bytes, body));
    return checksum(body) == expected ? body : Bytes();
  }

  FileReader file_;
  std::uint64_t first_ = 0;
  std::uint64_t stride_ = 1;
};

/// From the newest backwards, so each file gives only what came before the later ones began.
sim::VitalsCourse read_back(const Path& folder, std::uint64_t run, std::size_t most) {
  std::map<Epoch, Path, std::greater<>> paths;
  for (const std::string& name : names_in(files_in(folder))) {
    if (!is_numbered(name, prefix)) continue;
    Epoch epoch = 0;
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), epoch);
    paths[epoch] = files_in(folder) / name;
  }
  sim::VitalsCourse course;
  std::vector<sim::Vitals>& found = course.readings;
  for (auto path = paths.begin(); path != paths.end() && found.size() < most; ++path) {
    std::optional<Readings> file = Readings::open(path->second, run);
    if (!file) continue;
    if (found.empty()) course.legend = file->legend;
    if (file->legend.populations.size() != course.legend.populations.size() ||
        file->legend.groups.size() != course.legend.groups.size())
      continue;
    for (std::uint64_t nth = file->count(); nth > 0 && found.size() < most; --nth) {
      std::optional<sim::Vitals> vitals = file->at(nth - 1);
      if (vitals && (found.empty() || vitals->step < found.back().step)) found.push_back(std::move(*vitals));
    }
  }
  std::ranges::reverse(found);
  return course;
}

}  // namespace

VitalsFile::VitalsFile(const Path& folder, std::uint64_t run, Epoch epoch, const sim::VitalsLegend& legend)
    : writer_([&] {
        // A copy of the folder by hard links may share the name.
        const Path path = files_in(folder) / fmt::format("{}{}", prefix, epoch);
        make_system_disk()->remove(path);
        return open_or_create(path);
      }()) {
  writer_.append(encode(run, legend));
}

void VitalsFile::add(const sim::Vitals& vitals) {
  Bytes body;
  ByteWriter output(body);
  output.put(vitals.after);
  output.put(vitals.step);
  for (const float rate_hz : vitals.rates_hz) output.put(rate_hz);
  for (const sim::WeightSigns& signs : vitals.weights) {
    for (const float number : {signs.mean, signs.at_zero, signs.at_wmax}) output.put(number);
  }
  writer_.append(framed(body));
  writer_.let_go();  // A rank may exit at any moment.
}

void VitalsFile::flush() { writer_.wait(std::chrono::seconds(2)); }

sim::VitalsCourse read_vitals(const Path& folder, std::uint64_t run) {
  return read_back(folder, run, SIZE_MAX);
}
sim::VitalsCourse read_last_vitals(const Path& folder, std::uint64_t run) {
  return read_back(folder, run, 1);
}

double vitals_bytes(const sim::Model& model) {
  const std::size_t each =
      frame_bytes + body_bytes(model.populations.size(), sim::weight_groups(model).size());
  return static_cast<double>(each) * model.last_step * model.step_ms / sim::vitals_period_ms;
}

}  // namespace spikemux::launch
