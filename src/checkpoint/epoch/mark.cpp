#include "checkpoint/epoch/mark.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "checkpoint/earlier_formats.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/files/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

Bytes describe(const Mark& mark, const MarkContent& content) {
  Bytes fixed;
  ByteWriter output(fixed);
  output.array(mark.name());
  output.put(content.run.digest);
  output.put(content.label);
  output.put(content.disks);
  output.array(content.attendance);
  output.varint(0);  // pairs of neighbours
  output.varint(content.lists.size());
  for (const SegmentList& list : content.lists) list.write(output);
  if (content.awaits_record) output.varint(1);
  Bytes description = encode_description(fixed, content.run, {}, content.whereabouts);
  if (content.record) add_field(description, *content.record);
  return description;
}

/// `input` has passed the name.
MarkContent read_content(ByteReader& input, const Mark& mark, const Description& description) {
  StoredRun run = description.run;
  run.digest = input.get<Digest>();
  MarkContent content{std::move(run), input.get<Digest>(), input.get<Machine>(), input.array<std::byte>(),
                      description.whereabouts};
  for (std::size_t left = input.count(); left > 0; --left)
    earlier::read_neighbours(input, content.whereabouts);
  for (std::size_t left = input.count(); left > 0; --left)
    content.lists.push_back(SegmentList::read(input, mark.epoch));
  content.record = description.record;
  if (content.lists.empty()) content.lists.emplace_back(mark.epoch);
  content.awaits_record = !input.empty() && input.varint() != 0;  // Earlier releases wrote more.
  return content;
}

/// Another machine may just be removing the file.
MarkFile read_mark(Disk& disk, const Path& run_folder, const Mark& named,
                   const std::vector<std::string>& names) {
  const Path path = record_in(run_folder) / named.name();
  std::string failure;
  try {
    const SealedFile file(disk, path, FileKind::mark);
    const Description description = file.read_description();
    ByteReader input(description.fixed);
    if (const auto mark = Mark::parse(input.text())) {
      return {path, *mark, file.version(),
              description.run.is_named ? read_content(input, *mark, description)
                                       : earlier::read_mark(file, input, *mark, parse_all<SegmentId>(names))};
    }
  } catch (const Damage& damage) {
    if (damage.is_unread) failure = damage.what();
  } catch (const FormatError&) {
  } catch (const DiskError& error) {
    failure = error.what();
  }
  return {path, named, 0, earlier::content_of_bare_mark(named, parse_all<SegmentId>(names)), failure};
}

std::vector<MarkFile> read_marks(Disk& disk, const Path& run_folder, const std::vector<std::string>& names) {
  std::vector<MarkFile> files;
  for (const Mark& named : parse_all<Mark>(names)) files.push_back(read_mark(disk, run_folder, named, names));
  return files;
}

bool is_credible(Disk& disk, const Path& run_folder, const std::vector<std::string>& names,
                 const MarkFile& file) {
  return file.format != 0 || file.mark.reached() <= last_step_with_a_file(disk, run_folder, names);
}

/// Whether the checkpoint and the last segment that the mark stands for are there. They are not if a recovery
/// has gone back behind it.
bool has_its_files(Disk& disk, const Path& run_folder, const std::vector<std::string>& names,
                   const Mark& mark) {
  const auto is_its_segment = [&](const SegmentId& id) {
    return id.range.last == mark.held && id.epoch <= mark.epoch;
  };
  const auto is_its_checkpoint = [&](const CheckpointId& id) {
    return id.step == mark.saved && id.epoch <= mark.epoch;
  };
  return (mark.held == 0 || std::ranges::any_of(parse_all<SegmentId>(names), is_its_segment)) &&
         (mark.saved == 0 ||
          std::ranges::any_of(parse_all<CheckpointId>(disk.list(checkpoints_in(run_folder))),
                              is_its_checkpoint));
}

MarkFile furthest_beside(Disk& disk, const Path& run_folder, const std::vector<std::string>& names,
                         MarkFile newest) {
  const Epoch last_epoch = newest.mark.epoch;
  MarkFile furthest = std::move(newest);
  for (const Mark& named : parse_all<Mark>(names)) {
    if (named.epoch >= last_epoch || named.reached() <= furthest.mark.reached() ||
        named.saved < furthest.mark.saved)
      continue;
    MarkFile file = read_mark(disk, run_folder, named, names);
    if (file.format != 0 && file.mark == named &&
        (furthest.format == 0 || is_same_run(file.content.run, furthest.content.run)) &&
        has_its_files(disk, run_folder, names, named))
      furthest = std::move(file);
  }
  return furthest;
}

/// Empty if it cannot be read.
Bytes content_of(Disk& disk, const Path& path) try {
  constexpr std::uint64_t most_bytes = 16 << 20;  // a damaged file may have any size
  const auto file = disk.open(path);
  if (!file) return {};
  Bytes bytes(std::min(file->size(), most_bytes));
  bytes.resize(file->read(0, bytes));
  return bytes;
} catch (const DiskError&) {
  return {};
}

}  // namespace

std::vector<std::string> list_record(Disk& disk, const Path& run_folder) {
  // A run that replaces its mark also stores segments. So there is none if a few listings in a row agree.
  constexpr int agreeing_listings = 3;
  constexpr int most_listings = 100;
  std::vector<std::string> names = disk.list(record_in(run_folder));
  for (int listings = 1, agreeing = 1; agreeing < agreeing_listings && listings < most_listings; ++listings) {
    if (!parse_all<Mark>(names).empty()) break;
    const std::vector<std::string> before = std::exchange(names, disk.list(record_in(run_folder)));
    agreeing = names == before ? agreeing + 1 : 1;
  }
  return names;
}

Step last_step_with_a_file(Disk& disk, const Path& run_folder, const std::vector<std::string>& names) {
  Step last = 0;
  for (const SegmentId& id : parse_all<SegmentId>(names)) last = std::max(last, id.range.last);
  for (const auto& id : parse_all<CheckpointId>(disk.list(checkpoints_in(run_folder)))) {
    last = std::max(last, id.step);
  }
  return last;
}

std::optional<MarkFile> newest_mark_file(Disk& disk, const Path& run_folder,
                                         const std::vector<std::string>& names) {
  std::optional<MarkFile> newest;
  for (MarkFile& file : read_marks(disk, run_folder, names)) {
    if ((!newest || file.mark > newest->mark) && is_credible(disk, run_folder, names, file))
      newest = std::move(file);
  }
  return newest;
}

std::optional<MarkFile> furthest_mark_file(Disk& disk, const Path& run_folder,
                                           const std::vector<std::string>& names) {
  std::optional<MarkFile> newest = newest_mark_file(disk, run_folder, names);
  if (!newest) return {};
  return furthest_beside(disk, run_folder, names, std::move(*newest));
}

std::optional<Mark> newest_mark(Disk& disk, const Path& run_folder) {
  const std::optional<MarkFile> file = newest_mark_file(disk, run_folder, list_record(disk, run_folder));
  return file ? std::optional(file->mark) : std::nullopt;
}

void put_mark(Disk& disk, const Path& run_folder, const Mark& mark, const MarkContent& content,
              const std::optional<Mark>& only_earlier) {
  const Path folder = record_in(run_folder);
  const std::vector<std::string> before =
      only_earlier ? std::vector{only_earlier->name()} : disk.list(folder);
  NewFile file(disk, folder / mark.name());
  seal(file.file(), FileKind::mark, body_offset, describe(mark, content));
  file.publish();
  disk.sync_folder(folder);
  for (const MarkFile& old : read_marks(disk, run_folder, before)) {
    if (old.mark < mark) {
      discard(disk, old.path);
      // Readers go by the furthest mark, so no power loss may bring back one that a recovery went behind.
      if (old.mark.reached() > mark.reached()) disk.sync_folder(folder);
    }
  }
}

Bytes last_attendance_in(Disk& disk, const Path& run_folder) {
  std::multimap<Epoch, Bytes, std::greater<>> found;
  for (MarkFile& file : read_marks(disk, run_folder, disk.list(record_in(run_folder)))) {
    Bytes& attendance = file.content.attendance;
    if (!attendance.empty()) found.emplace(file.mark.epoch, std::move(attendance));
  }
  for (const FolderProbe& probe : parse_all<FolderProbe>(disk.list(checkpoints_in(run_folder)))) {
    if (!found.empty() && probe.epoch <= found.begin()->first) continue;
    Bytes attendance = content_of(disk, checkpoints_in(run_folder) / probe.name());
    if (!attendance.empty()) found.emplace(probe.epoch, std::move(attendance));
  }
  return found.empty() ? Bytes() : found.begin()->second;
}

void ensure_mark(Disk& disk, const Path& run_folder, const StoredRun& run) {
  const std::vector<std::string> names = list_record(disk, run_folder);
  if (newest_mark_file(disk, run_folder, names)) return;
  put_mark(disk, run_folder, last_step_with_a_file(disk, run_folder, names) > 0 ? mark_after_loss : Mark(),
           {run});
}

}  // namespace spikemux::checkpoint

namespace spikemux {

StoredSteps stored_steps(Disk& disk, const Path& folder) {
  using namespace checkpoint;
  const std::vector<std::string> names = list_record(disk, folder);
  const MarkFile newest = newest_mark_file(disk, folder, names).value_or(MarkFile());
  const MarkFile file = furthest_beside(disk, folder, names, newest);
  try {
    // A new mark shows before its writer has synced its name, and until then a power loss could take it back.
    if (parse_all<Mark>(names).size() > 1) disk.sync_folder(record_in(folder));
  } catch (const DiskError&) {  // for the run to report
  }
  return {file.mark.saved,
          file.mark.held,
          file.mark.ended,
          file.content.label,
          file.content.run.id,
          newest.mark.epoch,
          newest.format != 0 ? newest.content.disks : 0,
          file.mark.held > 0 || file.content.awaits_record,
          newest.content.run.witness};
}

Step last_saved_step(Disk& disk, const Path& folder) { return stored_steps(disk, folder).saved; }

std::uint32_t format_of_mark(Disk& disk, const Path& folder) {
  using namespace checkpoint;
  return newest_mark_file(disk, folder, list_record(disk, folder)).value_or(MarkFile()).format;
}

Epoch newest_epoch(Disk& disk, const Path& folder) {
  return checkpoint::newest_epochs_in(disk, folder).named;
}

}  // namespace spikemux
