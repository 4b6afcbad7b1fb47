#include "simulator/output/destination.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <random>

#include "base/reading.hpp"
#include "base/renaming.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

/// Follows links, also to a file that is not there yet. It stops at one that stands for an open descriptor,
/// as /dev/stdout leads to: a new file under that one's name would not be what the caller has open.
Path target_of(Path file) {
  constexpr int most_links = 40;
  for (int links = 0; links < most_links && is_a_link(file); ++links) {
    struct statfs system = {};
    if (statfs((file.parent_path() / ".").c_str(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC) break;
    file = file.parent_path() / link_target(file).value_or(file.filename());
  }
  return file;
}

/// The number of this process's descriptor that `file` names, or -1.
int own_descriptor(const Path& file) {
  const std::string name = file.filename();
  std::error_code error;
  int number = -1;
  if (equivalent(file.parent_path(), "/proc/self/fd", error) && is_a_link(file))
    std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

}  // namespace

Destination::Destination(const std::filesystem::path& file) try : file_(target_of(file)), draft_(file_) {
  if (is_a_folder(file)) throw InputError(fmt::format("cannot write {}: it is a folder", file.string()));
  const auto status = link_status_of(file_);
  const bool is_new = status.type() == std::filesystem::file_type::not_found;
  if (!is_new && status.type() != std::filesystem::file_type::regular) return;
  // Others may write in this folder. So the draft is a new file, which is never opened by its name again.
  const bool replaces = status.type() == std::filesystem::file_type::regular;
  constexpr mode_t for_owner = S_IRUSR | S_IWUSR, for_all = 0666;
  if (draft_.filename().native().size() > 100) draft_.replace_filename("export");  // so that the suffix fits
  draft_ += fmt::format(".{:08x}.part", std::random_device()());
  opened_ = Descriptor(
      open(draft_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, replaces ? for_owner : for_all));
  if (!opened_) {
    const int error = errno;
    const std::string text = fmt::format("cannot write {}: {}", file.string(), std::strerror(error));
    if (!shows_unfit_name(error)) throw Error(text);
    throw InputError(text);
  }
  // A private file stays so. Some file systems have no modes.
  if (replaces) fchmod(opened_.get(), static_cast<mode_t>(status.permissions()) | for_owner);
} catch (const ReadFailure& failure) {
  if (failure.is_denied())
    throw InputError(fmt::format("cannot write {}: {}", file.string(), std::strerror(failure.error)));
}

Destination::~Destination() {
  std::error_code ignored;
  if (draft_ != file_) remove(draft_, ignored);
}

Path Destination::path_to_write() const {
  return opened_ ? Path(fmt::format("/proc/self/fd/{}", opened_.get())) : file_;
}

Descriptor Destination::open_to_append() const {
  // A copy shares the caller's position, so that what the caller writes next follows the export.
  const int own = opened_ ? opened_.get() : own_descriptor(file_);
  return Descriptor(own >= 0 ? fcntl(own, F_DUPFD_CLOEXEC, 0)
                             : open(file_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
}

void Destination::refuse_earlier_content() const {
  if (opened_) return;
  if (const std::optional<struct stat> status = examine(file_); status && status->st_size > 0) {
    throw InputError(fmt::format(
        "cannot write {}: it has content already, and this format needs a file of its own", file_.string()));
  }
}

void Destination::commit() {
  if (draft_ == file_) return;
  // Or a power loss could leave the name on a part of the content.
  if (fsync(opened_.get()) != 0)
    throw Error(fmt::format("cannot write {}: {}", file_.string(), errno_text()));
  if (const int error = rename_or_error(draft_, file_); error != 0)
    throw Error(fmt::format("cannot write {}: {}", file_.string(), std::strerror(error)));
  try {
    make_system_disk()->sync_folder(absolute(file_).parent_path());
  } catch (const DiskError& error) {
    throw Error(fmt::format("cannot write {}: {}", file_.string(), error.what()));
  }
}

bool write_whole(int descriptor, std::string_view text) {
  pollfd sink = {descriptor, POLLOUT, 0};
  while (!text.empty()) {
    const ssize_t written = ::write(descriptor, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(static_cast<std::size_t>(written));
    } else if (errno == EAGAIN) {
      poll(&sink, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

// NFS sends its cached writes whenever any copy of a descriptor is closed.
bool is_stored(int descriptor) { return close(dup(descriptor)) == 0; }

OutputStream::OutputStream(const std::filesystem::path& file)
    : name_(file.empty() ? "to standard output" : file.string()), buffer_(4 * most_room) {
  if (!file.empty()) destination_ = std::make_unique<Destination>(file);
  opened_ =
      destination_ ? destination_->open_to_append() : Descriptor(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0));
  if (!opened_) fail();
}

void OutputStream::write(std::string_view text) {
  while (!text.empty()) {
    const std::string_view part = text.substr(0, most_room);
    filled_to(std::ranges::copy(part, room(part.size())).out);
    text.remove_prefix(part.size());
  }
}

void OutputStream::finish() {
  flush();
  if (!is_stored(opened_.get())) fail();
  if (destination_) destination_->commit();
}

void OutputStream::flush() {
  if (!write_whole(opened_.get(), {buffer_.data(), used_})) fail();
  used_ = 0;
}

void OutputStream::fail() const {
  throw Error(fmt::format("cannot write {}: {}", name_, std::strerror(errno)));
}

}  // namespace spikemux::sim
