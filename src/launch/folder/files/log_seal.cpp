#include "launch/folder/files/log_seal.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "launch/system/files.hpp"
#include "launch/system/open_files.hpp"

namespace spikemux::launch {
namespace {

/// A Disk writes only files that it has just made.
class ReopenedFile final : public File {
 public:
  explicit ReopenedFile(Path path) : path_(std::move(path)), file_(open_or_create(path_)) {}

  void cut_at(std::uint64_t size) { require(ftruncate(file_.get(), static_cast<off_t>(size)), "shorten"); }

  std::uint64_t size() override { return require(lseek(file_.get(), 0, SEEK_END), "examine"); }
  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return FileReader::open_given(path_, "cannot read").read_at(offset, into);
  }
  void write(std::uint64_t offset, ByteView bytes) override {
    for (std::size_t done = 0; done < bytes.size();) {
      done += require(
          pwrite(file_.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done)), "write");
    }
  }
  void sync() override { require(fsync(file_.get()), "sync"); }

 private:
  std::size_t require(std::int64_t result, const char* verb) const {
    if (result < 0) throw DiskError(fmt::format("cannot {} {}: {}", verb, path_.string(), errno_text()));
    return result;
  }

  Path path_;
  Descriptor file_;
};

}  // namespace

LogSeal::LogSeal(DiskWatch& watch, Path file, std::function<void()> check_folder)
    : watch_(watch), file_(std::move(file)), check_folder_(std::move(check_folder)) {}

void LogSeal::use_for(std::uint64_t launch) {
  launch_ = launch;
  checked_.clear();
}

Sealed LogSeal::find(std::span<const Path> files) const try {
  const Sealed sealed = watch_.during("read", file_, [&]() -> Sealed {
    sim::LogReader reader(file_);
    const std::optional<sim::LogEntry> entry = reader.next();
    if (!entry || launch_ == 0 || reader.place().model != launch_) return {};
    ByteReader in(entry->body);
    return {sim::LogPlace::get(in), {in.get<std::uint64_t>(), in.get<Step>()}};
  });
  const auto has_all = [&](const Path& file) { return holds(file, sealed.place); };
  return std::ranges::all_of(files, has_all) ? sealed : Sealed();
} catch (const ReadFailure&) {
  return {};
}

bool LogSeal::holds(const Path& file, const sim::LogPlace& place) const {
  if (!watch_.during("read", file, [&] { return has_place(file, place); })) return false;
  if (checked_.contains({file, place.chain})) return true;
  // Entry by entry, so that a long log does not pass for a disk that hangs.
  sim::LogReader reader = watch_.during("read", file, [&] { return sim::LogReader(file); });
  const auto next = [&] { return reader.next().has_value(); };
  while (reader.place().bytes < place.bytes && watch_.during("read", file, next)) continue;
  if (reader.place().chain != place.chain) return false;
  checked_.emplace(file, place.chain);
  return true;
}

void LogSeal::set(const Sealed& sealed, std::uint64_t further_bytes) const try {
  if (launch_ == 0 || sealed.place.bytes + further_bytes < long_log_bytes) return;
  sim::LogEntry entry{sim::EntryKind::edit, {}};
  ByteWriter body(entry.body);
  sealed.place.put(body);
  body.put(sealed.script.entries);
  body.put(sealed.script.step);
  sim::LogPlace frame;
  Bytes bytes = frame.begin(launch_);
  ByteWriter(bytes).raw(frame.add(entry));
  reopen(file_)->write(0, bytes);
} catch (const DiskError&) {
  return;
}

void LogSeal::remove() const {
  check_folder_();
  watch_.during("remove", file_, [&] { make_system_disk()->remove(file_); });
}

std::unique_ptr<File> LogSeal::reopen(const Path& file, std::optional<std::uint64_t> size) const {
  check_folder_();
  return watch_.watch(file, watch_.during("write", file, [&] {
    auto opened = std::make_unique<ReopenedFile>(file);
    if (size) opened->cut_at(*size);
    return opened;
  }));
}

bool has_place(const Path& file, const sim::LogPlace& place) try {
  return place.entries > 0 && sim::LogReader(file, place).place().chain == place.chain;
} catch (const ReadFailure&) {
  return false;
}

}  // namespace spikemux::launch
