// Compression::off. Each receiver tells the senders its rows, and they echo one entry for each.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "exchange/tables/inbox/inbox.hpp"
#include "exchange/tables/inbox/target_table.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

constexpr unsigned thread_bits = 10;
constexpr Step longest_interval = Step{1} << (32 - thread_bits);
static_assert(max_threads <= 1U << thread_bits);

/// On the wire. The row's number implies its type.
struct Entry {
  std::uint32_t row;
  std::uint32_t lag_and_thread;

  Thread thread() const { return lag_and_thread % (1U << thread_bits); }
  Step lag() const { return lag_and_thread >> thread_bits; }
};
static_assert(sizeof(Entry) == 8);

struct alignas(64) ReadPosition {
  std::size_t sender = 0;
  std::size_t entry = 0;
};

class AddressedInbox final : public Inbox {
 public:
  AddressedInbox(const Tables& tables, SpikeRouter& router, Placement placement, Communicator& communicator)
      : tables_(tables),
        router_(router),
        placement_(std::move(placement)),
        communicator_(communicator),
        outgoing_(communicator.size()),
        filled_(communicator.size()),
        positions_(tables.workers) {
    for (Thread thread = 0; thread < max_threads; ++thread) worker_of_[thread] = thread % tables.workers;
  }

  void connect() override {
    targets_ = {};  // of an earlier epoch
    targets_ = TargetTable(tables_, placement_, communicator_);
  }

  void clear() override { senders_.store(0, std::memory_order_relaxed); }

  void begin(Interval interval, std::span<const Spike> fired, Ballot ballot) override {
    if (interval.steps() > longest_interval) {
      throw UsageError(fmt::format("without compression an interval has at most {} steps", longest_interval));
    }
    first_step_ = interval.first;
    timed([&] { address(fired); });
    router_.begin_addressed(interval, outgoing_, ballot, incoming_);
  }

  void admit() override {
    if (!router_.is_complete()) return;
    const std::uint64_t before = entries_;
    for (const Bytes& message : incoming_) entries_ += message.size() / sizeof(Entry);
    if (entries_ > before) senders_.store(incoming_.size(), std::memory_order_release);
  }

  std::size_t parts() const override { return senders_.load() > 0 ? 1 : 0; }
  bool fills_parts(unsigned /*parts*/) const override { return false; }
  bool has_unread(Worker worker) const override { return positions_[worker].sender < senders_.load(); }
  void rewind(Worker worker) override { positions_[worker] = {}; }
  std::uint64_t entries() const override { return entries_; }

  bool gather(Worker worker, Batcher& batcher) override {
    ReadPosition& position = positions_[worker];
    batcher.restart();
    if (!has_unread(worker)) return false;
    std::array<Entry, 512> room;
    while (position.sender < incoming_.size() && !batcher.full()) {
      const std::span<const Entry> own = next_own_entries(worker, room);
      for (const Entry entry : own) prefetch_row(entry);
      Batcher::Appender out(batcher, own.size());
      for (const Entry entry : own) add_row(entry, out);
    }
    return true;
  }

  std::size_t table_bytes() const override { return targets_.bytes(); }

  std::size_t buffer_bytes() const override {
    std::size_t bytes = fired_.capacity() * sizeof(Spike);
    for (const Bytes& message : outgoing_) bytes += message.capacity();
    for (const Bytes& message : incoming_) bytes += message.capacity();
    return bytes;
  }

 private:
  template <class Visit>
  void for_each_target(Visit&& visit) const {
    constexpr std::size_t spikes_ahead = 16;
    const auto index_of = [&](std::size_t i) {
      return placement_.index_of(fired_[std::min(i, fired_.size() - 1)].source);
    };
    for (std::size_t i = 0; i < fired_.size(); ++i) {
      prefetch(targets_.address_of(index_of(i + 2 * spikes_ahead)));
      prefetch(targets_.of(index_of(i + spikes_ahead)).data());
      for (const Target& target : targets_.of(index_of(i))) visit(fired_[i], target);
    }
  }

  void address(std::span<const Spike> fired) {
    fired_.assign(fired.begin(), fired.end());
    std::sort(fired_.begin(), fired_.end());
    std::fill(filled_.begin(), filled_.end(), 0);
    for_each_target([&](Spike, const Target& target) { filled_[target.rank] += sizeof(Entry); });
    for (Rank rank = 0; rank < outgoing_.size(); ++rank) {
      outgoing_[rank].reserve(filled_[rank]);
      outgoing_[rank].resize(std::exchange(filled_[rank], 0));
    }
    for_each_target([&](Spike spike, const Target& target) {
      const Entry entry{target.row, (spike.step - first_step_) << thread_bits | target.thread};
      std::memcpy(outgoing_[target.rank].data() + filled_[target.rank], &entry, sizeof entry);
      filled_[target.rank] += sizeof entry;
    });
  }

  /// Every worker reads all entries, and keeps those for its threads. Stops once `room` is half full.
  std::span<const Entry> next_own_entries(Worker worker, std::span<Entry> room) {
    ReadPosition& position = positions_[worker];
    std::size_t kept = 0;
    while (position.sender < incoming_.size() && 2 * kept < room.size()) {
      const std::byte* message = incoming_[position.sender].data();
      const std::size_t entries = incoming_[position.sender].size() / sizeof(Entry);
      const std::size_t end = std::min(entries, position.entry + room.size() - kept);
      for (std::size_t i = position.entry; i < end; ++i) {
        Entry entry;
        std::memcpy(&entry, message + i * sizeof entry, sizeof entry);
        room[kept] = entry;
        kept += worker_of_[entry.thread()] == worker ? 1 : 0;
      }
      position = end < entries ? ReadPosition{position.sender, end} : ReadPosition{position.sender + 1, 0};
    }
    return room.first(kept);
  }

  void prefetch_row(Entry entry) const {
    if (entry.thread() >= tables_.rows.size() || entry.row >= tables_.rows[entry.thread()].rows()) {
      throw FormatError("an entry names a row that does not exist");
    }
    const RowTable& table = tables_.rows[entry.thread()];
    prefetch(table.address_of(entry.row));
    prefetch(&table.listed_sources()[entry.row]);
  }

  void add_row(Entry entry, Batcher::Appender& out) const {
    const RowTable& table = tables_.rows[entry.thread()];
    const Section& section = table.sections()[table.section_of(entry.row)];
    const Row row = table.read(section, entry.row, table.listed_sources()[entry.row]);
    out.add(section.type, row, first_step_ + entry.lag());
  }

  const Tables& tables_;
  SpikeRouter& router_;
  Placement placement_;
  Communicator& communicator_;
  std::array<std::uint16_t, max_threads> worker_of_{};

  TargetTable targets_;

  Step first_step_ = 0;
  std::vector<Spike> fired_;
  std::vector<Bytes> outgoing_;
  std::vector<std::size_t> filled_;
  std::vector<Bytes> incoming_;
  std::atomic<std::size_t> senders_ = 0;  // how many of `incoming_` are admitted
  std::vector<ReadPosition> positions_;   // by worker
  std::uint64_t entries_ = 0;
};

}  // namespace

std::unique_ptr<Inbox> make_addressed_inbox(const Tables& tables, SpikeRouter& router,
                                            const Placement& placement, Communicator& communicator) {
  return std::make_unique<AddressedInbox>(tables, router, placement, communicator);
}

}  // namespace spikemux::tables
