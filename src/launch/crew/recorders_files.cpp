#include "launch/crew/recorders_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "base/reading.hpp"
#include "launch/folder/files/manifest.hpp"
#include "launch/status/console.hpp"
#include "launch/system/files.hpp"
#include "launch/system/open_files.hpp"

namespace spikemux::launch {

RecordersFiles::RecordersFiles(const Path& out) : file_(out / "recorders-files.copy") {
  try {
    const auto is_run = [&](const std::string& name) {
      return name.starts_with("run-") && has_manifest(out / name);
    };
    if (std::ranges::none_of(names_in(out), is_run)) {
      make_system_disk()->remove(file_);
      return;
    }
    for (const Path& each : {file_, out / "recorders-files"}) {  // It may have been the first machine.
      std::istringstream text(read_file(each).value_or(""));
      for (std::string line; std::getline(text, line);) earlier_.insert(line);
    }
  } catch (const Error&) {  // The run's start tells of that.
    return;
  }
}

void RecordersFiles::add(std::span<const std::string> lines) try {
  std::string text;
  for (const std::string& line : lines) {
    if (!knows(line) && added_.insert(line).second) text += '\n' + line;  // A kill may have cut the last off.
  }
  if (text.empty()) return;
  const auto disk = make_system_disk();
  disk->make_folder(file_.parent_path());
  const std::string action = "write " + file_.string();
  // Members that share the folder append to the same file.
  const Descriptor file = open_or_create(file_);
  checked(fcntl(file.get(), F_SETFL, O_APPEND), action);
  for (std::string_view rest = text; !rest.empty();)
    rest.remove_prefix(checked(static_cast<int>(write(file.get(), rest.data(), rest.size())), action));
  checked(fsync(file.get()), action);
  disk->sync_folder(file_.parent_path());
} catch (const Error& error) {
  mention(error.what());
}

}  // namespace spikemux::launch
