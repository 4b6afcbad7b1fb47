#include "exchange/tables/setup/tally.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

constexpr std::size_t shortest_compaction = 2048;
constexpr std::size_t lookahead = 96;

template <bool shared>
std::uint32_t fetch_add(std::uint32_t& cell, std::uint32_t amount) {
  if constexpr (shared) return std::atomic_ref(cell).fetch_add(amount, std::memory_order_relaxed);
  const std::uint32_t before = cell;
  cell = before + amount;
  return before;
}

/// Raises each source's cell by one, and calls `use(i, value before)`.
template <bool shared, class Use>
void raise_cells(std::uint32_t* cells, std::span<const SourceId> sources, Use&& use) {
  const std::size_t head = std::min(lookahead, sources.size());
  for (std::size_t i = 0; i < head; ++i) prefetch_to_write(cells + sources[i]);
  std::size_t i = 0;
  for (; i + head < sources.size(); ++i) {
    prefetch_to_write(cells + sources[i + head]);
    use(i, fetch_add<shared>(cells[sources[i]], 1));
  }
  for (; i < sources.size(); ++i) use(i, fetch_add<shared>(cells[sources[i]], 1));
}

template <class Use>
void raise_cells(std::uint32_t* cells, std::span<const SourceId> sources, bool shared, Use&& use) {
  shared ? raise_cells<true>(cells, sources, use) : raise_cells<false>(cells, sources, use);
}

/// A radix sort over only the bits in which the sources differ.
template <class Item>
void sort_by_source(std::vector<Item>& items) {
  const auto by_source = [](const Item& a, const Item& b) { return a.source < b.source; };
  if (items.size() < 256) return std::sort(items.begin(), items.end(), by_source);

  const auto extremes = std::minmax_element(items.begin(), items.end(), by_source);
  const SourceId lowest = extremes.first->source;
  const unsigned bits = std::bit_width(extremes.second->source - lowest);
  if (bits == 0) return;
  const unsigned passes = (bits + 10) / 11;
  const unsigned digit_bits = (bits + passes - 1) / passes;
  std::vector<Item> sorted(items.size());
  std::vector<std::size_t> next;
  for (unsigned shift = 0; shift < bits; shift += digit_bits) {
    const auto digit = [&](const Item& item) {
      return (item.source - lowest) >> shift & ~(~0U << digit_bits);
    };
    next.assign(std::size_t{1} << digit_bits, 0);
    for (const Item& item : items) ++next[digit(item)];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
    for (const Item& item : items) sorted[next[digit(item)]++] = item;
    items.swap(sorted);
  }
}

}  // namespace

Tally::Tally(std::uint64_t sources, Worker writers) : sources_(sources), lists_(writers) {}

void Tally::add(Worker writer, std::span<const SourceId> sources) {
  List& list = lists_[writer];
  list.connections += sources.size();
  while (!sources.empty() && !has_array()) {
    const std::span<const SourceId> head = sources.first(std::min(sources.size(), shortest_compaction));
    const std::size_t at = list.counts.size();
    list.counts.resize(at + head.size());
    std::transform(head.begin(), head.end(), &list.counts[at], [](SourceId source) {
      return Count{source, 1};
    });
    compact_if_long(list);
    sources = sources.subspan(head.size());
  }
  if (sources.empty()) return;
  spill(list);
  raise_cells(array_.data(), sources, lists_.size() > 1, [](std::size_t, std::uint32_t) {});
}

void Tally::add(const Tally& other) {
  List& list = lists_[0];
  list.connections += other.connections_;
  if (has_array())
    return other.for_each([&](SourceId source, std::uint32_t cell) { array_[source] += cell; });
  other.for_each([&](SourceId source, std::uint32_t cell) { list.counts.push_back({source, cell}); });
  compact_if_long(list);
}

void Tally::compact(List& list) {
  std::vector<Count>& counts = list.counts;
  if (counts.size() == list.sorted) return;
  sort_by_source(counts);
  std::size_t last = 0;
  Count run = counts[0];
  for (std::size_t i = 1; i < counts.size(); ++i) {
    const bool same = counts[i].source == run.source;
    counts[last] = run;
    last += same ? 0 : 1;
    run = {counts[i].source, counts[i].cell + (same ? run.cell : 0)};
  }
  counts[last] = run;
  counts.resize(last + 1);
  list.sorted = counts.size();
}

void Tally::compact_if_long(List& list) {
  if (list.counts.size() < 2 * list.sorted + shortest_compaction) return;
  compact(list);
  // The array pays if the sources fill a fair part of their range, and of all: its pages are large.
  const std::uint64_t range = list.counts.back().source - list.counts.front().source + 1;
  const std::uint64_t seen_by_all = std::min<std::uint64_t>(range, list.sorted * lists_.size());
  if (seen_by_all * 4 < range || seen_by_all * 16 < sources_) return;
  std::call_once(array_made_, [&] {
    array_ = LargeArray<std::uint32_t>(sources_, RaggedEnd::small_pages);
    has_array_.store(true, std::memory_order_release);
  });
  spill(list);
}

void Tally::spill(List& list) {
  if (list.counts.empty()) return;
  for (const Count& count : list.counts) fetch_add<true>(array_[count.source], count.cell);
  list.counts = std::vector<Count>();
  list.sorted = 0;
}

void Tally::settle() {
  for (const List& list : lists_) connections_ += list.connections;
  has_array() ? settle_array() : settle_lists();
}

void Tally::settle_array() {
  for (List& list : lists_) spill(list);
  const std::uint32_t* cells = array_.data();
  for (array_end_ = sources_; array_end_ > 0 && cells[array_end_ - 1] == 0;) --array_end_;
  while (lowest_ < array_end_ && cells[lowest_] == 0) ++lowest_;
  size_ = array_end_ - lowest_ - std::count(cells + lowest_, cells + array_end_, 0U);
}

void Tally::settle_lists() {
  std::vector<Count>& counts = lists_[0].counts;
  for (List& list : std::span(lists_).subspan(1)) {
    counts.insert(counts.end(), list.counts.begin(), list.counts.end());
    list.counts = std::vector<Count>();
  }
  compact(lists_[0]);
  counts.shrink_to_fit();
  size_ = counts.size();
  if (counts.empty()) return;

  lowest_ = counts.front().source;
  const std::uint64_t highest_offset = counts.back().source - lowest_;
  bucket_bits_ = std::bit_width(highest_offset / size_);
  // One bucket more than the sources need stays empty, for all that lie outside their range.
  buckets_.assign((highest_offset >> bucket_bits_) + 3, 0);
  for (const Count& count : counts) ++buckets_[bucket_of(count.source)];
  std::exclusive_scan(buckets_.begin(), buckets_.end(), buckets_.begin(), 0U);
}

std::size_t Tally::bucket_of(SourceId source) const {
  return std::min<std::size_t>(std::uint64_t{source - lowest_} >> bucket_bits_, buckets_.size() - 2);
}

std::uint32_t* Tally::find_listed(SourceId source) {
  const std::size_t bucket = bucket_of(source);
  Count* first = lists_[0].counts.data() + buckets_[bucket];
  std::size_t length = buckets_[bucket + 1] - buckets_[bucket];
  if (length == 0) return nullptr;
  for (; length > 1; length -= length / 2) first += first[length / 2].source <= source ? length / 2 : 0;
  return first->source == source ? &first->cell : nullptr;
}

template <bool shared>
void Tally::take_listed(std::span<const SourceId> sources, std::span<std::uint64_t> values) {
  const Count* counts = lists_[0].counts.data();
  for (std::size_t i = 0; i < sources.size(); ++i) {
    if (i + lookahead < sources.size()) {
      prefetch(&buckets_[bucket_of(sources[i + lookahead])]);
      prefetch_to_write(counts + buckets_[bucket_of(sources[i + lookahead / 2])]);
    }
    std::uint32_t* cell = find_listed(sources[i]);
    values[i] = cell != nullptr ? fetch_add<shared>(*cell, 1) : 0;
  }
}

void Tally::take(std::span<const SourceId> sources, std::span<std::uint64_t> values, bool shared) {
  if (!has_array()) return shared ? take_listed<true>(sources, values) : take_listed<false>(sources, values);
  raise_cells(array_.data(), sources, shared, [&](std::size_t i, std::uint32_t value) { values[i] = value; });
}

}  // namespace spikemux::tables
