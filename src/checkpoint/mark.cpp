#include "checkpoint/mark.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "checkpoint/sealed_file.hpp"
#include "checkpoint/segment.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

struct MarkFile {
  Path path;
  Mark mark;
  bool is_intact = false;
  MarkContent content = {};
  std::uint32_t format = 0;
};

void write_content(const MarkContent& content, ByteWriter output) {
  output.array(content.attendance);
  output.put(content.label);
  for (const Bridge& bridge : content.bridges) {
    output.array(bridge.parts);
    for (const std::string& site : bridge.sites) output.array(site);
  }
}

MarkContent read_content(ByteReader& input) {
  MarkContent content{input.array<std::byte>()};
  if (!input.empty()) content.label = input.get<Digest>();
  while (!input.empty()) content.bridges.push_back({input.array<Rank>(), {input.text(), input.text()}});
  return content;
}

Bytes body_of(const RecordEpochs& epochs) {
  Bytes body;
  for (const auto& [last, epoch] : epochs.stretches()) {
    ByteWriter(body).put(last);
    ByteWriter(body).put(epoch);
  }
  if (!body.empty()) ByteWriter(body).put(checksum(body));
  return body;
}

RecordEpochs read_body(const SealedFile& file) {
  Bytes body;
  file.read(body_offset, file.body_end() - body_offset, body);
  if (body.empty()) return {};
  const ByteView entries = ByteView(body).first(body.size() - std::min(body.size(), sizeof(Digest)));
  if (ByteReader(ByteView(body).subspan(entries.size())).get<Digest>() != checksum(entries))
    throw Damage(file.path(), "its body is damaged");
  RecordEpochs epochs;
  Step after = 0;
  for (ByteReader input(entries); !input.empty();) {
    const auto last = input.get<Step>();
    epochs.set({std::exchange(after, last), last}, input.get<Epoch>());
  }
  return epochs;
}

/// Another machine may just be removing the file.
MarkFile read_mark(Disk& disk, const Path& path, const Mark& named) {
  try {
    const SealedFile file(disk, path, FileKind::mark);
    const Bytes description = file.read_description();
    ByteReader input(description);
    if (const auto mark = Mark::parse(input.text())) {
      MarkContent content = read_content(input);
      content.epochs = read_body(file);
      return {path, *mark, true, std::move(content), file.version()};
    }
  } catch (const FormatError&) {
  } catch (const DiskError&) {
  }
  return {path, named};
}

std::vector<MarkFile> read_marks(Disk& disk, const Path& run_folder, const std::vector<std::string>& names) {
  std::vector<MarkFile> files;
  for (const Mark& named : parse_all<Mark>(names)) {
    files.push_back(read_mark(disk, record_in(run_folder) / named.name(), named));
  }
  return files;
}

bool is_credible(Disk& disk, const Path& run_folder, const std::vector<std::string>& names,
                 const MarkFile& file) {
  return file.is_intact || file.mark.reached() <= last_step_with_a_file(disk, run_folder, names);
}

std::optional<MarkFile> newest_file(Disk& disk, const Path& run_folder,
                                    const std::vector<std::string>& names) {
  std::optional<MarkFile> newest;
  for (const MarkFile& file : read_marks(disk, run_folder, names)) {
    if ((!newest || file.mark > newest->mark) && is_credible(disk, run_folder, names, file)) newest = file;
  }
  return newest;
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

std::optional<Mark> newest_mark(Disk& disk, const Path& run_folder) {
  return newest_mark(disk, run_folder, list_record(disk, run_folder));
}

std::optional<Mark> newest_mark(Disk& disk, const Path& run_folder, const std::vector<std::string>& names) {
  const std::optional<MarkFile> file = newest_file(disk, run_folder, names);
  return file ? std::optional(file->mark) : std::nullopt;
}

RecordEpochs record_epochs(Disk& disk, const Path& run_folder, const std::vector<std::string>& names) {
  return newest_file(disk, run_folder, names).value_or(MarkFile()).content.epochs;
}

std::vector<Bridge> bridges_in(Disk& disk, const Path& run_folder, Epoch epoch) {
  const std::optional<MarkFile> file = newest_file(disk, run_folder, list_record(disk, run_folder));
  return file && file->mark.epoch == epoch ? file->content.bridges : std::vector<Bridge>();
}

void put_mark(Disk& disk, const Path& run_folder, const Mark& mark, const MarkContent& content) {
  const Path folder = record_in(run_folder);
  const std::vector<std::string> earlier = disk.list(folder);
  Bytes description;
  ByteWriter(description).array(mark.name());
  write_content(content, ByteWriter(description));
  NewFile file(disk, folder / mark.name());
  const Bytes body = body_of(content.epochs);
  if (!body.empty()) file.file().write(body_offset, body);
  seal(file.file(), FileKind::mark, body_offset + body.size(), description);
  file.publish();
  disk.sync_folder(folder);
  for (const MarkFile& old : read_marks(disk, run_folder, earlier)) {
    if (old.mark < mark) discard(disk, old.path);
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

void ensure_mark(Disk& disk, const Path& run_folder) {
  const std::vector<std::string> names = list_record(disk, run_folder);
  if (newest_mark(disk, run_folder, names)) return;
  put_mark(disk, run_folder, last_step_with_a_file(disk, run_folder, names) > 0 ? mark_after_loss : Mark());
}

}  // namespace spikemux::checkpoint

namespace spikemux {

StoredSteps stored_steps(Disk& disk, const Path& folder) {
  using namespace checkpoint;
  const std::vector<std::string> names = list_record(disk, folder);
  const MarkFile file = newest_file(disk, folder, names).value_or(MarkFile());
  try {
    // A new mark shows before its writer has synced its name, and until then a power loss could take it back.
    if (parse_all<Mark>(names).size() > 1) disk.sync_folder(record_in(folder));
  } catch (const DiskError&) {  // for the run to report
  }
  return {file.mark.saved, file.mark.held, file.mark.ended, file.content.label};
}

Step last_saved_step(Disk& disk, const Path& folder) { return stored_steps(disk, folder).saved; }

std::uint32_t format_of_mark(Disk& disk, const Path& folder) {
  using namespace checkpoint;
  return newest_file(disk, folder, list_record(disk, folder)).value_or(MarkFile()).format;
}

Epoch newest_epoch(Disk& disk, const Path& folder) {
  return checkpoint::newest_epochs_in(disk, folder).named;
}

}  // namespace spikemux
