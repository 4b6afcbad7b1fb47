#include "simulator/engine/rows/block_rows.hpp"

#include <algorithm>
#include <utility>

#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

std::vector<SourceRange> joined(std::vector<SourceRange> ranges) {
  std::ranges::sort(ranges, {}, &SourceRange::first);
  std::vector<SourceRange> covers;
  for (const SourceRange range : ranges) {
    if (covers.empty() || covers.back().end < range.first) covers.push_back(range);
    covers.back().end = std::max(covers.back().end, range.end);
  }
  return covers;
}

/// Also those that are empty.
template <class Visit>
void for_part_of_rows(const RowIndex& index, std::uint64_t part, std::uint64_t parts, const Visit& visit) {
  const auto [first, end] = index.sources();
  for (std::uint32_t nth = (end - first) * part / parts, after = (end - first) * (part + 1) / parts;
       nth < after; ++nth)
    visit(index.row_of(first + nth));
}

}  // namespace

void SourceCounters::start(std::span<const Feed> feeds) {
  feeds_ = feeds;
  firsts_.assign(1, 0);
  for (const Feed& feed : feeds) firsts_.push_back(firsts_.back() + feed.sources.end - feed.sources.first);
  if (counters_.size() < firsts_.back()) {
    counters_ = LargeArray<std::uint32_t>(firsts_.back(), RaggedEnd::thrifty);
  } else {
    std::fill_n(counters_.data(), firsts_.back(), 0);
  }
}

void SourceCounters::point_at(std::span<const RowIndex> indices, Worker part, Worker parts) {
  for (std::size_t feed = 0; feed < indices.size(); ++feed) {
    for_part_of_rows(indices[feed], part, parts,
                     [counters = of(feed), first = feeds_[feed].sources.first](const Row& row) {
                       counters[row.source - first] = static_cast<std::uint32_t>(row.first);
                     });
  }
}

std::size_t SourceCounters::feed_of(SynapseType type, SourceId source) const {
  const auto found = std::ranges::upper_bound(feeds_, std::pair(type, source), {}, [](const Feed& feed) {
    return std::pair(feed.type, feed.sources.end);
  });
  if (found == feeds_.end() || found->type != type || source < found->sources.first)
    throw Error("a connection was drawn outside its block's feeds");
  return found - feeds_.begin();
}

void BlockRows::add(std::uint32_t block, std::span<const Feed> feeds, SourceCounters& lengths) {
  Block& own = blocks_[block];
  std::vector<std::span<const std::uint32_t>> all_used;
  std::size_t words = 0;
  for (std::size_t nth = 0; nth < feeds.size(); ++nth) {
    std::span<const std::uint32_t> used = lengths.of(nth);
    SourceId first = feeds[nth].sources.first;
    for (; !used.empty() && used.front() == 0; ++first) used = used.subspan(1);
    if (used.empty()) continue;
    while (used.back() == 0) used = used.first(used.size() - 1);
    const RowIndex& index = own.indices.emplace_back(first, used);
    own.feeds.emplace_back(feeds[nth]).sources = index.sources();
    all_used.push_back(used);
    words += index.words();
  }
  own.words = LargeArray<std::uint64_t>(words, RaggedEnd::thrifty);
  for (std::size_t nth = 0, at = 0; nth < all_used.size(); at += own.indices[nth++].words())
    own.indices[nth].fill(all_used[nth], own.words.data() + at);
}

void BlockRows::assign_slots(Workers& workers) {
  std::vector<std::size_t> first_words = {0};
  for (const Block& block : blocks_) first_words.push_back(first_words.back() + block.words.size());
  words_ = LargeArray<std::uint64_t>(first_words.back());
  for (std::uint32_t block = 0; block < blocks_.size(); ++block) {
    const std::uint64_t* words = words_.data() + first_words[block];
    for (std::size_t nth = 0; nth < feeds(block).size(); ++nth) {
      RowIndex& index = blocks_[block].indices[nth];
      OfType& type = types_[feeds(block)[nth].type];
      if (type.starts.empty() || type.starts.back().block != block)
        type.starts.push_back({type.slots, block});
      index.attach(std::exchange(words, words + index.words()), type.slots);
      type.slots += index.synapses();
      types_[row_types_.whole_of(feeds(block)[nth].type)].sources.push_back(index.sources());
    }
  }
  for (OfType& type : types_) type.sources = joined(std::move(type.sources));
  workers.run([&](Worker worker) {
    for (std::uint32_t block = worker; block < blocks_.size(); block += workers.size())
      std::ranges::copy(std::exchange(blocks_[block].words, {}), words_.data() + first_words[block]);
  });
}

std::uint32_t BlockRows::source_count(SynapseType type) const {
  std::uint32_t count = 0;
  for (const SourceRange range : sources(type)) count += range.end - range.first;
  return count;
}

std::uint32_t BlockRows::first_position(SynapseType type, Slot slot) const {
  if (row_types_.is_pooled(type)) return 0;
  const auto after = std::ranges::upper_bound(types_[type].starts, slot, {}, &Start::slot);
  return share_.position_of_block(std::prev(after)->block);
}

void BlockRows::for_own_indices(Worker worker, SynapseType type,
                                const std::function<void(const RowIndex&)>& visit) const {
  for (std::uint32_t block = worker; block < blocks_.size(); block += share_.workers()) {
    const std::span<const Feed> all = feeds(block);
    for (auto feed = std::ranges::lower_bound(all, type, {}, &Feed::type);
         feed != all.end() && feed->type == type; ++feed)
      visit(indices(block)[feed - all.begin()]);
  }
}

void BlockRows::for_own_rows(Worker worker, SynapseType type,
                             const std::function<void(const Row&)>& visit) const {
  const bool is_pooled = row_types_.is_pooled(type);
  const std::uint64_t part = is_pooled ? worker : 0, parts = is_pooled ? share_.workers() : 1;
  for_own_indices(is_pooled ? pool() % share_.workers() : worker, type, [&](const RowIndex& index) {
    for_part_of_rows(index, part, parts, [&](const Row& row) {
      if (row.count > 0) visit(row);
    });
  });
}

std::size_t BlockRows::bytes() const {
  std::size_t sum = words_.bytes();
  for (const Block& block : blocks_) sum += block.feeds.size() * (sizeof(Feed) + sizeof(RowIndex));
  return sum;
}

}  // namespace spikemux::sim
