#include "launch/folder/files/parting_edit.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <algorithm>
#include <array>

#include "launch/folder/files/model_copy.hpp"
#include "launch/status/console.hpp"
#include "launch/system/files.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::launch {
namespace {

constexpr std::string_view prefix = "unsent-changes-";

Path file_of(const Path& folder, Step step) { return folder / fmt::format("{}{}", prefix, step); }

/// SHA-256, since Python has none of our other checksums. An empty file stays empty, and so needs no room.
std::string with_checksum(std::string_view edit) {
  if (edit.empty()) return {};
  std::array<unsigned char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const unsigned char*>(edit.data()), edit.size());
  return fmt::format("# sha256 {:02x}\n{}", fmt::join(hash, ""), edit);
}

/// Empty if any piece is damaged. Those that a script has added begin with "#+" in place of "#".
std::string without_checksums(std::string_view text) {
  if (!text.starts_with('#')) return std::string(text);
  std::string edit;
  for (std::size_t mark = 1; !text.empty(); mark = 2) {
    const std::string_view piece = text.substr(0, std::min(text.find("\n#+ "), text.size() - 1) + 1);
    const std::string_view own = piece.substr(piece.find('\n') + 1);
    if (own.empty() || with_checksum(own).substr(1) != piece.substr(mark)) return {};
    edit += own;
    text.remove_prefix(piece.size());
  }
  return edit;
}

std::string describe_lack(const Path& folder) {
  return folder.string() + " lacks changes that its script made after the last Simulate";
}

}  // namespace

std::optional<Bytes> read_parting_edit(const Path& folder, Step step) {
  const std::optional<std::string> text = read_file(file_of(folder, step));
  if (!text) return {};
  const std::string edit = without_checksums(*text);
  const ByteView bytes = text_bytes(edit);
  return Bytes(bytes.begin(), bytes.end());
}

void add_parting_edit(Disk& disk, const Path& folder, Step step, ByteView edit) {
  forget_missing_names(folder);
  if (const Path file = file_of(folder, step); !is_there(file))
    replace_file(file, with_checksum({reinterpret_cast<const char*>(edit.data()), edit.size()}), disk);
}

void remove_parting_edit(Disk& disk, const Path& folder, Step step) {
  if (const Path file = file_of(folder, step); is_there(file)) disk.remove(file);
}

std::optional<Bytes> unlogged_parting_edit(const Path& folder, sim::KnownLog log, Step last_step) {
  std::optional<Bytes> edit = read_parting_edit(folder, last_step);
  if (!edit) return {};
  bool is_logged = false;
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    if (!log.place().goal.is_release()) is_logged = entry->body == edit;
  }
  if (is_logged) return {};
  return edit;
}

void require_parting_edit(const Path& folder, sim::KnownLog log, Step last_step) {
  if (!unlogged_parting_edit(folder, std::move(log), last_step)) return;
  throw InputError(fmt::format(
      "{}; run the script again to its end, or remove {} on each of the run's machines to go on without them",
      describe_lack(folder), file_of(folder, last_step).string()));
}

void require_parting_edit(const Path& folder, Step step) {
  if (const sim::FoundLog log(model_folder(folder)); step >= log.end.last_step)
    require_parting_edit(folder, {log.files, log.end}, log.end.last_step);
}

void mention_lost_parting_edit(const Path& folder) {
  const auto is_one = [](const std::string& name) { return name.starts_with(prefix); };
  // This spares most runs the reading of their log.
  if (!unless_denied([&] { return std::ranges::any_of(names_in(folder), is_one); })) return;
  const sim::FoundLog log(model_folder(folder));
  if (log.end.goal.is_release() && unlogged_parting_edit(folder, {log.files, log.end}, log.end.last_step))
    say(describe_lack(folder));
}

}  // namespace spikemux::launch
