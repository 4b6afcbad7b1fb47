// Small files, read whole and replaced whole.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Empty if the file cannot be opened.
std::optional<std::string> read_file(const Path& file);

/// Readers, and a machine that loses power, see the old text or the new. Several processes may do it at once.
void replace_file(const Path& file, std::string_view text);
/// For a text that depends on the file that it is written into, which has another name until then.
void replace_file(const Path& file, const std::function<std::string(const Path& draft)>& text_for);

/// Throws DiskError, also if the file is gone.
void sync_file(const Path& file);

/// Makes this machine see what others have added to `folder`. NFS otherwise remembers for up to a minute that
/// a name was missing.
void forget_missing_names(const Path& folder);

/// For a message: the path as a shell needs it.
std::string shell_word(const Path& path);

}  // namespace spikemux::launch
