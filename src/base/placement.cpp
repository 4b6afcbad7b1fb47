#include "spikemux/placement.hpp"

#include <fmt/core.h>

#include <vector>

namespace spikemux {

struct Placement::Lists {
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

Placement Placement::custom(std::uint64_t sources, Rank processes,
                            const std::function<Rank(SourceId)>& rank_of) {
  Placement placement = round_robin(sources, processes);
  auto lists = std::make_shared<Lists>();
  lists->rank_of.reserve(sources);
  lists->index_of.reserve(sources);
  lists->sources_on.resize(processes);
  for (SourceId source = 0; source < sources; ++source) {
    const Rank rank = rank_of(source);
    if (rank >= processes) {
      throw UsageError(fmt::format("source {} is placed on rank {} of {}", source, rank, processes));
    }
    lists->rank_of.push_back(static_cast<std::uint16_t>(rank));
    lists->index_of.push_back(static_cast<std::uint32_t>(lists->sources_on[rank].size()));
    lists->sources_on[rank].push_back(source);
  }
  placement.lists_ = std::move(lists);
  return placement;
}

std::uint32_t Placement::count_on(Rank rank) const {
  return static_cast<std::uint32_t>(lists_ ? lists_->sources_on[rank].size()
                                           : (sources_ + processes_ - 1 - rank) / processes_);
}

Rank Placement::rank_of(SourceId source) const {
  return lists_ ? lists_->rank_of[source] : source % processes_;
}

std::uint32_t Placement::index_of(SourceId source) const {
  return lists_ ? lists_->index_of[source] : source / processes_;
}

SourceId Placement::source_at(Rank rank, std::uint32_t index) const {
  return lists_ ? lists_->sources_on[rank][index] : index * processes_ + rank;
}

Digest Placement::digest() const {
  const Digest sizes = mix(sources_ << 20 | processes_);
  return lists_ ? checksum(std::as_bytes(std::span(lists_->rank_of)), sizes) : sizes;
}

}  // namespace spikemux
