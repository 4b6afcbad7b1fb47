#include <algorithm>
#include <atomic>
#include <numeric>

#include "exchange/tables/inbox.hpp"

namespace spikemux::tables {
namespace {

/// Enough to overlap their cache misses.
constexpr std::size_t spikes_per_lookup = 64;
/// More claims balance the workers better, but make shorter batches.
constexpr std::size_t claims_per_worker = 4;
constexpr std::size_t longest_claim = 512;

class CompressedInbox final : public Inbox {
 public:
  CompressedInbox(const Tables& tables, SpikeRouter& router, const Placement& placement, Workers& workers)
      : tables_(tables), router_(router), sources_(placement.sources()), workers_(workers) {}

  void connect() override { router_.subscribe(tables_.wanted(sources_, workers_).words()); }

  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot,
                  const SpikeRouter::IdleWork& idle) override {
    const Ballot tally = router_.exchange(interval, fired, ballot, received_, idle);
    if (is_shared_out()) {
      claim_length_ = std::min(received_.size() / (tables_.workers * claims_per_worker) + 1, longest_claim);
      unclaimed_.store(0, std::memory_order_relaxed);
    } else {
      timed([&] { sort_by_step(interval); });
    }
    return tally;
  }

  std::uint64_t entries() const override { return received_.size(); }

  bool gather(Worker worker, ReadPosition& position, Batcher& batcher) override {
    std::vector<Hit>& hits = batcher.restart();
    if (is_shared_out()) {
      const std::size_t first = unclaimed_.fetch_add(claim_length_, std::memory_order_relaxed);
      for (std::size_t at = source_boundary(first), end = source_boundary(first + claim_length_); at < end;) {
        at = look_up(0, at, end, hits);
      }
      return first < received_.size();
    }
    const std::size_t first = position.entry;
    while (position.entry < received_.size() && !batcher.full()) {
      position.entry = look_up(worker, position.entry, received_.size(), hits);
    }
    return first < received_.size();
  }

  std::size_t table_bytes() const override { return 0; }

  std::size_t buffer_bytes() const override {
    return (received_.capacity() + sorted_.capacity()) * sizeof(Spike) +
           step_starts_.capacity() * sizeof(std::size_t);
  }

 private:
  bool is_shared_out() const { return tables_.grouping == Grouping::per_process && tables_.workers > 1; }

  /// The host's input for a few steps then stays in the cache, instead of the whole interval's.
  void sort_by_step(Interval interval) {
    if (received_.size() < 4 * std::size_t{interval.steps()}) return;
    step_starts_.assign(interval.steps(), 0);
    for (const Spike spike : received_) ++step_starts_[spike.step - interval.first];
    std::exclusive_scan(step_starts_.begin(), step_starts_.end(), step_starts_.begin(), std::size_t{0});
    sorted_.reserve(received_.size());
    sorted_.resize(received_.size());
    for (const Spike spike : received_) sorted_[step_starts_[spike.step - interval.first]++] = spike;
    received_.swap(sorted_);
  }

  /// The first position from `at` on that splits no source's spikes. The router keeps those adjacent.
  std::size_t source_boundary(std::size_t at) const {
    while (at > 0 && at < received_.size() && received_[at].source == received_[at - 1].source) ++at;
    return std::min(at, received_.size());
  }

  /// Looks up some of the spikes from `first` on, and returns where it stopped.
  std::size_t look_up(std::size_t table, std::size_t first, std::size_t end, std::vector<Hit>& hits) const {
    const std::span<const Spike> spikes =
        std::span(received_).subspan(first, std::min(end - first, spikes_per_lookup));
    tables_.indices[table].find(spikes, tables_.rows[table], static_cast<std::uint16_t>(table), hits);
    return first + spikes.size();
  }

  const Tables& tables_;
  SpikeRouter& router_;
  std::uint64_t sources_;
  Workers& workers_;
  std::vector<Spike> received_;
  std::vector<Spike> sorted_;
  std::vector<std::size_t> step_starts_;
  std::size_t claim_length_ = 1;
  alignas(64) std::atomic<std::size_t> unclaimed_{0};
};

}  // namespace

std::unique_ptr<Inbox> make_compressed_inbox(const Tables& tables, SpikeRouter& router,
                                             const Placement& placement, Workers& workers) {
  return std::make_unique<CompressedInbox>(tables, router, placement, workers);
}

}  // namespace spikemux::tables
