#include "simulator/engine/state/shortcuts.hpp"

#include <utility>

#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/replay/slices.hpp"

namespace spikemux::sim {

void Shortcuts::begin(const Network& network, Workers& workers, const Past& past) {
  ahead_ = past.shortcuts;
  find_skipped(network, workers, past.has_stayed);
}

void Shortcuts::go_on(const Network& network, Workers& workers, std::span<const Shortcut> ahead) {
  if (std::exchange(ahead_, ahead).size() != ahead.size()) find_skipped(network, workers);
}

void Shortcuts::find_skipped(const Network& network, Workers& workers,
                             const std::function<bool(SourceId)>& has_stayed) {
  if (ahead_.empty() && !has_stayed) return skipped_.clear();
  const Share& share = network.share();
  skipped_.assign(share.neurons().size(), 0);
  workers.run([&](Worker worker) {
    for (std::uint32_t index = 0; index < share.of_worker(worker).size(); ++index) {
      const std::uint32_t position = share.first_position(worker) + index;
      if (!share.has_neuron(index)) continue;
      const SourceId neuron = share.neurons()[position];
      if (has_stayed && has_stayed(neuron)) skipped_[position] = all_slices;
      for (const Shortcut& each : ahead_) skipped_[position] |= each.has(neuron) ? each.slices : 0;
    }
  });
  find_skipped_by_all(network);
}

void Shortcuts::find_skipped_by_all(const Network& network) {
  const auto skipped_in = [&](std::uint32_t first, std::size_t size) {
    Slices slices = all_slices;
    for (std::uint32_t position = first; position < first + size; ++position)
      slices &= network.learning_onto(position) > 0 ? skipped_[position] : all_slices;
    return slices;
  };
  const Share& share = network.share();
  skipped_everywhere_ = skipped_in(0, skipped_.size());
  for (std::uint32_t block = 0; block < share.blocks(); ++block) {
    const std::uint32_t first = share.position_of_block(block);
    skipped_in_block_[first] = skipped_in(first, share.of_block(block).size());
  }
}

void Shortcuts::add_stretches(const LearningRow& row, RowReplayer& replayer) const {
  const Slices slice = Slices{1} << slice_of(row.source);
  const auto end_of = [&](std::size_t at, Slices skipped) {
    while (at < row.targets.size() && (skipped_[row.targets[at]] & slice) == skipped) ++at;
    return at;
  };
  for (std::size_t first = end_of(0, slice); first < row.targets.size();) {
    const std::size_t end = end_of(first, 0);
    replayer.add(row.part(first, end - first));
    first = end_of(end, slice);
  }
}

void Shortcuts::arrive_at(Step step, Network& network, Workers& workers, LargeArray<double>& room) {
  if (ahead_.empty() || ahead_.front().step != step) return;
  const Shortcut& shortcut = ahead_.front();
  std::vector<Bytes> items(workers.size());
  const auto load = [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    const SourceId neuron = network.share().neurons()[network.share().first_position(worker) + index];
    if (weights.empty() || !shortcut.has(neuron)) return;
    shortcut.items->read(neuron, items[worker]);
    ByteReader in(items[worker]);
    read_weight_list(in, weights);
  };
  change_learned_weights(network, workers, load, shortcut.slices, room);
  go_on(network, workers, ahead_.subspan(1));
}

}  // namespace spikemux::sim
