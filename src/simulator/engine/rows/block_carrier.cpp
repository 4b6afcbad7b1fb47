#include "simulator/engine/rows/block_carrier.hpp"

#include <map>

#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {
namespace {

/// So many are copied before their pages go back.
constexpr Slot synapses_per_part = 1 << 22;

/// Calls visit(row) for those that are not empty.
template <class Visit>
void for_each_row(const RowIndex& index, SourceRange sources, const Visit& visit) {
  for (SourceId source = sources.first; source < sources.end; ++source) {
    if (const Row row = index.row_of(source); row.count > 0) visit(row);
  }
}

}  // namespace

BlockCarrier::BlockCarrier(Network& former, const Share& share) : former_(former), origins_(share.blocks()) {
  const Share& before = former.share();
  std::map<SourceId, std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < share.blocks(); ++block)
    blocks[share.of_block(block).front()] = block;
  const unsigned bits = positions_.block_bits = former.geometry().target_bits;
  positions_.blocks.resize((before.neurons().size() >> bits) + 1);
  for (std::uint32_t origin = 0; origin < before.blocks(); ++origin) {
    const auto found = blocks.find(before.of_block(origin).front());
    if (found == blocks.end()) {
      all_stay_ = false;
      release(origin);
      continue;
    }
    origins_[found->second] = origin;
    const std::uint32_t position = before.position_of_block(origin);
    positions_.blocks[position >> bits] = {share.position_of_block(found->second) - position, 1};
  }

  const BlockRows& rows = *former.blocks();
  for (const RowIndex* index = rows.indices(rows.pool()).data(); const Feed& feed : rows.feeds(rows.pool())) {
    const auto [first, end] = feed.sources;
    const Slot most = 1 + (end - first) / (1 + index->synapses() / synapses_per_part);
    for (Slot next = first; next < end; next += most) {
      parts_.push_back(
          {feed.type,
           index,
           {static_cast<SourceId>(next), static_cast<SourceId>(std::min<Slot>(next + most, end))}});
    }
    ++index;
  }
}

void BlockCarrier::release(std::uint32_t former_block) {
  const BlockRows& rows = *former_.blocks();
  for (const RowIndex* index = rows.indices(former_block).data();
       const Feed& feed : rows.feeds(former_block)) {
    former_.stores()[feed.type].release(index->first_slot(), index->first_slot() + index->synapses());
    ++index;
  }
}

void BlockCarrier::count_own(std::uint32_t block, SourceCounters& lengths) const {
  const BlockRows& rows = *former_.blocks();
  const std::uint32_t origin = origins_[block].value();
  for (const RowIndex* index = rows.indices(origin).data(); const Feed& feed : rows.feeds(origin)) {
    std::uint32_t* first = &lengths.at(feed.type, feed.sources.first);
    for_each_row(*index++, feed.sources,
                 [&](const Row& row) { first[row.source - feed.sources.first] = row.count; });
  }
}

void BlockCarrier::count_pooled(SourceCounters& lengths) {
  std::vector<SourceId> sources;
  std::vector<std::uint32_t> counts;
  for (std::size_t nth = next_to_count_++; nth < parts_.size(); nth = next_to_count_++) {
    const Part& part = parts_[nth];
    sources.clear();
    counts.clear();
    for_each_row(*part.index, part.sources, [&](const Row& row) {
      const std::uint32_t count = all_stay_ ? row.count : positions_.count(former_.stores()[part.type], row);
      if (count == 0) return;
      sources.push_back(row.source);
      counts.push_back(count);
    });
    lengths.for_each(part.type, sources, [&](std::size_t i, std::size_t, std::uint32_t& length) {
      std::atomic_ref(length).fetch_add(counts[i], std::memory_order_relaxed);
    });
  }
}

void BlockCarrier::copy_pooled(const BlockRows& rows, std::span<SynapseStore> stores,
                               SourceCounters& next_slots) {
  const std::span<const Feed> feeds = rows.feeds(rows.pool());
  for (std::size_t nth = next_to_copy_++; nth < parts_.size(); nth = next_to_copy_++) {
    const Part& part = parts_[nth];
    SynapseStore& from = former_.stores()[part.type];
    RecordCopier copier(from, stores[part.type]);
    // No synapse stays of a source that the new pool lacks.
    for (std::size_t feed = 0; feed < feeds.size(); ++feed) {
      if (feeds[feed].type != part.type) continue;
      const SourceRange sources = feeds[feed].sources;
      const RowIndex& index = rows.indices(rows.pool())[feed];
      for_each_row(
          *part.index, {std::max(sources.first, part.sources.first), std::min(sources.end, part.sources.end)},
          [&, counters = next_slots.of(feed)](const Row& row) {
            std::uint32_t& low_bits = counters[row.source - sources.first];
            low_bits = static_cast<std::uint32_t>(copier.copy(
                row.first, row.first + row.count, index.slot_with(low_bits, row.source), positions_));
          });
    }
    const auto [first, end] = part.index->slots_of(part.sources);
    from.release(first, end);
  }
}

void BlockCarrier::copy_own(std::uint32_t block, const BlockRows& rows, std::span<SynapseStore> stores) {
  const std::span<const RowIndex> before = former_.blocks()->indices(origins_[block].value());
  for (std::size_t feed = 0; feed < before.size(); ++feed) {
    const SynapseType type = rows.feeds(block)[feed].type;
    SynapseStore& from = former_.stores()[type];
    RecordCopier copier(from, stores[type]);
    for (Slot done = 0, all = before[feed].synapses(); done < all; done += synapses_per_part) {
      const Slot first = before[feed].first_slot() + done,
                 end = first + std::min(all - done, synapses_per_part);
      copier.copy(first, end, rows.indices(block)[feed].first_slot() + done);
      from.release(first, end);
    }
  }
}

}  // namespace spikemux::sim
