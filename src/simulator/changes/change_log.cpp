#include "simulator/changes/change_log.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spikemux::sim {
namespace {

constexpr std::string_view magic = "SPXLOG01";
constexpr std::size_t entry_head_bytes = sizeof(std::uint64_t) + sizeof(EntryKind);

std::uint64_t largest_size_of(const Path& file) try {
  return size_of_file(file).value_or(0);
} catch (const ReadFailure&) {
  return UINT64_MAX;
}

template <class Reader>
std::optional<Digest> digest_from(Reader& reader, Step step, Digest digest) {
  while (reader.place().goal.passed < step) {
    const std::optional<LogEntry> entry = reader.next();
    if (!entry) return {};
    if (entry->kind != EntryKind::advance) digest = reader.place().chain;
  }
  return digest;
}

}  // namespace

Bytes LogPlace::begin(Digest its_model) {
  Bytes head;
  ByteWriter out(head);
  out.raw(text_bytes(magic));
  out.put(its_model);
  *this = {.model = its_model, .bytes = head.size(), .chain = checksum(head), .goal = {}};
  return head;
}

Bytes LogPlace::add(const LogEntry& entry) {
  Bytes stored;
  ByteWriter out(stored);
  out.put<std::uint64_t>(entry.body.size());
  out.put(entry.kind);
  out.raw(entry.body);
  chain = checksum(stored, chain);
  out.put(chain);
  ++entries;
  bytes += stored.size();
  if (entry.kind == EntryKind::advance && entry.body.size() == sizeof goal) goal = Advance::from(entry.body);
  if (!goal.is_release()) last_step = goal.last;
  return stored;
}

void LogPlace::put(ByteWriter& out) const {
  for (const std::uint64_t each : {model, entries, bytes, chain}) out.put(each);
  out.put(goal);
  out.put(last_step);
}

LogPlace LogPlace::get(ByteReader& in) {
  const auto word = [&] { return in.get<std::uint64_t>(); };
  return {word(), word(), word(), word(), in.get<Advance>(), in.get<Step>()};
}

LogReader::LogReader(const Path& file, const LogPlace& from)
    : file_(FileReader::open(file)), left_(file_ ? file_->size() : 0) {
  Bytes bytes;
  const auto last_word = [&] { return ByteReader(ByteView(bytes).last(sizeof(Digest))).get<Digest>(); };
  LogPlace first;
  bool fits = read(magic.size() + sizeof(Digest), bytes) && first.begin(last_word()) == bytes;
  if (file_ && fits && from.entries > 0) {
    const std::uint64_t seam = std::min(from.bytes - sizeof(Digest), file_->size());
    file_->seek(seam);
    left_ = file_->size() - seam;
    fits = first.model == from.model && read(sizeof(Digest), bytes) && last_word() == from.chain;
    first = from;
  }
  if (fits) {
    place_ = first;
  } else {
    left_ = 0;
  }
}

bool LogReader::read(std::uint64_t size, Bytes& into) {
  if (size > left_) return false;
  left_ -= size;
  into.resize(size);
  return file_ && file_->read(into) == size;
}

std::optional<LogEntry> LogReader::next() {
  if (Bytes head, check; read(entry_head_bytes, head)) {
    ByteReader in(head);
    const auto size = in.get<std::uint64_t>();
    LogEntry entry{in.get<EntryKind>(), {}};
    if (LogPlace after = place_; read(size, entry.body) && read(sizeof(Digest), check)) {
      after.add(entry);
      if (after.chain == ByteReader(check).get<Digest>()) {
        place_ = after;
        return entry;
      }
    }
  }
  left_ = 0;
  return {};
}

KnownLog::KnownLog(std::vector<Path> files, const LogPlace& end, const LogPlace& from,
                   std::function<void()> on_loss)
    : files_(std::move(files)), end_(end), place_(from), on_loss_(std::move(on_loss)) {
  if (from.bytes == 0) head_ = place_.begin(end.model);
}

std::optional<LogEntry> KnownLog::next() {
  if (place_.bytes >= end_.bytes) return {};
  std::exception_ptr failure;
  for (std::size_t tried = 0; tried < files_.size(); ++tried) {
    try {
      LogReader& reader = reader_ ? *reader_ : reader_.emplace(files_.front(), place_);
      std::optional<LogEntry> entry = reader.place().chain == place_.chain ? reader.next() : std::nullopt;
      if (entry && (reader.place().bytes < end_.bytes || reader.place().chain == end_.chain)) {
        place_ = reader.place();
        return entry;
      }
    } catch (const ReadFailure&) {
      failure = std::current_exception();
    }
    reader_.reset();
    std::rotate(files_.begin(), files_.begin() + 1, files_.end());
  }
  if (on_loss_) on_loss_();
  if (failure) std::rethrow_exception(failure);
  throw Fault(files_.front().string() + " was damaged while the run went on");
}

Bytes KnownLog::next_bytes() {
  constexpr std::size_t enough_bytes = 8 << 20;
  Bytes bytes = std::exchange(head_, {});
  for (LogPlace before = place_; bytes.size() < enough_bytes;) {
    const std::optional<LogEntry> entry = next();
    if (!entry) break;
    ByteWriter(bytes).raw(before.add(*entry));
  }
  return bytes;
}

LogPlace end_of_log(const Path& file, const LogPlace& from) {
  LogReader reader(file, from);
  while (reader.next()) continue;
  return reader.place();
}

std::optional<Digest> digest_of_changes(const std::filesystem::path& file, Step step) {
  LogReader reader(file);
  return digest_from(reader, step, reader.place().chain);
}

std::optional<Digest> digest_of_changes(KnownLog log, Step step, Digest before) {
  return digest_from(log, step, before);
}

std::filesystem::path spare_log_in(const std::filesystem::path& copy) {
  return copy / change_log_name += ".spare";
}

FoundLog::FoundLog(const Path& copy, const LogPlace& sealed) {
  for (const Path& file : {copy / change_log_name, spare_log_in(copy)}) {
    LogPlace own;
    try {
      own = end_of_log(file, sealed);
      if (own.entries < sealed.entries) own = end_of_log(file);
    } catch (const ReadFailure& failure) {
      if (const std::uint64_t size = largest_size_of(file); size > unread_size_)
        std::tie(unread_size_, failure_) = std::pair(size, failure.what());
    }
    // Only an entry's checksum vouches for the head.
    const bool is_better = own.entries > 0 && own.bytes > end.bytes;
    files.insert(is_better ? files.begin() : files.end(), file);
    if (is_better) end = own;
  }
}

void FoundLog::require_no_more_than(std::uint64_t known_bytes) const {
  if (unread_size_ <= known_bytes) return;
  throw DiskError(fmt::format(
      "{}; it may hold changes that no other copy has, so remove it only if that error lasts", failure_));
}

Path best_log_in(const Path& copy) {
  const FoundLog found(copy);
  found.require_no_more_than(found.end.bytes);
  return found.files.front();
}

}  // namespace spikemux::sim
