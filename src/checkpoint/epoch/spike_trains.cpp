#include <algorithm>

#include "spikemux/replay.hpp"

namespace spikemux {
namespace {

constexpr std::size_t bytes_per_bookmark = 256;

/// For an array that add() has checked.
ByteView array_at(const std::byte* start) {
  std::size_t length_bytes = 1;
  while ((start[length_bytes - 1] & std::byte{0x80}) != std::byte{0}) ++length_bytes;
  return {start + length_bytes, ByteReader(ByteView(start, length_bytes)).varint()};
}

}  // namespace

void SpikeTrains::read(SourceId source, Interval within, std::vector<Step>& steps) const {
  steps.clear();
  const std::byte* start = find(source);
  if (start == nullptr) return;
  const ByteView train = array_at(start);
  Bookmark from = {steps_.first - 1, 0};
  if (train.size() > bytes_per_bookmark) {
    const std::vector<Bookmark>& all = bookmarks_.at(source);
    const auto after = std::ranges::lower_bound(all, within.first, {}, &Bookmark::step_before);
    if (after != all.begin()) from = after[-1];
  }
  Step step = from.step_before;
  for (ByteReader gaps(train.subspan(from.offset)); !gaps.empty();) {
    step += static_cast<Step>(gaps.varint());
    if (step > within.last) return;
    if (step >= within.first) steps.push_back(step);
  }
}

void SpikeTrains::add(Bytes list, const std::function<SourceId(std::uint32_t)>& source_of) {
  ByteReader input(lists_.emplace_back(std::move(list)));
  for (std::uint32_t nth = 0; !input.empty(); ++nth) {
    const std::byte* start = input.rest().data();
    const ByteView train = input.view();
    if (train.empty()) continue;
    const SourceId source = source_of(nth);
    std::unique_ptr<Page>& page = pages_.at(source / page_size);
    if (!page) page = std::make_unique<Page>();
    (*page)[source % page_size] = start;
    if (train.size() > bytes_per_bookmark) add_bookmarks(source, train);
  }
}

void SpikeTrains::add_bookmarks(SourceId source, ByteView train) {
  std::vector<Bookmark>& all = bookmarks_[source];
  Step step = steps_.first - 1;
  for (ByteReader gaps(train); !gaps.empty(); step += static_cast<Step>(gaps.varint())) {
    const std::size_t offset = train.size() - gaps.rest().size();
    if (offset / bytes_per_bookmark > all.size()) all.push_back({step, static_cast<std::uint32_t>(offset)});
  }
}

}  // namespace spikemux
