#include "exchange/tables/lookup/dense_index.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "spikemux/prefetch.hpp"

namespace spikemux::tables {

DenseIndex::DenseIndex(const RowTable& table) {
  std::size_t blocks = 0;
  for (const Section& section : table.sections()) {
    if (section.dense_blocks > 0)
      blocks = std::max<std::size_t>(blocks, table.dense_block_numbers(section).back() + 1);
  }
  if (blocks == 0) return;

  blocks_.resize(blocks + 2);  // the last block stays empty, for all sources beyond
  for (const Section& section : table.sections()) {
    for (const std::uint32_t block : table.dense_block_numbers(section)) ++blocks_[block];
  }
  std::inclusive_scan(blocks_.begin(), blocks_.end(), blocks_.begin());
  dense_blocks_.resize(blocks_.back());
  for (std::size_t index = table.sections().size(); index-- > 0;) {
    const Section& section = table.sections()[index];
    std::uint32_t row = section.first_row;
    for (const std::uint32_t block : table.dense_block_numbers(section)) {
      dense_blocks_[--blocks_[block]] = {row, static_cast<std::uint32_t>(index)};
      row += dense_block_rows;
    }
  }
}

// Each level is fetched for all spikes before any of them goes on to the next.
void DenseIndex::find(std::span<const Spike> spikes, const RowTable& table, Batcher& batcher) const {
  if (dense_blocks_.empty()) return;
  const auto block_of = [blocks = blocks_.data(), last = blocks_.size() - 2](Spike spike) {
    return blocks + std::min<std::size_t>(spike.source / dense_block_rows, last);
  };
  const DenseBlock* dense_blocks = dense_blocks_.data();
  for (const Spike spike : spikes) prefetch(dense_blocks + *block_of(spike));

  std::array<Hit, 512> hits;
  std::size_t found = 0;
  for (const Spike spike : spikes) {
    const std::uint32_t* block = block_of(spike);
    for (const DenseBlock dense_block : std::span(dense_blocks + block[0], dense_blocks + block[1])) {
      hits[found++] = {dense_block.first_row + spike.source % dense_block_rows, dense_block.section,
                       spike.step, spike.source};
      if (found == hits.size()) add({hits.data(), std::exchange(found, 0)}, table, batcher);
    }
  }
  add({hits.data(), found}, table, batcher);
}

void DenseIndex::add(std::span<const Hit> hits, const RowTable& table, Batcher& batcher) {
  for (const Hit& hit : hits) prefetch(table.address_of(hit.row));
  Batcher::Appender out(batcher, hits.size());
  const Section* sections = table.sections().data();
  for (const Hit& hit : hits) {
    const Section& section = sections[hit.section];
    out.add(section.type, table.read(section, hit.row, hit.source), hit.step);
  }
}

}  // namespace spikemux::tables
