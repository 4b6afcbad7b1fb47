#include "spikemux/placement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>
#include <vector>

#include "base/divider.hpp"

namespace spikemux {
namespace detail {

/// Which of a group's members get its first blocks. Further ones repeat that.
struct Turns {
  Turns(std::vector<std::uint16_t> its_members, Rank members)
      : member_of(std::move(its_members)), blocks_of(members) {
    index_of.reserve(member_of.size());
    for (std::uint32_t block = 0; block < member_of.size(); ++block) {
      std::vector<std::uint32_t>& blocks = blocks_of[member_of[block]];
      index_of.push_back(static_cast<std::uint32_t>(blocks.size()));
      blocks.push_back(block);
    }
  }

  std::uint32_t length() const { return static_cast<std::uint32_t>(member_of.size()); }
  std::uint32_t length_of(Rank member) const { return static_cast<std::uint32_t>(blocks_of[member].size()); }

  std::vector<std::uint16_t> member_of;
  std::vector<std::uint32_t> index_of;
  std::vector<std::vector<std::uint32_t>> blocks_of;
};

}  // namespace detail

namespace {

/// Of a process that is dealt single sources. Its share is met to about one of them.
constexpr Rank mean_turns = 64;

double sum_of(std::span<const double> shares) { return std::accumulate(shares.begin(), shares.end(), 0.0); }

/// Each member's turns lie evenly among all, so that it gets its part of small populations too.
std::vector<std::uint16_t> turns_by(std::span<const double> shares) {
  const double sum = sum_of(shares);
  std::vector<std::pair<double, std::uint16_t>> turns;
  for (Rank member = 0; member < shares.size(); ++member) {
    const auto count =
        std::max(1L, std::lround(shares[member] / sum * mean_turns * static_cast<double>(shares.size())));
    for (long turn = 0; turn < count; ++turn) {
      turns.emplace_back((static_cast<double>(turn) + 0.5) / static_cast<double>(count), member);
    }
  }
  std::sort(turns.begin(), turns.end());
  std::vector<std::uint16_t> members(turns.size());
  std::transform(turns.begin(), turns.end(), members.begin(), [](auto turn) { return turn.second; });
  return members;
}

}  // namespace

/// Consecutive ranks, and the consecutive blocks that they take turns at. An index counts one rank's blocks.
struct Placement::Group {
  /// With equal shares: the member that begins a round, and a member's place in it.
  /// The rounds that with_sources() has added all begin with the last.
  Rank first_in(std::uint32_t round) const {
    return static_cast<Rank>(std::min<std::uint64_t>(round * drift >> 32, ranks - 1));
  }
  Rank turn_in(std::uint32_t round, Rank member) const {
    const Rank after_first = member - first_in(round);
    return std::min(after_first, after_first + ranks);  // whichever has not wrapped around
  }

  Rank rank_of(std::uint32_t block) const {
    const std::uint32_t nth = block - first_block;
    return first_rank + (turns != nullptr ? turns->member_of[nth % turns->length()]
                                          : (nth + first_in(nth / ranks)) % ranks);
  }

  std::uint32_t index_of(std::uint32_t block) const {
    const std::uint32_t nth = block - first_block;
    if (turns == nullptr) return nth / ranks;
    const std::uint32_t turn = nth % turns->length();
    return nth / turns->length() * turns->length_of(turns->member_of[turn]) + turns->index_of[turn];
  }

  std::uint32_t block_at(Rank rank, std::uint32_t index) const {
    const Rank member = rank - first_rank;
    if (turns == nullptr) return first_block + index * ranks + turn_in(index, member);
    const std::uint32_t length = turns->length_of(member);
    return first_block + index / length * turns->length() + turns->blocks_of[member][index % length];
  }

  std::uint32_t count_below(Rank rank, std::uint32_t block) const {
    const Rank member = rank - first_rank;
    const std::uint32_t nth = std::clamp(block, first_block, end_block) - first_block;
    if (turns == nullptr) return nth / ranks + (turn_in(nth / ranks, member) < nth % ranks ? 1 : 0);
    const std::vector<std::uint32_t>& own = turns->blocks_of[member];
    const auto in_last_round = std::ranges::lower_bound(own, nth % turns->length()) - own.begin();
    return static_cast<std::uint32_t>(nth / turns->length() * own.size() + in_last_round);
  }

  Rank first_rank;
  Rank ranks;
  std::uint32_t first_block;
  std::uint32_t end_block;
  std::uint64_t drift = 0;               ///< Of the first member, from round to round, in units of 2^-32.
  const detail::Turns* turns = nullptr;  ///< Null for equal shares.
};

struct Placement::Groups {
  std::vector<Group> each;
  std::deque<detail::Turns> turns;
  std::shared_ptr<const Groups> lender;  ///< Has the turns, after with_sources().
};

Placement Placement::round_robin(std::uint64_t sources, Rank processes) {
  return blocks(sources, processes, 1, max_processes);
}

Placement Placement::weighted(std::uint64_t sources, std::span<const double> shares) {
  return blocks(sources, shares, 1, max_processes);
}

Placement Placement::blocks(std::uint64_t sources, Rank processes, std::uint32_t block_size,
                            Rank group_size) {
  if (sources > max_sources)
    throw UsageError(fmt::format("{} sources are more than {}", sources, max_sources));
  if (processes == 0 || processes > max_processes) {
    throw UsageError(fmt::format("a run has 1 to {} processes, not {}", max_processes, processes));
  }
  if (block_size == 0 || group_size == 0)
    throw UsageError("a block needs at least one source, and a group at least one process");
  Placement placement;
  placement.sources_ = sources;
  placement.processes_ = processes;
  placement.block_size_ = block_size;
  placement.blocks_ = static_cast<std::uint32_t>((sources + block_size - 1) / block_size);
  placement.form_groups({}, group_size);
  return placement;
}

Placement Placement::blocks(std::uint64_t sources, std::span<const double> shares, std::uint32_t block_size,
                            Rank group_size) {
  const auto processes = static_cast<Rank>(std::min<std::size_t>(shares.size(), ~Rank{0}));
  Placement placement = blocks(sources, processes, block_size, group_size);
  if (!std::isfinite(sum_of(shares)) || *std::min_element(shares.begin(), shares.end()) <= 0) {
    throw UsageError("every share must be a positive number");
  }
  placement.form_groups(shares, group_size);
  return placement;
}

Placement Placement::of_shards(std::uint64_t sources, Rank processes, std::uint32_t block_size,
                               std::span<const Rank> owners) {
  // It keeps the number of groups, by which spikes are routed.
  Placement placement =
      blocks(sources, processes, block_size, block_size > 1 ? usual_group_size : max_processes);
  if (sources == 0) return placement;
  if (owners.empty() || std::ranges::max(owners) >= processes)
    throw UsageError(fmt::format("there must be shards, and each needs one of the {} ranks", processes));
  placement.deal_by({owners.begin(), owners.end()});
  return placement;
}

Placement Placement::custom(std::uint64_t sources, Rank processes,
                            const std::function<Rank(SourceId)>& rank_of) {
  Placement placement = round_robin(sources, processes);
  std::vector<std::uint16_t> ranks(sources);
  for (SourceId source = 0; source < sources; ++source) {
    const Rank rank = rank_of(source);
    if (rank >= processes) {
      throw UsageError(fmt::format("source {} is placed on rank {} of {}", source, rank, processes));
    }
    ranks[source] = static_cast<std::uint16_t>(rank);
  }
  if (sources > 0) placement.deal_by(std::move(ranks));
  return placement;
}

Placement Placement::with_sources(std::uint64_t sources) const {
  if (sources == sources_) return *this;
  Placement placement = blocks(sources, processes_, block_size_);
  placement.group_count_ = group_count_;
  placement.groups_ = nullptr;
  if (!groups_) return placement;
  if (placement.blocks_ < groups_->each.back().first_block)
    throw UsageError(fmt::format("a placement of {} sources cannot shrink to {}", sources_, sources));
  auto groups =
      std::make_shared<Groups>(Groups{groups_->each, {}, groups_->lender ? groups_->lender : groups_});
  groups->each.back().end_block = placement.blocks_;
  placement.groups_ = std::move(groups);
  return placement;
}

void Placement::deal_by(std::vector<std::uint16_t> owners) {
  auto groups = std::make_shared<Groups>();
  groups->each.push_back({0, processes_, 0, blocks_});
  groups->each[0].turns = &groups->turns.emplace_back(std::move(owners), processes_);
  groups_ = std::move(groups);
}

std::vector<Rank> Placement::shards() const {
  std::uint32_t count = blocks_;
  if (!groups_) {
    count = std::min(count, mean_turns * processes_);
  } else if (block_size_ == 1 && groups_->each.size() == 1) {
    count = std::min(count, groups_->each[0].turns->length());
  }
  std::vector<Rank> owners(count);
  for (std::uint32_t block = 0; block < count; ++block) owners[block] = rank_of(block * block_size_);
  return owners;
}

void Placement::form_groups(std::span<const double> shares, Rank group_size) {
  const Rank count = std::max<Rank>(1, (processes_ + group_size / 2) / group_size);
  group_count_ = count;
  if (count == 1 && shares.empty() && block_size_ == 1) return;
  auto groups = std::make_shared<Groups>();
  const double all = shares.empty() ? processes_ : sum_of(shares);
  double dealt = 0;
  Group group{};
  for (Rank nth = 0; nth < count; ++nth) {
    group.first_rank += group.ranks;
    group.ranks = (processes_ + count - 1 - nth) / count;
    if (shares.empty()) {
      dealt += group.ranks;
    } else {
      const std::span<const double> own = shares.subspan(group.first_rank, group.ranks);
      dealt = std::accumulate(own.begin(), own.end(), dealt);
      group.turns = &groups->turns.emplace_back(turns_by(own), group.ranks);
    }
    group.first_block = group.end_block;
    group.end_block = static_cast<std::uint32_t>(std::llround(dealt / all * blocks_));
    const std::uint64_t rounds = (group.end_block - group.first_block + group.ranks - 1) / group.ranks;
    if (block_size_ > 1 && rounds > 0) group.drift = (std::uint64_t{group.ranks} << 32) / rounds;
    groups->each.push_back(group);
  }
  groups_ = std::move(groups);
}

Placement::Group Placement::group_of_rank(Rank rank) const {
  if (!groups_) return {0, processes_, 0, blocks_};
  return std::ranges::upper_bound(groups_->each, rank, {}, &Group::first_rank)[-1];
}

Placement::Group Placement::group_of_block(std::uint32_t block) const {
  if (!groups_) return group_of_rank(0);
  return std::ranges::upper_bound(groups_->each, block, {}, &Group::first_block)[-1];
}

std::uint32_t Placement::count_on(Rank rank) const {
  return count_below(rank, static_cast<SourceId>(sources_));
}

std::uint32_t Placement::largest_count() const {
  std::uint32_t largest = 0;
  for (Rank rank = 0; rank < processes_; ++rank) largest = std::max(largest, count_on(rank));
  return largest;
}

Rank Placement::rank_of(SourceId source) const {
  if (!groups_) return source % processes_;
  const std::uint32_t block = source / block_size_;
  return group_of_block(block).rank_of(block);
}

std::uint32_t Placement::index_of(SourceId source) const {
  if (!groups_) return source / processes_;
  const std::uint32_t block = source / block_size_;
  return group_of_block(block).index_of(block) * block_size_ + source % block_size_;
}

SourceId Placement::source_at(Rank rank, std::uint32_t index) const {
  if (!groups_) return index * processes_ + rank;
  return group_of_rank(rank).block_at(rank, index / block_size_) * block_size_ + index % block_size_;
}

std::uint32_t Placement::count_below(Rank rank, SourceId source) const {
  const std::uint32_t in_block = source % block_size_;
  return group_of_rank(rank).count_below(rank, source / block_size_) * block_size_ +
         (in_block > 0 && rank_of(source - 1) == rank ? in_block : 0);
}

void Placement::name_sources(Rank rank, std::span<Spike> spikes) const {
  const Group group = group_of_rank(rank);
  if (!groups_) {
    for (Spike& spike : spikes) spike.source = spike.source * group.ranks + rank;
    return;
  }
  const std::uint32_t size = block_size_;
  const Divider by_size(size);
  for (Spike& spike : spikes) {
    const auto nth = static_cast<std::uint32_t>(by_size(spike.source));
    spike.source += (group.block_at(rank, nth) - nth) * size;
  }
}

Digest Placement::digest() const {
  Digest digest = mix(sources_ << 20 | processes_);
  if (block_size_ > 1) digest = mix(digest + block_size_);
  if (!groups_) return digest;
  for (const Group& group : groups_->each) {
    if (group.first_rank > 0)
      digest = mix(digest + (std::uint64_t{group.first_rank} << 32 | group.first_block));
    if (group.turns != nullptr) digest = checksum(std::as_bytes(std::span(group.turns->member_of)), digest);
  }
  return digest;
}

}  // namespace spikemux
