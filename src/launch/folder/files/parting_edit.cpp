#include "launch/folder/files/parting_edit.hpp"

#include <fmt/format.h>

#include "spikemux/errors.hpp"

namespace spikemux::launch {
namespace {

Path file_of(const Path& folder, Step step) { return folder / fmt::format("unsent-changes-{}", step); }

}  // namespace

std::optional<Bytes> unlogged_parting_edit(const Path& folder, sim::KnownLog log, Step last_step) {
  const std::optional<std::string> text = read_file(file_of(folder, last_step));
  if (!text) return {};
  const ByteView bytes = std::as_bytes(std::span(*text));
  Bytes edit(bytes.begin(), bytes.end());
  bool is_logged = false;
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    if (!log.place().goal.is_release()) is_logged = entry->body == edit;
  }
  if (is_logged) return {};
  return edit;
}

void require_parting_edit(const Path& folder, sim::KnownLog log, Step last_step) {
  if (!unlogged_parting_edit(folder, std::move(log), last_step)) return;
  throw InputError(
      fmt::format("{} lacks changes that its script made after the last Simulate; run the script again to "
                  "its end, or remove {} to go on without them",
                  folder.string(), file_of(folder, last_step).string()));
}

}  // namespace spikemux::launch
