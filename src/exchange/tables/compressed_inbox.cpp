#include "exchange/tables/compressed_inbox.hpp"

#include <algorithm>

#include "exchange/group/buffers.hpp"

namespace spikemux::tables {
namespace {

/// So many spikes reach about enough rows to overlap their cache misses, and few enough for the cache.
std::size_t spikes_per_lookup(const Tables& tables) {
  constexpr double rows_per_lookup = 256;
  const double spikes = rows_per_lookup * static_cast<double>(tables.rows.size()) / tables.rows_per_source();
  return static_cast<std::size_t>(std::clamp<double>(spikes, 16, SparseIndex::most_spikes));
}

double spikes_for(double deliveries_per_worker, const Tables& tables, const Placement& placement) {
  const auto synapses = static_cast<double>(tables.slots() + 1);
  return deliveries_per_worker * tables.workers * static_cast<double>(placement.sources()) / synapses;
}

}  // namespace

CompressedInbox::CompressedInbox(const Tables& tables, SpikeRouter& router, const ExchangeOptions& options,
                                 Workers& workers)
    : tables_(tables),
      router_(router),
      readers_(tables.workers),
      spikes_per_lookup_(spikes_per_lookup(tables)),
      sources_(options.placement.sources()),
      fewest_early_spikes_(spikes_for(options.fewest_early_deliveries, tables, options.placement)),
      workers_(workers) {}

void CompressedInbox::connect() { router_.subscribe(tables_.wanted(sources_, workers_).words()); }

Ballot CompressedInbox::exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                                 const SpikeRouter::IdleWork& idle, const std::function<void()>& early) {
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

bool CompressedInbox::gather(Worker worker, Batcher& batcher) {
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

std::uint64_t CompressedInbox::entries() const {
  std::uint64_t total = entries_;
  for (const Reader& reader : readers_) total += reader.entries;
  return total;
}

std::size_t CompressedInbox::buffer_bytes() const {
  std::size_t spikes = received_.capacity();
  for (const Reader& reader : readers_) spikes += reader.unpacked.capacity();
  return spikes * sizeof(Spike);
}

std::size_t CompressedInbox::packed_spikes() const {
  std::size_t spikes = 0;
  for (std::size_t block = 0; block < router_.packed_blocks(); ++block) spikes += router_.packed_count(block);
  return spikes;
}

void CompressedInbox::unpack_blocks() {
  group::shrink_after_burst(received_);
  received_.clear();
  for (std::size_t block = 0; block < router_.packed_blocks(); ++block) router_.unpack(block, received_);
  entries_ += received_.size();
}

std::unique_ptr<Inbox> make_compressed_inbox(const Tables& tables, SpikeRouter& router,
                                             const ExchangeOptions& options, Workers& workers) {
  return tables.hands_over() ? make_shared_out_inbox(tables, router, options, workers)
                             : make_broadcast_inbox(tables, router, options, workers);
}

}  // namespace spikemux::tables
