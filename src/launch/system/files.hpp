// Small files, read whole and replaced whole.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/reading.hpp"

namespace spikemux::launch {

/// Of /proc or /sys. Empty if it cannot be read, as when its process has just ended.
std::string kernel_text(const Path& file);

/// False also if the file cannot be read, so that the caller, who has the text, writes it anew.
bool is_known_to_hold(const Path& file, std::string_view text);

/// A new name beside `file`, which counts as a leftover of it.
Path draft_name(const Path& file);

/// Readers, and a machine that loses power, see the old text or the new. Several processes may do it at once.
void replace_file(const Path& file, std::string_view text, Disk& disk = *make_system_disk());
/// For a text that depends on the file that it is written into, which has another name until then.
void replace_file(const Path& file, const std::function<std::string(const Path& draft)>& text_for,
                  Disk& disk = *make_system_disk());

/// Throws DiskError, also if the file is gone.
void sync_file(const Path& file);

/// Makes this machine see what others have added to `folder`. NFS otherwise remembers for up to a minute that
/// a name was missing.
void forget_missing_names(const Path& folder);

/// One spelling for a folder, without following links, which may differ between machines.
Path plain_absolute(const Path& folder);

/// For a message: the path as a shell needs it.
std::string shell_word(const Path& path);

}  // namespace spikemux::launch
