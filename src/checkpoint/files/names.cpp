#include "checkpoint/files/names.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <tuple>

#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {
namespace {

/// The first runs of digits in a name. Whether the rest fits shows when the name is made from them again.
template <std::size_t count>
std::array<std::uint64_t, count> numbers_in(std::string_view name) {
  std::array<std::uint64_t, count> numbers{};
  for (std::uint64_t& number : numbers) {
    name.remove_prefix(std::ranges::find_if(name, [](char each) { return each >= '0' && each <= '9'; }) -
                       name.begin());
    name.remove_prefix(std::from_chars(name.data(), name.data() + name.size(), number).ptr - name.data());
  }
  return numbers;
}

std::uint32_t narrow(std::uint64_t number) { return static_cast<std::uint32_t>(number); }

template <class T>
std::optional<T> if_named(const T& value, std::string_view name, auto... kind) {
  return value.name(kind...) == name ? std::optional(value) : std::nullopt;
}

std::string_view suffix_of(Series series) { return series == Series::copy ? ".spikes.copy" : ".spikes"; }

template <class T>
void raise_to_newest(Epoch& epoch, const std::vector<std::string>& names, auto... kind) {
  for (const T& value : parse_all<T>(names, kind...)) epoch = std::max(epoch, value.epoch);
}

}  // namespace

std::string CheckpointId::name() const {
  return fmt::format("step{:010}-parts{}-epoch{}", step, parts, epoch);
}

std::optional<CheckpointId> CheckpointId::parse(std::string_view name) {
  const auto numbers = numbers_in<3>(name);
  if (numbers[0] == 0 || numbers[0] > max_step || numbers[1] == 0 || numbers[1] > max_processes) return {};
  return if_named(CheckpointId{narrow(numbers[0]), narrow(numbers[1]), numbers[2]}, name);
}

std::string PartName::name() const { return fmt::format("{}{}.state", copy ? "copy" : "part", part); }

std::optional<PartName> PartName::parse(std::string_view name) {
  return if_named(PartName{narrow(numbers_in<1>(name)[0]), name.starts_with("copy")}, name);
}

std::string ApartNote::name() const { return fmt::format("part{}-disks{}.apart", part, disks); }

std::optional<ApartNote> ApartNote::parse(std::string_view name) {
  const auto [part, disks] = numbers_in<2>(name);
  return if_named(ApartNote{narrow(part), narrow(disks)}, name);
}

std::optional<Epoch> writer_of_unfinished(std::string_view name, const CheckpointId& id) {
  if (!name.ends_with(unfinished_suffix)) return {};
  name.remove_suffix(unfinished_suffix.size());
  const auto [rank, epoch] = numbers_in<2>(name);
  const std::string part = PartName{narrow(rank), name.starts_with("copy")}.name();
  if (name == part + writer_tag(epoch)) return epoch;
  const bool is_scratch = std::ranges::any_of(
      std::array{"base", "brief", "room"},
      [&, number = rank](const char* purpose) { return name == fmt::format("{}{}", purpose, number); });
  return name == part || is_scratch ? std::optional(id.epoch) : std::nullopt;
}

std::string writer_tag(Epoch epoch) { return fmt::format(".epoch{}", epoch); }

std::string SegmentId::name(Series series) const {
  return fmt::format(FMT_COMPILE("steps{:010}-{:010}-epoch{}{}"), range.after + 1, range.last, epoch,
                     suffix_of(series));
}

std::optional<SegmentId> SegmentId::parse(std::string_view name, Series series) {
  if (!name.ends_with(suffix_of(series))) return {};
  const auto numbers = numbers_in<3>(name);
  if (numbers[0] == 0 || numbers[0] > numbers[1] || numbers[1] > max_step) return {};
  return if_named(SegmentId{{narrow(numbers[0] - 1), narrow(numbers[1])}, numbers[2]}, name, series);
}

std::string Mark::name() const {
  return fmt::format("saved{}-held{}-recoveries{}-epoch{}.{}", saved, held, recoveries, epoch,
                     ended ? "ended" : "running");
}

std::optional<Mark> Mark::parse(std::string_view name) {
  if (!name.starts_with("saved")) return {};
  const auto numbers = numbers_in<4>(name);
  return if_named(
      Mark{numbers[3], narrow(numbers[0]), narrow(numbers[1]), name.ends_with(".ended"), numbers[2]}, name);
}

std::string SummaryId::name() const {
  return fmt::format("step{:010}-epoch{}.summary{}", step, epoch, copy ? ".copy" : "");
}

std::optional<SummaryId> SummaryId::parse(std::string_view name) {
  const auto numbers = numbers_in<2>(name);
  return if_named(SummaryId{narrow(numbers[0]), numbers[1], name.ends_with(".copy")}, name);
}

std::string LossNote::name() const { return fmt::format("step{:010}-epoch{}.lost", step, epoch); }

std::optional<LossNote> LossNote::parse(std::string_view name) {
  const auto numbers = numbers_in<2>(name);
  return if_named(LossNote{narrow(numbers[0]), numbers[1]}, name);
}

std::string FolderProbe::name() const { return fmt::format("machine{}-epoch{}.probe", machine, epoch); }

std::optional<FolderProbe> FolderProbe::parse(std::string_view name) {
  if (!name.ends_with(".probe")) return {};  // spares the work for each of a record's names
  const auto numbers = numbers_in<2>(name);
  return if_named(FolderProbe{numbers[1], narrow(numbers[0])}, name);
}

void sort_newest_first(std::vector<CheckpointId>& ids) {
  std::sort(ids.begin(), ids.end(), [](const CheckpointId& a, const CheckpointId& b) {
    return std::tie(a.step, a.epoch, a.parts) > std::tie(b.step, b.epoch, b.parts);
  });
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

StoredEpochs newest_epochs_in(Disk& disk, const Path& run_folder) {
  for (const Path& folder : {checkpoints_in(run_folder), record_in(run_folder)}) {
    if (disk.is_folder(folder)) disk.sync_folder(folder);
  }
  StoredEpochs epochs;
  const std::vector<std::string> checkpoints = disk.list(checkpoints_in(run_folder));
  raise_to_newest<FolderProbe>(epochs.named, checkpoints);
  raise_to_newest<CheckpointId>(epochs.begun, checkpoints);
  const std::vector<std::string> record = disk.list(record_in(run_folder));
  for (const Series series : both_series) raise_to_newest<SegmentId>(epochs.begun, record, series);
  raise_to_newest<Mark>(epochs.begun, record);
  epochs.named = std::max(epochs.named, epochs.begun);
  return epochs;
}

}  // namespace spikemux::checkpoint
