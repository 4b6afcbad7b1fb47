// Sharing::by_source: two ways for workers to divide the rows that an interval reaches.
#include <algorithm>
#include <atomic>
#include <utility>

#include "exchange/tables/compressed_inbox.hpp"
#include "exchange/tables/costs.hpp"

namespace spikemux::tables {
namespace {

/// Workers claim parts of the spikes as they become free, and never split a source's. Where the senders'
/// blocks are small enough to serve as such parts, the workers unpack them too, so that no core waits for
/// that.
class SpikeSharingInbox final : public CompressedInbox {
 public:
  using CompressedInbox::CompressedInbox;

  bool empty() const override { return claim_starts_.size() < 2; }
  void rewind(Worker worker) override {
    readers_[worker].unread = {};
    readers_[worker].has_claimed = false;
  }

 private:
  /// Short claims balance the workers, but a claim must be worth its cost, and give long batches.
  static constexpr double fewest_claimed_deliveries = 2048;
  static constexpr double fewest_claimed_rows_per_type = 32;
  /// Bounds what a worker unpacks at a time.
  static constexpr double most_claimed_spikes = 1024;
  /// Delivering a spike takes about this many times as long as unpacking it.
  static constexpr std::size_t delivery_per_unpacking = 32;

  void take_blocks() override {
    const std::size_t blocks = router_.packed_blocks();
    const std::size_t spikes = packed_spikes();
    std::size_t largest = 0;
    for (std::size_t block = 0; block < blocks; ++block)
      largest = std::max(largest, router_.packed_count(block));
    packed_ = largest <= spikes / readers_.size() + spikes / delivery_per_unpacking;
    if (!packed_) unpack_blocks();

    const std::size_t parts = packed_ ? blocks : received_.size();
    divide(parts, packed_ && blocks > 0 ? static_cast<double>(spikes) / static_cast<double>(blocks) : 1);
  }

  /// Claims get shorter towards the end, so that the workers finish together.
  void divide(std::size_t parts, double spikes_per_part) {
    const std::size_t workers = readers_.size();
    const auto parts_for = [&](double spikes) {
      return static_cast<std::size_t>(spikes / spikes_per_part) + 1;
    };
    const std::size_t shortest = std::min(parts_for(fewest_claimed_spikes_), (parts + workers - 1) / workers);
    const std::size_t longest = std::max(shortest, parts_for(most_claimed_spikes));
    claim_starts_.assign(1, 0);
    for (std::size_t left = parts; left > 0;) {
      // One claim for each worker takes half of what is left, or all if the next would be too short.
      const std::size_t share = (left + workers - 1) / workers;
      const std::size_t length = share < 2 * shortest ? share : std::min(share / 2, longest);
      for (std::size_t claim = 0; claim < workers && left > 0; ++claim) {
        left -= std::min(left, length);
        claim_starts_.push_back(parts - left);
      }
    }
    next_claim_.store(workers, std::memory_order_relaxed);
  }

  /// A worker's first claim is the one with its number.
  bool claim(Worker worker) override {
    Reader& reader = readers_[worker];
    if (!std::exchange(reader.has_claimed, true)) return take(worker, reader);
    const bool has_more = claim_starts_.size() > readers_.size() + 1;
    return has_more && take(next_claim_.fetch_add(1, std::memory_order_relaxed), reader);
  }

  bool take(std::size_t claim, Reader& reader) {
    if (claim + 1 >= claim_starts_.size()) return false;
    const std::size_t first = claim_starts_[claim];
    const std::size_t end = claim_starts_[claim + 1];
    if (packed_) {
      reader.unpacked.clear();
      for (std::size_t block = first; block < end; ++block) router_.unpack(block, reader.unpacked);
      reader.entries += reader.unpacked.size();
      reader.unread = reader.unpacked;
    } else {
      reader.unread = {source_boundary(first), source_boundary(end)};
    }
    return true;
  }

  /// The first position from `at` on that splits no source's spikes. The router keeps those adjacent.
  const Spike* source_boundary(std::size_t at) const {
    while (at > 0 && at < received_.size() && received_[at].source == received_[at - 1].source) ++at;
    return received_.data() + at;
  }

  const double fewest_claimed_spikes_ =
      std::max(fewest_claimed_deliveries / tables_.synapses_per_source(),
               static_cast<double>(tables_.rows[0].sections().size()) / tables_.rows_per_source() *
                   fewest_claimed_rows_per_type);
  bool packed_ = false;
  std::vector<std::size_t> claim_starts_;  // and the end: blocks if packed_, else spikes
  alignas(64) std::atomic<std::size_t> next_claim_{0};
};

/// Workers claim ranges of types as they become free, and take all spikes through each. Where sources use
/// many types, that gives far longer batches than claiming spikes would.
class TypeSharingInbox final : public CompressedInbox {
 public:
  TypeSharingInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options,
                   Workers& workers, std::vector<TypeRange> claims)
      : CompressedInbox(tables, router, options, workers), claims_(std::move(claims)) {}

  bool empty() const override { return received_.empty(); }
  void rewind(Worker worker) override {
    readers_[worker].unread = received_;
    readers_[worker].types = claims_[worker];
  }

 private:
  void take_blocks() override {
    unpack_blocks();
    next_claim_.store(readers_.size(), std::memory_order_relaxed);
  }

  bool claim(Worker worker) override {
    const std::size_t claim = next_claim_.fetch_add(1, std::memory_order_relaxed);
    if (claim >= claims_.size()) return false;
    readers_[worker].unread = received_;
    readers_[worker].types = claims_[claim];
    return true;
  }

  std::vector<TypeRange> claims_;
  alignas(64) std::atomic<std::size_t> next_claim_{0};
};

/// Ranges with about equally many synapses, at least one for each worker. None if they would be uneven, or if
/// looking up every spike for each would not pay.
std::vector<TypeRange> type_claims(const Tables& tables) {
  double in_strips = 0;
  double packed = 0;
  for (const Section& section : tables.rows[0].sections()) {
    in_strips += section.unpacked();
    packed += section.packed;
  }
  const std::vector<Slot>& slots = tables.slot_counts;
  const Slot all_slots = tables.slots();
  const std::size_t count = type_claims_for(tables.workers, tables.rows_per_source());
  // Only strips can be looked up by type.
  if (count == 0 || packed * static_cast<double>(count) >= 2 * in_strips) return {};
  if (*std::max_element(slots.begin(), slots.end()) > all_slots / count / 3) return {};

  std::vector<TypeRange> claims;
  SynapseType type = 0;
  Slot taken = 0;
  while (claims.size() < count) {
    const SynapseType first = type;
    for (; taken < all_slots * (claims.size() + 1) / count; ++type) taken += slots[type];
    claims.push_back({first, type});
  }
  return claims;
}

}  // namespace

std::unique_ptr<Inbox> make_shared_out_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers) {
  std::vector<TypeRange> claims = type_claims(tables);
  if (claims.empty()) return std::make_unique<SpikeSharingInbox>(tables, router, options, workers);
  return std::make_unique<TypeSharingInbox>(tables, router, options, workers, std::move(claims));
}

}  // namespace spikemux::tables
