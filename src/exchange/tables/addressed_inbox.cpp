// Compression::off. Each receiver tells the senders its rows, and they echo one entry for each.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "exchange/tables/inbox.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

constexpr unsigned thread_bits = 10;
constexpr Step longest_interval = Step{1} << (32 - thread_bits);
static_assert(max_threads <= 1U << thread_bits && max_processes <= 65536);

/// Bounds the memory that the agreement takes.
constexpr std::uint64_t rows_per_round = 4 << 20;

struct Announcement {
  std::uint32_t source_index;
  std::uint32_t row;
  std::uint32_t thread;
};

/// In the sender's table.
struct Target {
  std::uint32_t row;
  std::uint16_t thread;
  std::uint16_t rank;
};

/// On the wire. The row's number implies its type.
struct Entry {
  std::uint32_t row;
  std::uint32_t lag_and_thread;

  Thread thread() const { return lag_and_thread % (1U << thread_bits); }
  Step lag() const { return lag_and_thread >> thread_bits; }
};
static_assert(sizeof(Target) == 8 && sizeof(Entry) == 8);

struct alignas(64) ReadPosition {
  std::size_t sender = 0;
  std::size_t entry = 0;
};

Digest digest_of(const Announcement& row, Rank receiver, Rank sender) {
  return mix(mix(std::uint64_t{row.source_index} << 32 | row.row) ^
             (std::uint64_t{row.thread} << 32 | receiver << 16 | sender));
}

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

  /// Hears all announcements twice, to count and then to file them, so that none has to be kept.
  void connect() override {
    first_target_.assign(placement_.count_on(communicator_.rank()) + std::size_t{2}, 0);
    announce([&](Rank, const Announcement& row) { ++first_target_[row.source_index + 2]; });
    std::inclusive_scan(first_target_.begin(), first_target_.end(), first_target_.begin());
    targets_ = LargeArray<Target>(first_target_.back());
    announce([&](Rank rank, const Announcement& row) {
      targets_[first_target_[row.source_index + 1]++] = {row.row, static_cast<std::uint16_t>(row.thread),
                                                         static_cast<std::uint16_t>(rank)};
    });
  }

  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                  const SpikeRouter::IdleWork& idle) override {
    if (interval.steps() > longest_interval) {
      throw UsageError(fmt::format("without compression an interval has at most {} steps", longest_interval));
    }
    first_step_ = interval.first;
    timed([&] { address(fired); });
    const Ballot tally = router_.exchange_addressed(interval, outgoing_, ballot, incoming_, idle);
    for (const Bytes& message : incoming_) entries_ += message.size() / sizeof(Entry);
    return tally;
  }

  bool empty() const override {
    return std::all_of(incoming_.begin(), incoming_.end(),
                       [](const Bytes& message) { return message.empty(); });
  }
  void rewind(Worker worker) override { positions_[worker] = {}; }
  std::uint64_t entries() const override { return entries_; }

  /// Every worker reads all entries, and keeps those for its threads.
  bool gather(Worker worker, Batcher& batcher) override {
    ReadPosition& position = positions_[worker];
    std::vector<Hit>& hits = batcher.restart();
    std::array<Entry, 256> own;
    while (position.sender < incoming_.size() && !batcher.full()) {
      const Bytes& message = incoming_[position.sender];
      const std::size_t entries = message.size() / sizeof(Entry);
      const std::size_t end = std::min(entries, position.entry + own.size());
      std::size_t kept = 0;
      for (std::size_t i = position.entry; i < end; ++i) {
        Entry entry;
        std::memcpy(&entry, message.data() + i * sizeof entry, sizeof entry);
        own[kept] = entry;
        kept += worker_of_[entry.thread()] == worker ? 1 : 0;
      }
      for (const Entry entry : std::span(own).first(kept)) hits.push_back(hit_of(entry));
      position = end < entries ? ReadPosition{position.sender, end} : ReadPosition{position.sender + 1, 0};
    }
    return !hits.empty();
  }

  std::size_t table_bytes() const override {
    return first_target_.size() * sizeof(std::size_t) + targets_.bytes();
  }

  std::size_t buffer_bytes() const override {
    std::size_t bytes = fired_.capacity() * sizeof(Spike);
    for (const Bytes& message : outgoing_) bytes += message.capacity();
    for (const Bytes& message : incoming_) bytes += message.capacity();
    return bytes;
  }

 private:
  template <class Hear>
  void announce(Hear&& hear) {
    std::uint64_t rows = 0;
    for (const RowTable& table : tables_.rows) rows += table.rows();
    const std::uint64_t rounds =
        all_reduce(communicator_, Channel::main, {rows}, Reduction::max)[0] / rows_per_round + 1;
    const Rank own_rank = communicator_.rank();
    Digest sent_less_heard = 0;
    for (std::uint64_t round = 0; round < rounds; ++round) {
      std::vector<Parcel> parcels = announcements(round, rounds, sent_less_heard);
      for (const Parcel& parcel : communicator_.all_to_all(Channel::main, std::move(parcels))) {
        for (ByteReader in(parcel.bytes); !in.empty();) {
          const auto row = in.get<Announcement>();
          if (row.source_index + std::size_t{2} >= first_target_.size()) {
            throw FormatError(fmt::format("rank {} asks for a source that is not here", parcel.peer));
          }
          sent_less_heard -= digest_of(row, parcel.peer, own_rank);
          hear(parcel.peer, row);
        }
      }
    }
    if (all_reduce(communicator_, Channel::main, {sent_less_heard}, Reduction::sum)[0] != 0) {
      throw FormatError("senders and receivers disagree about the target tables");
    }
  }

  /// This round's share of every table's rows, for the ranks of their sources.
  std::vector<Parcel> announcements(std::uint64_t round, std::uint64_t rounds, Digest& digest) const {
    const Rank own_rank = communicator_.rank();
    std::vector<std::vector<Announcement>> by_rank(communicator_.size());
    for (Thread thread = 0; thread < tables_.rows.size(); ++thread) {
      const RowTable& table = tables_.rows[thread];
      const auto end = static_cast<std::uint32_t>(table.rows() * (round + 1) / rounds);
      for (auto row = static_cast<std::uint32_t>(table.rows() * round / rounds); row < end; ++row) {
        const SourceId source = table.listed_source(table.sections()[table.section_of(row)], row);
        const Rank sender = placement_.rank_of(source);
        by_rank[sender].push_back({placement_.index_of(source), row, thread});
        digest += digest_of(by_rank[sender].back(), own_rank, sender);
      }
    }
    std::vector<Parcel> parcels;
    for (Rank rank = 0; rank < by_rank.size(); ++rank) {
      const std::vector<Announcement> rows = std::move(by_rank[rank]);
      const ByteView bytes = std::as_bytes(std::span(rows));
      if (!rows.empty()) parcels.push_back({rank, Bytes(bytes.begin(), bytes.end())});
    }
    return parcels;
  }

  template <class Visit>
  void for_each_target(Visit&& visit) const {
    constexpr std::size_t spikes_ahead = 16;
    const auto first_of = [&](std::size_t i) {
      return &first_target_[placement_.index_of(fired_[std::min(i, fired_.size() - 1)].source)];
    };
    for (std::size_t i = 0; i < fired_.size(); ++i) {
      prefetch(first_of(i + 2 * spikes_ahead));
      prefetch(targets_.data() + *first_of(i + spikes_ahead));
      const std::size_t* first = first_of(i);
      for (const Target& target : std::span(targets_.data() + first[0], first[1] - first[0]))
        visit(fired_[i], target);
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

  Hit hit_of(Entry entry) const {
    if (entry.thread() >= tables_.rows.size() || entry.row >= tables_.rows[entry.thread()].rows()) {
      throw FormatError("an entry names a row that does not exist");
    }
    const RowTable& table = tables_.rows[entry.thread()];
    const std::uint32_t section = table.section_of(entry.row);
    return {{first_step_ + entry.lag(), 0},
            entry.row,
            static_cast<std::uint16_t>(section),
            static_cast<std::uint16_t>(entry.thread())};
  }

  const Tables& tables_;
  SpikeRouter& router_;
  Placement placement_;
  Communicator& communicator_;
  std::array<std::uint16_t, max_threads> worker_of_{};

  std::vector<std::size_t> first_target_;  // by the index of a source of this process
  LargeArray<Target> targets_;

  Step first_step_ = 0;
  std::vector<Spike> fired_;
  std::vector<Bytes> outgoing_;
  std::vector<std::size_t> filled_;
  std::vector<Bytes> incoming_;
  std::vector<ReadPosition> positions_;  // by worker
  std::uint64_t entries_ = 0;
};

}  // namespace

std::unique_ptr<Inbox> make_addressed_inbox(const Tables& tables, SpikeRouter& router,
                                            const Placement& placement, Communicator& communicator) {
  return std::make_unique<AddressedInbox>(tables, router, placement, communicator);
}

}  // namespace spikemux::tables
