#include "simulator/engine/state/block_lists.hpp"

#include <bit>

#include "simulator/replay/slices.hpp"

namespace spikemux::sim {
namespace {

constexpr Slot slots_at_once = 2048;

}  // namespace

// A synapse takes 12 bytes here, so all workers together then stay near weight_list_bytes().
bool BlockLists::suit(const Network& network, Slices slices) {
  const Share& share = network.share();
  return network.blocks() != nullptr && std::popcount(slices) * share.workers() <= 6 * share.blocks();
}

bool BlockLists::next() {
  const Share& share = network_.share();
  if (next_block_ >= share.blocks()) return false;
  block_ = std::exchange(next_block_, next_block_ + share.workers());
  runs_.clear();
  targets_.clear();
  const BlockRows& rows = *network_.blocks();
  for (std::size_t feed = 0; feed < rows.feeds(block_).size(); ++feed) {
    const SynapseType type = rows.feeds(block_)[feed].type;
    if (learns(network_.stores()[type].type())) add_runs(type, rows.indices(block_)[feed]);
  }

  std::vector<std::uint32_t> lengths(share.of_block(block_).size());
  for (const std::uint32_t target : targets_) ++lengths[target];
  weights_.resize(targets_.size());
  starts_.assign(1, weights_.data());
  for (const std::uint32_t length : lengths) starts_.push_back(starts_.back() + length);
  return true;
}

void BlockLists::add_runs(SynapseType type, const RowIndex& index) {
  SynapseStore& store = network_.stores()[type];
  for_each_stretch(slices_, index.sources(), [&](SourceRange sources) {
    const Row last = index.row_of(sources.end - 1);
    const Slot end = last.first + last.count;
    for (Slot first = index.row_of(sources.first).first; first < end; first += slots_at_once) {
      const RowSpike run{
          {.first = first, .count = static_cast<std::uint32_t>(std::min(slots_at_once, end - first))}};
      batch_.unpack(store, {&run, 1}, 0);
      targets_.insert(targets_.end(), batch_.positions.data(), batch_.positions.data() + run.count);
      runs_.push_back({store.learned(first), run.count});
    }
  });
}

void BlockLists::for_each_list(const WeightList& visit) {
  const std::uint32_t first =
      network_.share().position_of_block(block_) - network_.share().first_position(worker_);
  for (std::uint32_t nth = 0; nth + 1 < starts_.size(); ++nth)
    visit(worker_, first + nth, {starts_[nth], starts_[nth + 1]});
}

}  // namespace spikemux::sim
