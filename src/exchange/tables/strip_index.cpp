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
  for (std::size_t index = table.sections().size(); index-- > 0;) {
    const Section& section = table.sections()[index];
    std::uint32_t row = section.first_row;
    for (const std::uint32_t block : table.strip_blocks(section)) {
      strips_[--blocks_[block]] = {row, static_cast<std::uint16_t>(index),
                                   static_cast<std::uint16_t>(section.type)};
      row += strip_rows;
    }
  }
}

// Each level is fetched for all spikes before any of them goes on to the next.
void StripIndex::find(std::span<const Spike> spikes, TypeRange types, const RowTable& table,
                      Batcher& batcher) const {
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
    const std::span all(strips + block[0], strips + block[1]);
    for (const Strip strip : types.is_all() ? all : narrow(all, types)) {
      hits[found++] = {strip.first_row + spike.source % strip_rows, strip.section, spike.step, spike.source};
      if (found == hits.size()) add({hits.data(), std::exchange(found, 0)}, table, batcher);
    }
  }
  add({hits.data(), found}, table, batcher);
}

std::span<const StripIndex::Strip> StripIndex::narrow(std::span<const Strip> strips, TypeRange types) {
  const auto position_of = [&](SynapseType type) {
    return std::partition_point(strips.begin(), strips.end(), [&](Strip strip) { return strip.type < type; });
  };
  return {position_of(types.first), position_of(types.end)};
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
