#include "simulator/engine/state/block_lists.hpp"

#include <bit>
#include <numeric>

#include "simulator/engine/state/feed_parts.hpp"
#include "simulator/replay/slices.hpp"

namespace spikemux::sim {

// All workers together then stay near weight_list_bytes().
bool BlockLists::suit(Network& network, Slices slices) {
  const Share& share = network.share();
  return network.blocks() != nullptr && !pool_learns(network) &&
         std::popcount(slices) * share.workers() <= 7 * share.blocks();
}

bool BlockLists::next() {
  const Share& share = network_.share();
  if (next_block_ >= share.blocks()) return false;
  block_ = std::exchange(next_block_, next_block_ + share.workers());
  const std::vector<std::uint32_t> all = lengths();
  const std::size_t size = std::accumulate(all.begin(), all.end(), list_lead);
  if (size > weights_.size()) weights_ = LargeArray<double>(size + size / 16, RaggedEnd::thrifty);
  starts_.assign(1, weights_.data());
  for (const std::uint32_t length : all) starts_.push_back(starts_.back() + length);
  return true;
}

std::vector<std::uint32_t> BlockLists::lengths() {
  std::vector<std::uint32_t> lengths(network_.share().of_block(block_).size());
  if (slices_ == all_slices) {
    for (std::uint32_t position = network_.share().position_of_block(block_);
         std::uint32_t & length : lengths)
      length = network_.learned_onto(position++);
  } else {
    stream_records([&](const auto& take) { list_runs(take); },
                   [counts = lengths.data()](const LearningRecords piece) {
#pragma GCC unroll 4
                     for (std::size_t i = 0; i < piece.size; ++i) counts[piece.target(i)] += piece.doubles;
                   });
  }
  return lengths;
}

void BlockLists::list_runs(const std::function<void(LearningRecords)>& take) {
  const BlockRows& rows = *network_.blocks();
  for (std::size_t feed = 0; feed < rows.feeds(block_).size(); ++feed) {
    SynapseStore& store = network_.stores()[rows.feeds(block_)[feed].type];
    if (!learns(store.type())) continue;
    const RowIndex& index = rows.indices(block_)[feed];
    for_each_stretch(slices_, index.sources(), [&](SourceRange sources) {
      const auto [first, end] = index.slots_of(sources);
      take({store, first, end, 0});
    });
  }
}

void BlockLists::for_each_list(const WeightList& visit) {
  const std::uint32_t first =
      network_.share().position_of_block(block_) - network_.share().first_position(worker_);
  for (std::uint32_t nth = 0; nth + 1 < starts_.size(); ++nth)
    visit(worker_, first + nth, {starts_[nth], starts_[nth + 1]});
}

}  // namespace spikemux::sim
