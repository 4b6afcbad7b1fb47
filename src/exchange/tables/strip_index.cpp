#include "exchange/tables/strip_index.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "spikemux/prefetch.hpp"

namespace spikemux::tables {

StripIndex::StripIndex(const RowTable& table) {
  std::size_t blocks = 0;
  for (const Section& section : table.sections()) {
    if (section.strips > 0) blocks = std::max<std::size_t>(blocks, table.strip_blocks(section).back() + 1);
  }
  if (blocks == 0) return;

  blocks_.resize(blocks + 2);  // the last block stays empty, for all sources beyond
  for (const Section& section : table.sections()) {
    for (const std::uint32_t block : table.strip_blocks(section)) ++blocks_[block];
  }
  std::inclusive_scan(blocks_.begin(), blocks_.end(), blocks_.begin());
  strips_.resize(blocks_.back());
  for (std::uint32_t index = 0; index < table.sections().size(); ++index) {
    const Section& section = table.sections()[index];
    std::uint32_t row = section.first_row;
    for (const std::uint32_t block : table.strip_blocks(section)) {
      strips_[--blocks_[block]] = {row, index};
      row += strip_rows;
    }
  }
}

// Each level is fetched for all spikes before any of them goes on to the next.
void StripIndex::find(std::span<const Spike> spikes, const RowTable& table, Batcher& batcher) const {
  if (strips_.empty()) return;
  const auto block_of = [blocks = blocks_.data(), last = blocks_.size() - 2](Spike spike) {
    return blocks + std::min<std::size_t>(spike.source / strip_rows, last);
  };
  const Strip* strips = strips_.data();
  for (const Spike spike : spikes) prefetch(strips + *block_of(spike));

  std::array<Hit, 512> hits;
  std::size_t found = 0;
  for (const Spike spike : spikes) {
    const std::uint32_t* block = block_of(spike);
    for (const Strip strip : std::span(strips + block[0], strips + block[1])) {
      hits[found++] = {strip.first_row + spike.source % strip_rows, strip.section, spike.step, spike.source};
      if (found == hits.size()) add({hits.data(), std::exchange(found, 0)}, table, batcher);
    }
  }
  add({hits.data(), found}, table, batcher);
}

void StripIndex::add(std::span<const Hit> hits, const RowTable& table, Batcher& batcher) {
  for (const Hit& hit : hits) prefetch(table.address_of(hit.row));
  Batcher::Appender out(batcher, hits.size());
  const Section* sections = table.sections().data();
  for (const Hit& hit : hits) {
    const Section& section = sections[hit.section];
    out.add(section.type, table.read(section, hit.row, hit.source), hit.step);
  }
}

}  // namespace spikemux::tables
