// Sharing::by_target. The workers unpack the blocks into a few lists together, and then each reads them all.
#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>

#include "base/spin.hpp"
#include "exchange/tables/inbox/part.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

/// Lists and their slices have about so many. Unpacking fewer takes no longer than handing the job over.
constexpr std::size_t spikes_per_slice = 1024;
/// In synapses for each source and worker. Below the first, no order repays the sorting.
constexpr double shortest_sorted_row = 2;
constexpr double long_row = 128;

/// Stable, so a source's steps still ascend.
template <class BucketOf>
void sort(std::vector<Spike>& list, PartReader& reader, std::size_t buckets, BucketOf bucket_of) {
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

class PartByTarget final : public Part {
 public:
  PartByTarget(const Tables& tables, const SpikeRouter& router, std::uint64_t sources)
      : tables_(tables),
        router_(router),
        sources_(sources),
        row_length_(tables.synapses_per_source() / tables.workers) {}

  void divide(const Blocks& blocks, PartReader& admitter) override {
    blocks_ = blocks;
    lists_.resize(std::clamp<std::size_t>(blocks.spikes / spikes_per_slice, 1,
                                          std::min<std::size_t>(tables_.workers, blocks.counts.size())));
    next_list_.store(0, std::memory_order_relaxed);
    ready_lists_.store(0, std::memory_order_relaxed);
    if (lists_.size() == 1) make_lists(admitter);
  }

  /// A slice has the same stretch of every list, so that the slices roughly keep the lists' order. Each part
  /// of the tables then comes into the cache once, and not once for each list.
  bool next_slice(PartReader& reader) override {
    const std::size_t lists = lists_.size();
    const auto is_ready = [&] { return ready_lists_.load() == lists; };
    if (!is_ready()) {
      make_lists(reader);
      while (!spin_until(std::chrono::milliseconds(2), is_ready)) continue;
    }
    if (reader.part == 0 && reader.slice == 0) note_first_lines(reader);
    const std::size_t slices = lists == 1 ? 1 : blocks_.spikes / spikes_per_slice;
    if (reader.slice == slices) return false;
    const std::size_t slice = reader.slice++;
    reader.unread = lists_[0];
    if (lists == 1) return true;

    const auto stretch = [&](const std::vector<Spike>& list) {
      return std::span(list.data() + list.size() * slice / slices,
                       list.data() + list.size() * (slice + 1) / slices);
    };
    for (const std::vector<Spike>& list : lists_) {  // most lie in other cores' caches
      const ByteView bytes = std::as_bytes(stretch(list));
      for (std::size_t at = 0; at < bytes.size(); at += 64) prefetch(&bytes[at]);
    }
    reader.scratch.clear();
    for (const std::vector<Spike>& list : lists_) {
      const std::span<const Spike> spikes = stretch(list);
      reader.scratch.insert(reader.scratch.end(), spikes.begin(), spikes.end());
    }
    reader.unread = reader.scratch;
    return true;
  }

  std::size_t bytes() const override {
    std::size_t spikes = 0;
    for (const std::vector<Spike>& list : lists_) spikes += list.capacity();
    return spikes * sizeof(Spike);
  }

 private:
  void make_lists(PartReader& reader) {
    const std::size_t lists = lists_.size();
    const auto start_of = [&](std::size_t list) {
      return blocks_.first + blocks_.counts.size() * list / lists;
    };
    std::exception_ptr error;
    for (std::size_t list = next_list_++; list < lists; list = next_list_++) {
      try {
        reader.unpack(router_, start_of(list), start_of(list + 1), lists_[list]);
        order(lists_[list], reader);
      } catch (...) {
        error = std::current_exception();
        lists_[list].clear();
      }
      ++ready_lists_;  // even after an error, since the other workers wait for it
    }
    if (error) std::rethrow_exception(error);
  }

  /// Long rows go by step, so that the host's input for a few steps stays in the cache. Others go roughly by
  /// source, which makes finding their pages cheap, and lets spikes share the lines of sorted tables.
  void order(std::vector<Spike>& list, PartReader& reader) const {
    if (row_length_ >= long_row) {
      const Interval interval = blocks_.interval;
      if (list.size() < 4 * std::size_t{interval.steps()}) return;
      sort(list, reader, interval.steps(),
           [first = interval.first](Spike spike) { return spike.step - first; });
    } else if ((row_length_ >= shortest_sorted_row || tables_.sorted) &&
               !std::ranges::is_sorted(list, {}, &Spike::source)) {
      constexpr std::size_t most_buckets = 16384;
      const unsigned shift =
          std::bit_width(sources_ / std::clamp<std::size_t>(list.size() / 2, 1, most_buckets));
      sort(list, reader, (sources_ >> shift) + 1,
           [shift](Spike spike) { return std::uint64_t{spike.source} >> shift; });
    }
  }

  void note_first_lines(PartReader& reader) const {
    const std::vector<Spike>& list = lists_.front();
    const auto line = [&](std::size_t nth) {
      return list.data() + std::min(list.size(), nth * 64 / sizeof(Spike));
    };
    reader.first_lines = {&blocks_, &ready_lists_, &list, line(0), line(1), line(2), line(3)};
  }

  const Tables& tables_;
  const SpikeRouter& router_;
  std::uint64_t sources_;
  double row_length_;
  alignas(64) Blocks blocks_;
  std::vector<std::vector<Spike>> lists_;               // each of whole blocks
  alignas(64) std::atomic<std::size_t> next_list_ = 0;  // to be unpacked
  std::atomic<std::size_t> ready_lists_ = 0;
};

}  // namespace

std::unique_ptr<Part> make_part_by_target(const Tables& tables, const SpikeRouter& router,
                                          std::uint64_t sources) {
  return std::make_unique<PartByTarget>(tables, router, sources);
}

}  // namespace spikemux::tables
