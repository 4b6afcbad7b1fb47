// Blocks of spikes that were admitted together, and the two ways for workers to go through them.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "exchange/group/buffers.hpp"
#include "exchange/routing/spike_router.hpp"
#include "exchange/tables/lookup/tables.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {

/// So many spikes reach about enough rows to overlap their cache misses, and few enough for the cache.
inline std::size_t spikes_per_lookup(const Tables& tables) {
  constexpr double rows_per_lookup = 256;
  const double spikes = rows_per_lookup * static_cast<double>(tables.size()) / tables.rows_per_source();
  return static_cast<std::size_t>(std::clamp<double>(spikes, 16, SparseIndex::most_spikes));
}

/// What one thread needs to read parts.
struct alignas(page_bytes) InboxReader {
  /// Replaces `spikes` by those of the router's blocks from `first` up to `end`.
  void unpack(const SpikeRouter& router, std::size_t first, std::size_t end, std::vector<Spike>& spikes) {
    spikes.clear();
    router.unpack(first, end, spikes);
    entries += spikes.size();
    group::shrink_after_burst(spikes);
  }

  /// Takes unread spikes until the batcher is full.
  void look_up(const Tables& tables, Worker worker, std::size_t at_once, Batcher& batcher) {
    while (!unread.empty() && !batcher.full()) {
      const std::span<const Spike> spikes = unread.first(std::min(unread.size(), at_once));
      tables.find(worker, spikes, types, batcher);
      unread = unread.subspan(spikes.size());
    }
  }

  std::size_t part = 0;
  std::size_t slice = 0;  ///< How many it has taken of that part.
  std::span<const Spike> unread;
  TypeRange types;  ///< That `unread` is for.
  std::vector<Spike> scratch;
  std::vector<std::size_t> bucket_ends;
  std::uint64_t entries = 0;  ///< That it unpacked itself.
  /// The cache lines that led to the last interval's first spikes, and some with those.
  std::array<const void*, 7> first_lines{};
};

class AdmittedPart {
 public:
  struct Blocks {
    Interval interval;
    std::size_t first = 0;
    std::span<const std::size_t> counts;  ///< Of each one's spikes, unwanted ones too. Valid during divide().
    std::size_t spikes = 0;               ///< Their sum.
  };

  virtual ~AdmittedPart() = default;
  /// Before any worker sees the part.
  virtual void divide(const Blocks& blocks, InboxReader& admitter) = 0;
  /// Gives the reader more unread spikes, or perhaps none. False once there are no more.
  virtual bool next_slice(InboxReader& reader) = 0;
  virtual std::size_t bytes() const = 0;
};

/// For tables that each worker has for itself: every worker reads all spikes.
std::unique_ptr<AdmittedPart> make_part_by_target(const Tables& tables, const SpikeRouter& router,
                                                  std::uint64_t sources);
/// For one table that several workers share: each spike is read by whichever worker is free. It keeps
/// the spike_costs() by reference.
std::unique_ptr<AdmittedPart> make_part_by_source(const Tables& tables, const SpikeRouter& router,
                                                  std::span<const std::uint32_t> costs);

/// For such a table, by rank: for how many mean spikes one of its own counts, and at least 1. Where processes
/// hold patches of a sheet, a few neighbours bring most of the work. Empty if nearly all sources are heard.
std::vector<std::uint32_t> spike_costs(const Tables& tables, const Placement& placement);

}  // namespace spikemux::tables
