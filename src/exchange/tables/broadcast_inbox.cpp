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

 private:
  void divide(Part& part) override { plan_lists(part, readers_.size()); }
  bool claim(Worker worker, Part& part) override { return next_slice(part, readers_[worker]); }

  void order(std::vector<Spike>& list, Reader& reader) const override {
    if (row_length_ >= long_row) {
      sort_by_step(list, reader);
    } else if (source_order_pays_ && !std::ranges::is_sorted(list, {}, &Spike::source)) {
      sort_by_source(list, reader);
    }
  }

  /// The host's input for a few steps then stays in the cache, instead of the whole interval's.
  void sort_by_step(std::vector<Spike>& list, Reader& reader) const {
    if (list.size() < 4 * std::size_t{interval().steps()}) return;
    sort(list, reader, interval().steps(),
         [first = interval().first](Spike spike) { return spike.step - first; });
  }

  /// Roughly. Rows are then read in the order of their addresses, which makes finding their pages cheap.
  void sort_by_source(std::vector<Spike>& list, Reader& reader) const {
    constexpr std::size_t most_buckets = 16384;
    const std::size_t buckets = std::clamp<std::size_t>(list.size() / 2, 1, most_buckets);
    const unsigned shift = std::bit_width(sources() / buckets);
    sort(list, reader, (sources() >> shift) + 1,
         [shift](Spike spike) { return std::uint64_t{spike.source} >> shift; });
  }

  /// Stable, so a source's steps still ascend.
  template <class BucketOf>
  static void sort(std::vector<Spike>& list, Reader& reader, std::size_t buckets, BucketOf bucket_of) {
    std::vector<std::size_t>& starts = reader.bucket_starts;
    starts.assign(buckets, 0);
    for (const Spike spike : list) ++starts[bucket_of(spike)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), std::size_t{0});
    std::vector<Spike>& sorted = reader.scratch;
    sorted.reserve(list.size());
    sorted.resize(list.size());
    for (const Spike spike : list) sorted[starts[bucket_of(spike)]++] = spike;
    list.swap(sorted);
  }

  /// In synapses for each source and worker. Below the first, no order repays the sorting.
  static constexpr double shortest_sorted_row = 2;
  static constexpr double long_row = 128;

  const double row_length_ = tables_.synapses_per_source() / tables_.workers;
  /// Sorted tables are so small that spikes in their order share cache lines.
  const bool source_order_pays_ = row_length_ >= shortest_sorted_row || tables_.sorted;
};

}  // namespace

std::unique_ptr<Inbox> make_broadcast_inbox(const Tables& tables, SpikeRouter& router,
                                            const ExchangeOptions& options, Workers& workers) {
  return std::make_unique<BroadcastInbox>(tables, router, options, workers);
}

}  // namespace spikemux::tables
