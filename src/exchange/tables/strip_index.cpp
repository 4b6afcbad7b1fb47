#include "exchange/tables/strip_index.hpp"

#include <algorithm>
#include <numeric>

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

std::size_t StripIndex::block_of(Spike spike) const {
  return std::min<std::size_t>(spike.source / strip_rows, blocks_.size() - 2);
}

std::span<const StripIndex::Strip> StripIndex::strips_of(Spike spike) const {
  const std::size_t block = block_of(spike);
  return {strips_.data() + blocks_[block], strips_.data() + blocks_[block + 1]};
}

// Each level is fetched for all spikes before any of them goes on to the next.
void StripIndex::find(std::span<const Spike> spikes, const RowTable& table, Batcher& batcher) const {
  if (strips_.empty()) return;
  for (const Spike spike : spikes) prefetch(strips_.data() + blocks_[block_of(spike)]);
  std::size_t rows = 0;
  for (const Spike spike : spikes) {
    for (const Strip strip : strips_of(spike)) {
      prefetch(table.address_of(strip.first_row + spike.source % strip_rows));
      ++rows;
    }
  }
  Batcher::Appender out(batcher, rows);
  for (const Spike spike : spikes) {
    for (const Strip strip : strips_of(spike)) {
      const Section& section = table.sections()[strip.section];
      const Row row = table.read(section, strip.first_row + spike.source % strip_rows, spike.source);
      out.add(section.type, row, spike.step);
    }
  }
}

}  // namespace spikemux::tables
