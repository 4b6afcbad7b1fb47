#include "spikemux/placement.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace spikemux {

/// The places of the first sources. Further ones repeat it.
struct Placement::Pattern {
  Pattern(std::vector<std::uint16_t> ranks, Rank processes)
      : rank_of(std::move(ranks)), sources_on(processes) {
    index_of.reserve(rank_of.size());
    for (SourceId source = 0; source < rank_of.size(); ++source) {
      std::vector<SourceId>& sources = sources_on[rank_of[source]];
      index_of.push_back(static_cast<std::uint32_t>(sources.size()));
      sources.push_back(source);
    }
  }

  std::uint32_t length() const { return static_cast<std::uint32_t>(rank_of.size()); }
  std::uint32_t length_on(Rank rank) const { return static_cast<std::uint32_t>(sources_on[rank].size()); }

  std::vector<std::uint16_t> rank_of;
  std::vector<std::uint32_t> index_of;
  std::vector<std::vector<SourceId>> sources_on;
};

Placement Placement::round_robin(std::uint64_t sources, Rank processes) {
  if (sources > max_sources)
    throw UsageError(fmt::format("{} sources are more than {}", sources, max_sources));
  if (processes == 0 || processes > max_processes) {
    throw UsageError(fmt::format("a run has 1 to {} processes, not {}", max_processes, processes));
  }
  Placement placement;
  placement.sources_ = sources;
  placement.processes_ = processes;
  return placement;
}

Placement Placement::weighted(std::uint64_t sources, std::span<const double> shares) {
  constexpr double mean_turns = 64;
  Placement placement =
      round_robin(sources, static_cast<Rank>(std::min<std::size_t>(shares.size(), ~Rank{0})));
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  if (!std::isfinite(sum) || *std::min_element(shares.begin(), shares.end()) <= 0) {
    throw UsageError("every share must be a positive number");
  }
  // Each process's turns lie evenly over the pattern, so that it gets its part of small populations too.
  std::vector<std::pair<double, std::uint16_t>> turns;
  for (Rank rank = 0; rank < shares.size(); ++rank) {
    const auto count = std::max(1L, std::lround(shares[rank] / sum * mean_turns * placement.processes_));
    for (long turn = 0; turn < count; ++turn) {
      turns.emplace_back((static_cast<double>(turn) + 0.5) / static_cast<double>(count), rank);
    }
  }
  std::sort(turns.begin(), turns.end());
  std::vector<std::uint16_t> ranks(turns.size());
  std::transform(turns.begin(), turns.end(), ranks.begin(), [](auto turn) { return turn.second; });
  placement.pattern_ = std::make_shared<Pattern>(std::move(ranks), placement.processes_);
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
  if (sources > 0) placement.pattern_ = std::make_shared<Pattern>(std::move(ranks), processes);
  return placement;
}

std::uint32_t Placement::count_on(Rank rank) const {
  if (!pattern_) return static_cast<std::uint32_t>((sources_ + processes_ - 1 - rank) / processes_);
  const std::vector<SourceId>& own = pattern_->sources_on[rank];
  const auto in_last_round =
      std::lower_bound(own.begin(), own.end(), sources_ % pattern_->length()) - own.begin();
  return static_cast<std::uint32_t>(sources_ / pattern_->length() * own.size() + in_last_round);
}

std::uint32_t Placement::largest_count() const {
  std::uint32_t largest = 0;
  for (Rank rank = 0; rank < processes_; ++rank) largest = std::max(largest, count_on(rank));
  return largest;
}

Rank Placement::rank_of(SourceId source) const {
  return pattern_ ? pattern_->rank_of[source % pattern_->length()] : source % processes_;
}

std::uint32_t Placement::index_of(SourceId source) const {
  if (!pattern_) return source / processes_;
  const std::uint32_t round = source / pattern_->length();
  const SourceId first = source % pattern_->length();
  return round * pattern_->length_on(pattern_->rank_of[first]) + pattern_->index_of[first];
}

SourceId Placement::source_at(Rank rank, std::uint32_t index) const {
  if (!pattern_) return index * processes_ + rank;
  const std::uint32_t length = pattern_->length_on(rank);
  return index / length * pattern_->length() + pattern_->sources_on[rank][index % length];
}

Digest Placement::digest() const {
  const Digest sizes = mix(sources_ << 20 | processes_);
  return pattern_ ? checksum(std::as_bytes(std::span(pattern_->rank_of)), sizes) : sizes;
}

}  // namespace spikemux
