#include "exchange/tables/inbox/target_table.hpp"

#include <fmt/format.h>

#include <numeric>
#include <utility>

namespace spikemux::tables {
namespace {

/// One row, as its sender hears of it.
struct Announcement {
  std::uint32_t index = 0;  ///< Of the source.
  std::uint32_t row = 0;
  Thread thread = 0;

  Digest digest(Rank receiver, Rank sender) const {
    return mix(mix(std::uint64_t{index} << 32 | row) ^
               (std::uint64_t{thread} << 32 | receiver << 16 | sender));
  }
};

/// Rows and indices mostly ascend in small steps, so an announcement is the two steps from the one before:
/// about 3 bytes. Any other is a 0 and its three numbers.
class AnnouncementCoder {
 public:
  void write(const Announcement& next, Bytes& bytes) {
    ByteWriter out(bytes);
    if (next.thread == last_.thread && next.row > last_.row && next.index >= last_.index) {
      out.varint(next.row - last_.row);
      out.varint(next.index - last_.index);
    } else {
      for (const std::uint32_t number : {0U, next.index, next.row, next.thread}) out.varint(number);
    }
    last_ = next;
  }

  Announcement read(ByteReader& in) {
    const auto number = [&] { return static_cast<std::uint32_t>(in.varint()); };
    const std::uint32_t row_step = number();
    if (row_step == 0) return last_ = {number(), number(), number()};
    last_.row += row_step;
    last_.index += number();
    return last_;
  }

 private:
  Announcement last_;
};

std::vector<Parcel> parcels_of(std::vector<Bytes> by_rank) {
  std::vector<Parcel> parcels;
  for (Rank rank = 0; rank < by_rank.size(); ++rank) {
    if (!by_rank[rank].empty()) parcels.push_back({rank, std::move(by_rank[rank])});
  }
  return parcels;
}

/// For each source that has rows here: the step from the last such index of its rank, and how many.
std::vector<Parcel> row_counts(const Tables& tables, const Placement& placement) {
  LargeArray<std::uint32_t> counts(placement.sources());
  for (const RowTable& table : tables.rows) {
    for (const SourceId source : table.listed_sources()) ++counts[source];
  }
  std::vector<Bytes> by_rank(placement.processes());
  std::vector<std::uint32_t> last_index(placement.processes());
  for (SourceId source = 0; source < counts.size(); ++source) {
    if (counts[source] == 0) continue;
    const Rank sender = placement.rank_of(source);
    const std::uint32_t index = placement.index_of(source);
    ByteWriter out(by_rank[sender]);
    out.varint(index - std::exchange(last_index[sender], index));
    out.varint(counts[source]);
  }
  return parcels_of(std::move(by_rank));
}

/// This round's share of every table's rows. Adds their digests to `digest`.
std::vector<Parcel> announcements(const Tables& tables, const Placement& placement, Rank own_rank,
                                  std::uint64_t round, std::uint64_t rounds, Digest& digest) {
  std::vector<Bytes> by_rank(placement.processes());
  std::vector<AnnouncementCoder> coders(placement.processes());
  for (Thread thread = 0; thread < tables.rows.size(); ++thread) {
    const RowTable& table = tables.rows[thread];
    const auto end = static_cast<std::uint32_t>(table.rows() * (round + 1) / rounds);
    for (auto row = static_cast<std::uint32_t>(table.rows() * round / rounds); row < end; ++row) {
      const SourceId source = table.listed_sources()[row];
      const Rank sender = placement.rank_of(source);
      const Announcement announcement{placement.index_of(source), row, thread};
      coders[sender].write(announcement, by_rank[sender]);
      digest += announcement.digest(own_rank, sender);
    }
  }
  return parcels_of(std::move(by_rank));
}

}  // namespace

// The counts come first, so that each announcement can go straight to its place.
TargetTable::TargetTable(const Tables& tables, const Placement& placement, Communicator& communicator)
    : first_(placement.count_on(communicator.rank()) + std::size_t{2}) {
  count(communicator.all_to_all(Channel::main, row_counts(tables, placement)));

  std::uint64_t rows = 0;
  for (const RowTable& table : tables.rows) rows += table.rows();
  const std::uint64_t rounds =
      all_reduce(communicator, Channel::main, {rows}, Reduction::max)[0] / rows_per_round + 1;
  const Rank own_rank = communicator.rank();
  Digest sent_less_heard = 0;
  for (std::uint64_t round = 0; round < rounds; ++round) {
    std::vector<Parcel> parcels = announcements(tables, placement, own_rank, round, rounds, sent_less_heard);
    for (const Parcel& parcel : communicator.all_to_all(Channel::main, std::move(parcels))) {
      sent_less_heard -= file(parcel, own_rank);
    }
  }
  if (all_reduce(communicator, Channel::main, {sent_less_heard}, Reduction::sum)[0] != 0) {
    throw FormatError("senders and receivers disagree about the target tables");
  }
}

void TargetTable::count(std::span<const Parcel> parcels) {
  for (const Parcel& parcel : parcels) {
    std::uint64_t index = 0;
    for (ByteReader in(parcel.bytes); !in.empty();) {
      index += in.varint();
      check_index(index, parcel.peer);
      first_[index + 2] += in.varint();
    }
  }
  std::inclusive_scan(first_.begin(), first_.end(), first_.begin());
  targets_ = LargeArray<Target>(first_.back());
}

Digest TargetTable::file(const Parcel& parcel, Rank own_rank) {
  Digest digest = 0;
  AnnouncementCoder coder;
  for (ByteReader in(parcel.bytes); !in.empty();) {
    const Announcement heard = coder.read(in);
    check_index(heard.index, parcel.peer);
    const std::size_t at = first_[heard.index + 1]++;
    if (at >= targets_.size()) {
      throw FormatError(fmt::format("rank {} announces more rows than it counted", parcel.peer));
    }
    targets_[at] = {heard.row, static_cast<std::uint16_t>(heard.thread),
                    static_cast<std::uint16_t>(parcel.peer)};
    digest += heard.digest(parcel.peer, own_rank);
  }
  return digest;
}

void TargetTable::check_index(std::uint64_t index, Rank asker) const {
  if (index < first_.size() - 2) return;
  throw FormatError(fmt::format("rank {} asks for a source that is not here", asker));
}

}  // namespace spikemux::tables
