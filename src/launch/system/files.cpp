#include "launch/system/files.hpp"

#include <dirent.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "launch/system/secret.hpp"

namespace spikemux::launch {

std::string kernel_text(const Path& file) try {
  return read_file(file).value_or("");
} catch (const ReadFailure&) {
  return {};
}

bool is_known_to_hold(const Path& file, std::string_view text) try {
  return read_file(file, text.size() + 1) == text;
} catch (const ReadFailure&) {
  return false;
}

Path draft_name(const Path& file) { return fmt::format("{}.{:x}.tmp", file.string(), random_id()); }

void replace_file(const Path& file, std::string_view text, Disk& disk) {
  replace_file(
      file, [text](const Path&) { return std::string(text); }, disk);
}

void replace_file(const Path& file, const std::function<std::string(const Path&)>& text_for, Disk& disk) {
  const Path draft = draft_name(file);
  try {
    const auto opened = disk.create(draft);
    opened->write(0, text_bytes(text_for(draft)));
    opened->sync();
    disk.rename(draft, file);
  } catch (const DiskError&) {
    disk.remove(draft);
    throw;
  }
  disk.sync_folder(file.parent_path());
}

void sync_file(const Path& file) {
  const auto opened = make_system_disk()->open(file);
  if (!opened) throw DiskError("cannot sync " + file.string() + ": it has been removed");
  opened->sync();
}

// NFS asks the server whenever a folder is opened, and drops the names that it knows if the folder has
// changed.
void forget_missing_names(const Path& folder) {
  if (DIR* opened = opendir(folder.empty() ? "." : folder.c_str())) closedir(opened);
}

Path plain_absolute(const Path& folder) { return (absolute(folder) / "").lexically_normal().parent_path(); }

std::string shell_word(const Path& path) {
  // A program would take the name for an option.
  std::string text = path.native().starts_with('-') ? "./" + path.native() : path.native();
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("/._-+=:,@").find(letter) != std::string_view::npos;
  };
  if (std::all_of(text.begin(), text.end(), is_plain)) return text;
  std::string quoted = "'";
  for (const char letter : text) quoted += letter == '\'' ? std::string("'\\''") : std::string(1, letter);
  return quoted + "'";
}

}  // namespace spikemux::launch
