// Sharing::by_target.
#include <algorithm>
#include <bit>
#include <numeric>

#include "exchange/tables/compressed_inbox.hpp"

namespace spikemux::tables {
namespace {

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

}  // namespace

std::unique_ptr<Inbox> make_broadcast_inbox(const Tables& tables, SpikeRouter& router,
                                            const ExchangeOptions& options, Workers& workers) {
  return std::make_unique<BroadcastInbox>(tables, router, options, workers);
}

}  // namespace spikemux::tables
