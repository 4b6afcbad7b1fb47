#include "launch/serving/log_summaries.hpp"

#include <algorithm>

namespace spikemux::launch {
namespace {

/// To write a summary takes about as long as to apply as many bytes of edits.
constexpr std::uint64_t growth_for_each_byte = 4;

constexpr std::string_view release = SPIKEMUX_VERSION;

enum Part : std::uint8_t { head, content };

Bytes head_of(const LogShortcut& shortcut) {
  Bytes head;
  ByteWriter out(head);
  out.array(release);  // Another release may read the same edits in another way.
  shortcut.place.put(out);
  out.put(shortcut.changes);
  shortcut.after.put(out);
  out.put(shortcut.step);
  return head;
}

/// Empty if the file lacks it.
Bytes read_part(const Path& file, Part part) try {
  sim::LogReader reader(file);
  if (part == content) reader.next();
  return reader.next().value_or(sim::LogEntry()).body;
} catch (const ReadFailure&) {
  return {};
}

}  // namespace

LogSummaries::Shortcuts LogSummaries::stored(const ChangeFile& log) const {
  Shortcuts shortcuts;
  for (std::size_t nth = 0; nth < shortcuts.size(); ++nth) {
    const Bytes bytes = read_part(folder_ / log_summary_names.at(nth), head);
    ByteReader in(bytes);
    if (bytes.empty() || in.text() != release) continue;
    const LogShortcut found{sim::LogPlace::get(in), in.get<Digest>(), sim::LogPlace::get(in), in.get<Step>()};
    if (log.has(found.after)) shortcuts.at(nth) = found;
  }
  return shortcuts;
}

std::optional<LogShortcut> LogSummaries::find(const ChangeFile& log, Step step) const {
  std::optional<LogShortcut> best;
  if (log.end().bytes < long_log_bytes) return best;
  for (const std::optional<LogShortcut>& each : stored(log)) {
    if (each && each->step <= step && (!best || best->step < each->step)) best = each;
  }
  return best;
}

Bytes LogSummaries::read(const LogShortcut& shortcut) const {
  for (const char* name : log_summary_names) {
    if (read_part(folder_ / name, head) == head_of(shortcut)) return read_part(folder_ / name, content);
  }
  return {};
}

void LogSummaries::remove(const LogShortcut& shortcut) {
  for (const char* name : log_summary_names) {
    if (read_part(folder_ / name, head) == head_of(shortcut)) disk_.remove(folder_ / name);
  }
}

void LogSummaries::add_if_due(const ChangeFile& log, const LogShortcut& shortcut,
                              const std::function<Bytes()>& content) {
  if (shortcut.place.bytes < long_log_bytes) return;
  const Shortcuts shortcuts = stored(log);
  const auto bytes_before = [](const std::optional<LogShortcut>& each) {
    return each ? each->place.bytes : 0;
  };
  const auto [oldest, newest] = std::ranges::minmax_element(shortcuts, {}, bytes_before);
  const auto file_of = [&](auto at) { return folder_ / log_summary_names.at(at - shortcuts.begin()); };
  try {
    const std::uint64_t size = *newest ? size_of_file(file_of(newest)).value_or(0) : 0;
    if (shortcut.place.bytes < bytes_before(*newest) + std::max(long_log_bytes, growth_for_each_byte * size))
      return;
    disk_.remove(file_of(oldest));
    const std::unique_ptr<File> file = disk_.create(file_of(oldest));
    sim::LogPlace place;
    file->write(0, place.begin(shortcut.place.model));
    for (Bytes body : {head_of(shortcut), content()}) {
      const std::uint64_t at = place.bytes;
      file->write(at, place.add({sim::EntryKind::edit, std::move(body)}));
    }
  } catch (const DiskError&) {  // The run can do without it, but perhaps not without its room.
    disk_.remove(file_of(oldest));
  }
}

}  // namespace spikemux::launch
