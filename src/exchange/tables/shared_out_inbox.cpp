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

 private:
  /// Short claims balance the workers, but a claim must be worth its cost, and give long batches.
  static constexpr double fewest_claimed_deliveries = 2048;
  static constexpr double fewest_claimed_rows_per_type = 32;
  /// Bounds what a worker unpacks at a time.
  static constexpr double most_claimed_spikes = 1024;
  /// Delivering a spike takes about this many times as long as unpacking it.
  static constexpr std::size_t delivery_per_unpacking = 32;

  void divide(Part& part) override {
    std::size_t largest = 0;
    for (std::size_t block = 0; block < part.blocks; ++block) {
      largest = std::max(largest, router_.packed_count(part.first_block + block));
    }
    if (largest <= part.spikes / readers_.size() + part.spikes / delivery_per_unpacking) {
      part.lists.clear();
      plan_claims(part, part.blocks, static_cast<double>(part.spikes) / static_cast<double>(part.blocks));
    } else {
      plan_lists(part, 1);
      plan_claims(part, part.lists[0].size(), 1);
    }
  }

  /// Claims are ranges of `units`: of spikes if the part has a list, and else of blocks. They get shorter
  /// towards the end, so that the workers finish together.
  void plan_claims(Part& part, std::size_t units, double spikes_per_unit) {
    const std::size_t workers = readers_.size();
    const auto units_for = [&](double spikes) {
      return static_cast<std::size_t>(spikes / spikes_per_unit) + 1;
    };
    const std::size_t shortest = std::min(units_for(fewest_claimed_spikes_), (units + workers - 1) / workers);
    const std::size_t longest = std::max(shortest, units_for(most_claimed_spikes));
    part.claim_starts.assign(1, 0);
    for (std::size_t left = units; left > 0;) {
      // One claim for each worker takes half of what is left, or all if the next would be too short.
      const std::size_t share = (left + workers - 1) / workers;
      const std::size_t length = share < 2 * shortest ? share : std::min(share / 2, longest);
      for (std::size_t claim = 0; claim < workers && left > 0; ++claim) {
        left -= std::min(left, length);
        part.claim_starts.push_back(units - left);
      }
    }
    part.next_claim.store(workers, std::memory_order_relaxed);
  }

  /// A worker's first claim is the one with its number.
  bool claim(Worker worker, Part& part) override {
    Reader& reader = readers_[worker];
    if (reader.claims++ == 0) return take(part, worker, reader);
    const bool has_more = part.claim_starts.size() > readers_.size() + 1;
    return has_more && take(part, part.next_claim.fetch_add(1, std::memory_order_relaxed), reader);
  }

  bool take(const Part& part, std::size_t claim, Reader& reader) {
    if (claim + 1 >= part.claim_starts.size()) return false;
    const std::size_t first = part.claim_starts[claim];
    const std::size_t end = part.claim_starts[claim + 1];
    if (part.lists.empty()) {
      unpack(part.first_block + first, part.first_block + end, reader.scratch, reader);
      reader.unread = reader.scratch;
    } else {
      reader.unread = {source_boundary(part.lists[0], first), source_boundary(part.lists[0], end)};
    }
    return true;
  }

  /// The first position from `at` on that splits no source's spikes. The router keeps those adjacent.
  static const Spike* source_boundary(const std::vector<Spike>& list, std::size_t at) {
    while (at > 0 && at < list.size() && list[at].source == list[at - 1].source) ++at;
    return list.data() + at;
  }

  const double fewest_claimed_spikes_ =
      std::max(fewest_claimed_deliveries / tables_.synapses_per_source(),
               static_cast<double>(tables_.rows[0].sections().size()) / tables_.rows_per_source() *
                   fewest_claimed_rows_per_type);
};

/// Workers claim ranges of types as they become free, and take all spikes through each. Where sources use
/// many types, that gives far longer batches than claiming spikes would.
class TypeSharingInbox final : public CompressedInbox {
 public:
  TypeSharingInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options,
                   Workers& workers, std::vector<TypeRange> claims)
      : CompressedInbox(tables, router, options, workers), claims_(std::move(claims)) {}

 private:
  void divide(Part& part) override {
    plan_lists(part, readers_.size());
    part.next_claim.store(readers_.size(), std::memory_order_relaxed);
  }

  /// A worker's first claim is the one with its number.
  bool claim(Worker worker, Part& part) override {
    Reader& reader = readers_[worker];
    if (reader.claims > 0 && next_slice(part, reader)) return true;
    const std::size_t claim =
        reader.claims++ == 0 ? worker : part.next_claim.fetch_add(1, std::memory_order_relaxed);
    if (claim >= claims_.size()) return false;
    reader.types = claims_[claim];
    reader.slice = 0;
    return true;
  }

  std::vector<TypeRange> claims_;
};

/// Ranges with about equally many synapses, at least one for each worker. None if they would be uneven, or if
/// looking up every spike for each would not pay.
std::vector<TypeRange> type_claims(const Tables& tables) {
  double in_dense_blocks = 0;
  double packed = 0;
  for (const Section& section : tables.rows[0].sections()) {
    in_dense_blocks += section.unpacked();
    packed += section.packed;
  }
  const std::vector<Slot>& slots = tables.slot_counts;
  const Slot all_slots = tables.slots();
  const std::size_t count = type_claims_for(tables.workers, tables.rows_per_source());
  // Only dense blocks can be looked up by type.
  if (count == 0 || packed * static_cast<double>(count) >= 2 * in_dense_blocks) return {};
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
