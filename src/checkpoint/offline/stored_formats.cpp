// Which versions of the stored formats a run's files have, and so which releases have simulated its steps.
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/part.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

struct Stored {
  Step step = 0;
  FileKind kind{};
  Path path;  ///< For parts, their folder.
};

void add_files(Disk& disk, const Path& folder, std::map<Epoch, std::vector<Stored>>& by_epoch) {
  const std::vector<std::string> names = list_record(disk, folder);
  const std::optional<MarkFile> newest = newest_mark_file(disk, folder, names);
  for (const std::string& name : names) {
    const Path path = record_in(folder) / name;
    if (const auto id = SegmentId::parse(name))
      by_epoch[id->epoch].push_back({id->range.last, FileKind::segment, path});
    if (const auto id = SummaryId::parse(name))
      by_epoch[id->epoch].push_back({id->step, FileKind::summary, path});
    // The files of a mark's steps may be on other machines.
    if (const auto mark = Mark::parse(name); newest && mark == newest->mark)
      by_epoch[mark->epoch].push_back({mark->reached(), FileKind::mark, path});
  }
  for (const StateKind kind : all_state_kinds) {
    const Path states = states_in(folder, kind);
    for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk, states)))
      by_epoch[id.epoch].push_back({id.step, FileKind::part, states / id.name()});
  }
}

/// Empty if nothing of it can be loaded.
std::optional<std::uint32_t> format_of(Disk& disk, const Stored& stored) try {
  const auto version_of = [&](const Path& file) { return SealedFile(disk, file, stored.kind).version(); };
  return stored.kind == FileKind::part ? from_any_part(disk, stored.path, version_of)
                                       : version_of(stored.path);
} catch (const Damage&) {
  return {};
} catch (const InputError&) {  // for the recovery to refuse
  return format_version + 1;
}

}  // namespace
}  // namespace spikemux::checkpoint

namespace spikemux {

std::map<std::uint32_t, Step> last_steps_by_format(Disk& disk, const Path& run_folder) {
  using namespace checkpoint;
  std::map<std::uint32_t, Step> steps;
  const auto note = [&](std::uint32_t format, Step step) { steps[format] = std::max(steps[format], step); };
  std::map<Epoch, std::vector<Stored>> by_epoch;
  add_files(disk, run_folder, by_epoch);
  // One release has written all files of an epoch, so its last readable one speaks for them.
  for (auto& [epoch, files] : by_epoch) {
    std::ranges::sort(files, std::greater(), &Stored::step);
    for (const Stored& each : files) {
      const std::optional<std::uint32_t> format = format_of(disk, each);
      if (!format) continue;
      note(*format, each.step);
      break;
    }
  }
  return steps;
}

}  // namespace spikemux
