#include "simulator/engine/state/learning_runs.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::sim {
namespace {

/// A reader of shared rows takes 4 bytes for each neuron, so there is one for so many of a neuron's synapses.
constexpr std::uint64_t synapses_per_reader = 8;
/// The own feeds of the few blocks that one pass serves lie with few readers, but must occupy all workers.
constexpr std::uint64_t readers_per_worker = 4;
/// Runs are kept if they have at least so many synapses on average.
constexpr std::uint64_t synapses_per_kept_run = 512;

Worker count_readers(Network& network, std::uint64_t synapses) {
  const std::uint64_t indegree = synapses / std::max<std::size_t>(1, network.share().size());
  const Worker workers = network.share().workers();
  const std::uint64_t most = 1 + indegree / synapses_per_reader;
  if (pool_learns(network)) return std::min(readers_per_worker * workers, most);
  return network.geometry().shares_rows ? std::min<std::uint64_t>(workers, most) : workers;
}

}  // namespace

LearningRuns::LearningRuns(Network& network, std::uint64_t synapses, Slices slices,
                           std::span<const std::uint8_t> chosen)
    : network_(network),
      synapses_(synapses),
      slices_(slices),
      are_shared_(network.geometry().shares_rows || pool_learns(network)),
      kept_(count_readers(network, synapses)) {
  if (network.blocks() != nullptr)
    feed_parts_ =
        are_shared_ ? shared_feed_parts(network, chosen, readers()) : own_feed_parts(network, chosen);
}

void LearningRuns::list_runs(Worker reader, std::uint32_t first, std::uint32_t width,
                             const std::function<void(LearningRecords)>& take) {
  const auto read_run = [&](const SlotRun& run) {
    SynapseStore& store = network_.stores()[run.type];
    const RowSpike row{{.first = run.first}};
    const std::uint32_t position = network_.first_target(reader, run.type, {&row, 1});
    const std::uint32_t index = position % (1U << network_.geometry().index_bits);
    if (index < first + width && first <= index + store.format().target_of(~0U))
      take({store, run.first, run.end, position});
  };
  if (std::optional<std::vector<SlotRun>>& kept = kept_[reader]; kept) {
    std::ranges::for_each(*kept, read_run);
  } else {
    kept.emplace();
    find_runs(reader, [&, most = synapses_ / readers() / synapses_per_kept_run](const SlotRun& run) {
      read_run(run);
      if (kept && kept->size() == most) kept.reset();
      if (kept) kept->push_back(run);
    });
  }
}

std::vector<std::uint64_t> LearningRuns::count_by_slice() const {
  std::vector<std::uint64_t> counts(slice_count);
  for (const std::vector<FeedPart>& parts : feed_parts_) {
    for (const FeedPart& part : parts) {
      // Two stretches of every second slice never touch, so each has just one.
      constexpr Slices even = all_slices / 3;
      for (const Slices half : {even, ~even}) {
        for_each_stretch(half, part.sources, [&](SourceRange sources) {
          const auto [first, end] = part.index->slots_of(sources);
          counts[slice_of(sources.first)] += (end - first) * network_.stores()[part.type].learned_doubles();
        });
      }
    }
  }
  if (!feed_parts_.empty()) return counts;
  for (SynapseType type = 0; type < network_.stores().size(); ++type) {
    const std::uint64_t doubles = network_.stores()[type].learned_doubles();
    if (doubles == 0) continue;
    for (Worker reader = 0; reader < (are_shared_ ? 1 : readers()); ++reader)
      network_.exchange().for_each_row(
          reader, type, [&](const Row& row) { counts[slice_of(row.source)] += doubles * row.count; });
  }
  return counts;
}

void LearningRuns::find_runs(Worker reader, const std::function<void(const SlotRun&)>& take) const {
  if (!feed_parts_.empty()) {
    for (const FeedPart& part : feed_parts_[reader]) {
      for_each_stretch(slices_, part.sources, [&](SourceRange sources) {
        const auto [first, end] = part.index->slots_of(sources);
        if (first < end) take({part.type, first, end});
      });
    }
    return;
  }
  const std::uint64_t first = are_shared_ ? synapses_ * reader / readers() : 0;
  const std::uint64_t end = are_shared_ ? synapses_ * (reader + 1) / readers() : synapses_;
  std::uint64_t next_type = 0;
  for (SynapseType type = 0; type < network_.stores().size(); ++type) {
    if (!learns(network_.stores()[type].type())) continue;
    std::uint64_t at = std::exchange(next_type, next_type + network_.exchange().slot_count(type));
    if (next_type <= first || at >= end) continue;
    SlotRun run{type, 0, 0};
    network_.exchange().for_each_row(reader, type, [&](const Row& row) {
      if (std::exchange(at, at + row.count) - first >= end - first || !is_in(slices_, row.source)) return;
      if (row.first != run.end) {
        if (run.end > run.first) take(run);
        run.first = row.first;
      }
      run.end = row.first + row.count;
    });
    if (run.end > run.first) take(run);
  }
}

}  // namespace spikemux::sim
