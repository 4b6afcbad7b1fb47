// Compression::on and automatic. An entry names its source, and the receiver looks up the rows.
#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>
#include <utility>

#include "exchange/group/buffers.hpp"
#include "exchange/tables/costs.hpp"
#include "exchange/tables/inbox.hpp"

namespace spikemux::tables {
namespace {

/// So many spikes reach about enough rows to overlap their cache misses, and few enough for the cache.
std::size_t spikes_per_lookup(const Tables& tables) {
  constexpr double rows_per_lookup = 256;
  const double spikes = rows_per_lookup * static_cast<double>(tables.rows.size()) / tables.rows_per_source();
  return static_cast<std::size_t>(std::clamp<double>(spikes, 16, SparseIndex::most_spikes));
}

double spikes_for(double deliveries_per_worker, const Tables& tables, const Placement& placement) {
  const double synapses = std::accumulate(tables.slot_counts.begin(), tables.slot_counts.end(), 1.0);
  return deliveries_per_worker * tables.workers * static_cast<double>(placement.sources()) / synapses;
}

class CompressedInbox : public Inbox {
 public:
  CompressedInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options, Workers& workers)
      : tables_(tables),
        router_(router),
        readers_(tables.workers),
        spikes_per_lookup_(spikes_per_lookup(tables)),
        sources_(options.placement.sources()),
        fewest_early_spikes_(spikes_for(options.fewest_early_deliveries, tables, options.placement)),
        workers_(workers) {}

  void connect() override { router_.subscribe(tables_.wanted(sources_, workers_).words()); }

  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                  const SpikeRouter::IdleWork& idle, const std::function<void()>& early) override {
    interval_ = interval;
    const SpikeRouter::EarlyWork offer = [this, &early] {
      if (static_cast<double>(packed_spikes()) < fewest_early_spikes_) return false;
      timed([&] { take_blocks(); });
      early();
      return true;
    };
    const Ballot tally = router_.exchange_packed(interval, fired, ballot, idle, early ? offer : nullptr);
    timed([&] { take_blocks(); });
    return tally;
  }

  bool gather(Worker worker, Batcher& batcher) override {
    batcher.restart();
    std::span<const Spike>& unread = readers_[worker].unread;
    if (unread.empty() && !claim(worker)) return false;
    const std::size_t table = tables_.table_of(worker);
    while (!unread.empty() && !batcher.full()) {
      const std::span<const Spike> spikes = unread.first(std::min(unread.size(), spikes_per_lookup_));
      tables_.indices[table].strips.find(spikes, readers_[worker].types, tables_.rows[table], batcher);
      tables_.indices[table].sparse.find(spikes, readers_[worker].types, batcher);
      unread = unread.subspan(spikes.size());
    }
    return true;
  }

  std::uint64_t entries() const override {
    std::uint64_t total = entries_;
    for (const Reader& reader : readers_) total += reader.entries;
    return total;
  }

  std::size_t table_bytes() const override { return 0; }

  std::size_t buffer_bytes() const override {
    std::size_t spikes = received_.capacity();
    for (const Reader& reader : readers_) spikes += reader.unpacked.capacity();
    return spikes * sizeof(Spike);
  }

 protected:
  struct alignas(64) Reader {
    std::span<const Spike> unread;
    TypeRange types;  ///< Those to deliver them to.
    std::vector<Spike> unpacked;
    bool has_claimed = false;
    std::uint64_t entries = 0;  ///< That it unpacked itself.
  };

  /// Gives the worker more unread spikes, or perhaps none. False once there are no more.
  virtual bool claim(Worker worker) = 0;
  /// Makes the router's blocks what the workers will read.
  virtual void take_blocks() = 0;

  std::uint64_t sources() const { return sources_; }

  std::size_t packed_spikes() const {
    std::size_t spikes = 0;
    for (std::size_t block = 0; block < router_.packed_blocks(); ++block)
      spikes += router_.packed_count(block);
    return spikes;
  }

  void unpack_blocks() {
    group::shrink_after_burst(received_);
    received_.clear();
    for (std::size_t block = 0; block < router_.packed_blocks(); ++block) router_.unpack(block, received_);
    entries_ += received_.size();
  }

  const Tables& tables_;
  SpikeRouter& router_;
  std::vector<Spike> received_;
  std::vector<Reader> readers_;  // by worker
  Interval interval_;

 private:
  std::uint64_t entries_ = 0;
  std::size_t spikes_per_lookup_;
  std::uint64_t sources_;
  double fewest_early_spikes_;
  Workers& workers_;
};

/// Every worker looks up all spikes in a table of its own.
class BroadcastInbox final : public CompressedInbox {
 public:
  using CompressedInbox::CompressedInbox;

  bool empty() const override { return received_.empty(); }
  void rewind(Worker worker) override { readers_[worker].unread = received_; }

  std::size_t buffer_bytes() const override {
    return CompressedInbox::buffer_bytes() + sorted_.capacity() * sizeof(Spike) +
           starts_.capacity() * sizeof(std::size_t);
  }

 private:
  bool claim(Worker) override { return false; }

  void take_blocks() override {
    unpack_blocks();
    if (row_length_ >= long_row) {
      sort_by_step();
    } else if (row_length_ >= shortest_sorted_row && router_.packed_blocks() > 1) {
      sort_by_source();
    }
  }

  /// The host's input for a few steps then stays in the cache, instead of the whole interval's.
  void sort_by_step() {
    if (received_.size() < 4 * std::size_t{interval_.steps()}) return;
    sort(interval_.steps(), [first = interval_.first](Spike spike) { return spike.step - first; });
  }

  /// Roughly. Rows are then read in the order of their addresses, which makes finding their pages cheap.
  void sort_by_source() {
    constexpr std::size_t most_buckets = 16384;
    const std::size_t buckets = std::clamp<std::size_t>(received_.size() / 2, 1, most_buckets);
    const unsigned shift = std::bit_width(sources() / buckets);
    sort((sources() >> shift) + 1, [shift](Spike spike) { return std::uint64_t{spike.source} >> shift; });
  }

  /// Stable, so a source's steps still ascend.
  template <class BucketOf>
  void sort(std::size_t buckets, BucketOf bucket_of) {
    starts_.assign(buckets, 0);
    for (const Spike spike : received_) ++starts_[bucket_of(spike)];
    std::exclusive_scan(starts_.begin(), starts_.end(), starts_.begin(), std::size_t{0});
    sorted_.reserve(received_.size());
    sorted_.resize(received_.size());
    for (const Spike spike : received_) sorted_[starts_[bucket_of(spike)]++] = spike;
    received_.swap(sorted_);
  }

  /// In synapses for each source and worker. Below the first, no order repays the sorting.
  static constexpr double shortest_sorted_row = 2;
  static constexpr double long_row = 128;

  const double row_length_ = tables_.synapses_per_source() / tables_.workers;
  std::vector<Spike> sorted_;
  std::vector<std::size_t> starts_;
};

/// Workers claim parts of the spikes as they become free, and never split a source's. Where the senders'
/// blocks are small enough to serve as such parts, the workers unpack them too, so that no core waits for
/// that.
class SharedOutInbox final : public CompressedInbox {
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
  const Slot all_slots = std::accumulate(slots.begin(), slots.end(), Slot{0});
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

std::unique_ptr<Inbox> make_compressed_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers) {
  if (!tables.hands_over()) return std::make_unique<BroadcastInbox>(tables, router, options, workers);
  std::vector<TypeRange> claims = type_claims(tables);
  if (claims.empty()) return std::make_unique<SharedOutInbox>(tables, router, options, workers);
  return std::make_unique<TypeSharingInbox>(tables, router, options, workers, std::move(claims));
}

}  // namespace spikemux::tables
