#include "exchange/tables/lookup/dense_index.hpp"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

namespace spikemux::tables {

DenseIndex::DenseIndex(const RowTable& table) {
  std::vector<std::pair<std::uint32_t, Link>> blocks;  // with their numbers
  for (std::uint32_t index = 0; index < table.sections().size(); ++index) {
    const Section& section = table.sections()[index];
    std::uint32_t row = section.first_row;
    for (const std::uint32_t block : table.dense_block_numbers(section)) {
      blocks.push_back({block, {row - block * dense_block_rows, index}});
      row += dense_block_rows;
    }
  }
  if (blocks.empty()) return;
  std::ranges::stable_sort(blocks, {}, [](const auto& block) { return block.first; });

  ranges_.push_back({0, 0});
  std::vector<Link> links;
  auto next = blocks.begin();
  for (std::uint32_t block = 0; block <= blocks.back().first + 1; ++block) {
    for (links.clear(); next != blocks.end() && next->first == block; ++next) links.push_back(next->second);
    if (std::ranges::equal(links, std::span(links_).subspan(ranges_.back().first_link))) continue;
    ranges_.push_back({block * dense_block_rows, static_cast<std::uint32_t>(links_.size())});
    links_.insert(links_.end(), links.begin(), links.end());
  }
  ranges_.push_back({std::numeric_limits<SourceId>::max(), static_cast<std::uint32_t>(links_.size())});
}

const DenseIndex::Range* DenseIndex::range_of(SourceId source) const {
  const Range* range = ranges_.data();
  for (std::size_t length = ranges_.size() - 1; length > 1; length -= length / 2)
    range += range[length / 2].first_source <= source ? length / 2 : 0;
  return range;
}

void DenseIndex::find(std::span<const Spike> spikes, TypeRange types, const RowTable& table,
                      Batcher& batcher) const {
  if (links_.empty()) return;
  std::array<Hit, 512> hits;
  std::size_t found = 0;
  const Link* links = links_.data();
  for (const Spike spike : spikes) {
    const Range* range = range_of(spike.source);
    std::uint32_t first = range[0].first_link;
    std::uint32_t end = range[1].first_link;
    if (!types.is_all())
      types.narrow(first, end, [&](std::uint32_t at) { return table.sections()[links[at].section].type; });
    for (const Link link : std::span(links + first, links + end)) {
      hits[found++] = {link.row_minus_source + spike.source, link.section, spike.step, spike.source};
      if (found == hits.size()) add({hits.data(), std::exchange(found, 0)}, table, batcher);
    }
  }
  add({hits.data(), found}, table, batcher);
}

void DenseIndex::add(std::span<const Hit> hits, const RowTable& table, Batcher& batcher) {
  for (const Hit& hit : hits) table.touch(hit.row);
  Batcher::Appender out(batcher, hits.size());
  const Section* sections = table.sections().data();
  for (const Hit& hit : hits) {
    const Section& section = sections[hit.section];
    out.add(section.type, table.read(section, hit.row, hit.source), hit.step);
  }
}

}  // namespace spikemux::tables
