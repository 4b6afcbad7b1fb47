#include "launch/folder/guards/lock_probe.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <set>

#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration period = 50ms;
constexpr int looks = 20;
constexpr const char* name = "lock-probe";

/// Opened anew each time, because a network file system sends its writes at a close.
bool write_count(const Descriptor& folder, std::uint64_t count, int flags) {
  const Descriptor file(openat(folder.get(), name, O_WRONLY | O_NOFOLLOW | O_CLOEXEC | flags, 0666));
  return file && write(file.get(), &count, sizeof count) > 0;
}

/// This member writes too, or all that find a crash's file at the same time would only watch. It takes three
/// values: the crash's, one from a member that is leaving and has given up the lock, and one more.
bool another_writes(const Descriptor& folder, const Path& path) {
  std::set<std::string> seen;
  std::string own;
  for (int look = 0; look < looks && seen.size() < 3; ++look) {
    const std::optional<std::string> text = read_file(path);
    if (!text) return false;
    if (*text != own) seen.insert(*text);
    const std::uint64_t value = random_id();
    if (write_count(folder, value, 0)) own.assign(reinterpret_cast<const char*>(&value), sizeof value);
    std::this_thread::sleep_for(period);
  }
  return seen.size() == 3;
}

}  // namespace

LockProbe::LockProbe(const Path& folder) : folder_(open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
  if (!write_count(folder_, 0, O_CREAT | O_EXCL) && another_writes(folder_, folder / name)) {
    throw InputError(
        fmt::format("another machine shares {}, but not its locks: the file system keeps fcntl locks on each "
                    "machine, as Lustre's localflock, NFS's nolock and local_lock, and BeeGFS without "
                    "tuneUseGlobalFileLocks do; choose a folder on another one, or have that setting changed",
                    folder.string()));
  }
  thread_ = std::thread([this] {
    for (std::uint64_t count = 1; !end_->wait(period); ++count) write_count(folder_, count, O_CREAT);
  });
}

LockProbe::~LockProbe() {
  end_->notify();
  thread_.join();
  unlinkat(folder_.get(), name, 0);
}

}  // namespace spikemux::launch
