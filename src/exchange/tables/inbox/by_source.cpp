// Sharing::by_source. Workers claim spikes as they become free, and unpack what they claim. Claims get
// shorter towards the end, so that the workers finish together. None splits a source's spikes.
//
// Where a source has dense rows of many types, a worker's few spikes would give batches of a row or two. A
// claim is then all spikes, for a band of types.
#include <algorithm>
#include <atomic>
#include <cmath>
#include <deque>

#include "base/spin.hpp"
#include "exchange/tables/inbox/part.hpp"

namespace spikemux::tables {
namespace {

/// A claim must be worth the chain of cache misses that it begins with, and give long batches.
constexpr double fewest_claimed_deliveries = 4096;
constexpr double fewest_claimed_rows_per_type = 32;
/// Bounds what a worker unpacks for itself.
constexpr std::size_t most_claimed_spikes = 2048;

std::size_t fewest_claimed_spikes(const Tables& tables) {
  const double types_per_row =
      static_cast<double>(tables.rows[0].sections().size()) / tables.rows_per_source();
  const double for_batches = types_per_row * fewest_claimed_rows_per_type * tables.synapses_per_source();
  // Long rows make long batches by themselves.
  const double deliveries = std::clamp(for_batches, fewest_claimed_deliveries, 4 * fewest_claimed_deliveries);
  return static_cast<std::size_t>(deliveries / tables.synapses_per_source());
}

/// With about equally many synapses each. None if they would be uneven, or not repay a look-up of every
/// spike.
std::vector<TypeRange> bands_of_types(const Tables& tables) {
  constexpr double fewest_rows_per_lookup = 4;
  constexpr double most_bands_per_worker = 2;
  const double rows_per_worker = tables.rows_per_source() / tables.workers;
  const std::size_t count =
      tables.workers *
      static_cast<std::size_t>(std::min(rows_per_worker / fewest_rows_per_lookup, most_bands_per_worker));
  double dense = 0;
  double packed = 0;
  for (const Section& section : tables.rows[0].sections()) {
    dense += section.unpacked();
    packed += section.packed;
  }
  // Every band must search all of a source's packed rows.
  if (count == 0 || packed * static_cast<double>(count) >= 2 * dense) return {};
  const Slot all_slots = tables.slots();
  if (std::ranges::max(tables.slot_counts) > all_slots / count / 3) return {};

  std::vector<TypeRange> bands;
  SynapseType type = 0;
  for (Slot taken = 0; bands.size() < count;) {
    const SynapseType first = type;
    while (taken < all_slots * (bands.size() + 1) / count) taken += tables.slot_counts[type++];
    bands.push_back({first, type});
  }
  return bands;
}

/// Blocks that several claims have in common. The first to need them unpacks them for all.
struct alignas(64) SharedBlocks {
  enum class State { packed, unpacking, ready };

  /// As far into the wanted spikes as `place` is into all, or further, so as to split no source's.
  const Spike* boundary(std::size_t place) const {
    const std::size_t at = place * spikes.size() / count;
    if (at == 0) return spikes.data();
    // One source may have millions, across thousands of claims.
    return std::partition_point(spikes.data() + at, spikes.data() + spikes.size(),
                                [&](const Spike& each) { return each.source == spikes[at - 1].source; });
  }

  std::atomic<State> state = State::packed;
  std::size_t first = 0;
  std::size_t end = 0;
  std::size_t count = 0;  ///< Of their spikes, unwanted ones too, each as often as it costs.
  std::vector<Spike> spikes;
};

/// The blocks from `first` up to `end`, or else those places among the spikes of shared blocks.
struct Claim {
  std::size_t first;
  std::size_t end;
  SharedBlocks* shared = nullptr;
  TypeRange types = {};
};

class PartBySource final : public AdmittedPart {
 public:
  PartBySource(const Tables& tables, const SpikeRouter& router, std::span<const std::uint32_t> costs)
      : router_(router),
        costs_(costs),
        workers_(tables.workers),
        fewest_claimed_spikes_(fewest_claimed_spikes(tables)),
        bands_(bands_of_types(tables)) {}

  void divide(const Blocks& blocks, InboxReader& /*admitter*/) override {
    claims_.clear();
    used_shared_ = 0;
    bands_.empty() ? divide_spikes(blocks) : divide_types(blocks);
    shared_.resize(std::min(shared_.size(), 2 * used_shared_ + 1));  // after a burst
    next_claim_.store(0, std::memory_order_relaxed);
  }

  bool next_slice(InboxReader& reader) override {
    // Looking first keeps the line shared among those that only learn of the end.
    if (reader.slice++ > 0 && next_claim_.load(std::memory_order_relaxed) >= claims_.size()) return false;
    const std::size_t index = next_claim_.fetch_add(1, std::memory_order_relaxed);
    if (index >= claims_.size()) return false;
    const Claim claim = claims_[index];
    reader.types = claim.types;
    if (claim.shared == nullptr) {
      reader.unpack(router_, claim.first, claim.end, reader.scratch);
      reader.unread = reader.scratch;
    } else {
      await_unpacked(*claim.shared, reader);
      reader.unread = {claim.shared->boundary(claim.first), claim.shared->boundary(claim.end)};
    }
    return true;
  }

  std::size_t bytes() const override {
    std::size_t bytes = claims_.capacity() * sizeof(Claim);
    for (const SharedBlocks& shared : shared_)
      bytes += sizeof shared + shared.spikes.capacity() * sizeof(Spike);
    return bytes;
  }

 private:
  SharedBlocks& share(std::size_t first, std::size_t end, std::size_t count) {
    if (used_shared_ == shared_.size()) shared_.emplace_back();
    SharedBlocks& shared = shared_[used_shared_++];
    shared.first = first;
    shared.end = end;
    shared.count = count;
    shared.state.store(SharedBlocks::State::packed, std::memory_order_relaxed);
    return shared;
  }

  std::size_t cost_of(const Blocks& blocks, std::size_t index) const {
    return blocks.counts[index] * (costs_.empty() ? 1 : costs_[router_.packed_origin(blocks.first + index)]);
  }

  void divide_spikes(const Blocks& blocks) {
    std::size_t left = 0;
    for (std::size_t index = 0; index < blocks.counts.size(); ++index) left += cost_of(blocks, index);
    const std::size_t shortest = std::min(fewest_claimed_spikes_, left / workers_) + 1;
    // A claim for each worker takes about half of what is left.
    const auto length = [&] {
      return std::max(shortest, std::min(left / (2 * workers_), most_claimed_spikes));
    };
    std::size_t room = 0;  // in the last claim, if that is of whole blocks
    for (std::size_t index = 0; index < blocks.counts.size(); ++index) {
      const std::size_t block = blocks.first + index;
      const std::size_t count = cost_of(blocks, index);
      const std::size_t left_after = left - count;
      if (count / 2 < room) {
        ++claims_.back().end;
      } else if (room = length(); count <= room + room / 2) {
        claims_.push_back({block, block + 1});
      } else {
        SharedBlocks& divided = share(block, block + 1, count);
        for (std::size_t first = 0; first < count; first = claims_.back().end) {
          left = left_after + count - first;
          claims_.push_back({first, count - first <= length() * 3 / 2 ? count : first + length(), &divided});
        }
      }
      room -= std::min(room, count);
      left = left_after;
    }
  }

  void divide_types(const Blocks& blocks) {
    SharedBlocks& all = share(blocks.first, blocks.first + blocks.counts.size(), blocks.spikes);
    for (const TypeRange band : bands_) claims_.push_back({0, blocks.spikes, &all, band});
  }

  /// Waiting for another worker's unpacking takes no longer than repeating it would.
  void await_unpacked(SharedBlocks& shared, InboxReader& reader) const {
    using enum SharedBlocks::State;
    const auto is_ready = [&] { return shared.state.load(std::memory_order_acquire) == ready; };
    if (is_ready()) return;
    if (SharedBlocks::State expected = packed; !shared.state.compare_exchange_strong(expected, unpacking)) {
      while (!spin_until(std::chrono::milliseconds(2), is_ready)) continue;
      return;
    }
    try {
      reader.unpack(router_, shared.first, shared.end, shared.spikes);
    } catch (...) {
      shared.spikes.clear();
      shared.state = ready;
      throw;
    }
    shared.state = ready;
  }

  const SpikeRouter& router_;
  std::span<const std::uint32_t> costs_;
  std::size_t workers_;
  std::size_t fewest_claimed_spikes_;
  std::vector<TypeRange> bands_;
  std::vector<Claim> claims_;
  std::deque<SharedBlocks> shared_;
  std::size_t used_shared_ = 0;
  alignas(64) std::atomic<std::size_t> next_claim_ = 0;
};

}  // namespace

std::unique_ptr<AdmittedPart> make_part_by_source(const Tables& tables, const SpikeRouter& router,
                                                  std::span<const std::uint32_t> costs) {
  return std::make_unique<PartBySource>(tables, router, costs);
}

std::vector<std::uint32_t> spike_costs(const Tables& tables, const Placement& placement) {
  if (!tables.hands_over() || tables.wanted_sources > placement.sources() / 4 * 3) return {};
  std::vector<double> synapses(placement.processes());
  for (const Section& section : tables.rows[0].sections()) {
    tables.rows[0].for_each_row(section, [&](const Row& row, bool /*is_dense*/) {
      synapses[placement.rank_of(row.source)] += row.count;
    });
  }
  const double mean = tables.synapses_per_source();
  std::vector<std::uint32_t> costs(synapses.size());
  for (Rank rank = 0; rank < costs.size(); ++rank)
    costs[rank] = std::max(1L, std::lround(synapses[rank] / (placement.count_on(rank) + 1) / mean));
  return costs;
}

}  // namespace spikemux::tables
