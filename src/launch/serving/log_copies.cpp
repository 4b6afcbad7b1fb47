#include "launch/serving/log_copies.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launch/folder/files/model_copy.hpp"
#include "launch/serving/outbound.hpp"
#include "launch/status/progress.hpp"
#include "launch/system/files.hpp"
#include "launch/system/open_files.hpp"
#include "simulator/changes/change_log.hpp"

namespace spikemux::launch {
namespace {

constexpr std::uint64_t chunk_bytes = 8 << 20;

/// Fewer bytes where the file ends.
Bytes read_part(const Path& path, std::uint64_t at, std::size_t size) {
  const auto file = make_system_disk()->open(path);
  Bytes bytes(size);
  bytes.resize(file ? file->read(at, bytes) : 0);
  return bytes;
}

void write_part(const Path& path, std::uint64_t at, ByteView bytes) {
  const Descriptor file = open_or_create(path);
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t size = pwrite(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(at + done));
    if (size < 0) throw DiskError(fmt::format("cannot write {}: {}", path.string(), errno_text()));
    done += size;
  }
}

}  // namespace

LogCopies::LogCopies(Communicator& communicator, const Path& folder, DiskWatch& disk_watch)
    : communicator_(communicator),
      disk_watch_(disk_watch),
      keeps_(speaks_for_machine(communicator.rank(), communicator.machines(), {})),
      model_folder_(model_folder(folder)) {}

void LogCopies::settle() {
  if (communicator_.machines().count() == 1) return;
  if (keeps_) {
    forget_missing_names(model_folder_);
    file_ = sim::best_log_in(model_folder_);
    intact_ = sim::end_of_log(file_).bytes;
  }
  const auto highest = [&](std::uint64_t own) {
    return all_reduce(communicator_, Channel::main, {keeps_ ? own : 0}, Reduction::max)[0];
  };
  const std::uint64_t longest = highest(intact_), shortest = ~highest(~intact_);
  const auto source = static_cast<Rank>(highest(intact_ == longest ? communicator_.rank() : 0));
  // A log ends with a checksum of all of it, so that much of it must be compared.
  copy(source, shortest - std::min<std::uint64_t>(shortest, sizeof(Digest)), longest);
}

void LogCopies::extend(std::uint64_t size) {
  if (communicator_.machines().count() == 1) return;
  copy(0, intact_, size);
}

void LogCopies::copy(Rank source, std::uint64_t first, std::uint64_t end) {
  const bool gives = communicator_.rank() == source;
  for (std::uint64_t at = first; at < end; at += chunk_bytes) {
    const std::size_t size = std::min(chunk_bytes, end - at);
    Bytes bytes = gives ? read_part(file_, at, size) : Bytes();
    if (gives && bytes.size() < size) throw Fault(file_.string() + " was damaged while the run went on");
    bytes = broadcast(communicator_, std::move(bytes));
    if (keeps_ && !gives) disk_watch_.during("write", file_, [&] { store(at, bytes); });
  }
  intact_ = end;
}

void LogCopies::store(std::uint64_t at, ByteView bytes) {
  const Bytes own = read_part(file_, at, bytes.size());
  const std::size_t equal = std::ranges::mismatch(own, bytes).in1 - own.begin();
  if (equal < bytes.size()) {  // never in the source's own folder
    if (equal < own.size() && at + equal < intact_) {
      throw InputError(fmt::format(
          "{} differs between the machines, since the run has gone on without one of them; remove that file "
          "and its spare on the machine that was left out",
          file_.string()));
    }
    write_part(file_, at + equal, bytes.subspan(equal));
  }
  sync_file(file_);
  if (at == 0) make_system_disk()->sync_folder(model_folder_);
}

}  // namespace spikemux::launch
