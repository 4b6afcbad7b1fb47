#include "simulator/changes/change_log.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view magic = "SPXLOG01";
constexpr std::size_t entry_head_bytes = sizeof(std::uint64_t) + sizeof(EntryKind);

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

LogReader::LogReader(const std::filesystem::path& file)
    : file_(FileReader::open(file)), left_(file_ ? file_->size() : 0) {
  Bytes head;
  LogPlace first;
  const bool has_head = read(magic.size() + sizeof(Digest), head) &&
                        first.begin(ByteReader(ByteView(head).last(sizeof(Digest))).get<Digest>()) == head;
  if (has_head) {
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

LogPlace end_of_log(const std::filesystem::path& file) {
  LogReader reader(file);
  while (reader.next()) continue;
  return reader.place();
}

std::optional<Digest> digest_of_changes(const std::filesystem::path& file, Step step) {
  LogReader reader(file);
  Digest digest = reader.place().chain;
  while (reader.place().goal.passed < step) {
    const std::optional<LogEntry> entry = reader.next();
    if (!entry) return {};
    if (entry->kind != EntryKind::advance) digest = reader.place().chain;
  }
  return digest;
}

std::filesystem::path spare_log_in(const std::filesystem::path& copy) {
  return copy / change_log_name += ".spare";
}

std::filesystem::path best_log_in(const std::filesystem::path& copy) {
  const std::filesystem::path log = copy / change_log_name, spare = spare_log_in(copy);
  return end_of_log(spare).bytes > end_of_log(log).bytes ? spare : log;
}

}  // namespace spikemux::sim
