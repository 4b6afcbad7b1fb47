#include "simulator/replay/row_replayer.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "simulator/numerics/math.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// A tile's gaps stay in the second-level cache.
constexpr unsigned tile_bits = 11;
/// So many wait for each target, so that a tile's gaps are used several times for one trip to memory.
constexpr std::size_t synapses_a_target = 4;
constexpr std::size_t least_batch = 1 << 14;
/// So many synapses ahead, a target and a weight are fetched.
constexpr std::size_t lead = 16;

}  // namespace

RowReplayer::RowReplayer(const Model& model, const ReplaySources& sources, const ReplayTargets& targets,
                         const SpikeTrains& spikes)
    : model_(model),
      sources_(sources),
      targets_(targets),
      spikes_(spikes),
      batch_size_(std::max(least_batch, synapses_a_target * targets.size())),
      tiles_((targets.size() >> tile_bits) + 1) {}

void RowReplayer::add(const LearningRow& row) {
  spikes_.read(row.source, steps_);
  if (steps_.empty()) return;
  if (row.type != type_ || std::max(waiting_, source_gaps_.size()) >= batch_size_) finish();
  type_ = row.type;
  const auto source = static_cast<std::uint32_t>(rows_.size());
  const SourceTrace& trace = sources_.trace(row.type, row.source);
  rows_.push_back(
      {row.weights, source_gaps_.size() + 1, trace.last_step, static_cast<std::uint32_t>(steps_.size())});
  add_source_gaps(trace);
  for (std::uint32_t i = 0; i < row.targets.size(); ++i) {
    tiles_[row.targets[i] >> tile_bits].push_back({source, i, row.targets[i], row.delays[i]});
  }
  waiting_ += row.targets.size();
}

void RowReplayer::deal_out(std::span<const Synapse> synapses) {
  for (std::size_t i = 0; i < synapses.size(); ++i) {
    const Synapse& coming = synapses[std::min(i + lead, synapses.size() - 1)];
    prefetch(&targets_[coming.target]);
    prefetch(rows_[coming.row].weights + coming.nth);
    prefetch(&source_gaps_[rows_[coming.row].first_gap]);

    const Synapse& synapse = synapses[i];
    const Source& row = rows_[synapse.row];
    const ReplayTargets::Target& target = targets_[synapse.target];
    // The target's later spikes have not yet potentiated. Its first gap starts at 0, so the search ends
    // there.
    const Step seen = row.last_passed - std::min(row.last_passed, synapse.delay);
    std::uint32_t earlier = 0;
    for (const Step step : target.before) earlier += step > seen ? 1 : 0;
    if (earlier == target.before.size()) {
      while ((target.present - earlier - 1)->end > seen) ++earlier;
    }
    prefetch(target.present - earlier - 1);
    prefetch(target.present + target.spikes / 2);
    prefetch(target.present + target.spikes);

    const std::uint32_t turns = row.spikes + earlier + target.spikes;
    Group& group = group_for(turns);
    const std::uint32_t lane = group.size++;
    group.turns = std::max(group.turns, turns);
    group.weights[lane] = row.weights + synapse.nth;
    group.lanes.weights[lane] = row.weights[synapse.nth];
    group.lanes.target_exponents[lane] = target.exponent;
    group.lanes.delays[lane] = synapse.delay;
    group.lanes.sources[lane] = &source_gaps_[row.first_gap];
    group.lanes.targets[lane] = target.present - earlier;
    if (lane + 1 == Lanes::size) run(group);
  }
}

void RowReplayer::add_source_gaps(SourceTrace trace) {
  rule_ = &std::get<StdpSynapse>(model_.synapse_types[type_].model);
  const StdpSynapse::TraceRule rule(*rule_, model_.step_ms);
  decays_.resize(steps_.size());
  double* exponents = decays_.data();
  Step previous = trace.last_step;
  for (const Step step : steps_)
    rule.list_exponents((step - std::exchange(previous, step)) * model_.step_ms, exponents);
  math::exp(decays_);

  source_gaps_.push_back({static_cast<double>(trace.last_step)});
  const double* decays = decays_.data();
  for (const Step step : steps_) {
    source_gaps_.push_back({static_cast<double>(step), rule_->lambda * trace.first});
    rule.advance(std::exchange(trace.last_step, step), step, decays, trace);
  }
  source_gaps_.push_back({Gap::source_done, 0});
}

/// Up to 64 turns, each number has a group. Larger ones share it with those within a 32nd.
RowReplayer::Group& RowReplayer::group_for(std::uint32_t turns) {
  std::size_t index = turns;
  if (turns >= 64) {
    const unsigned shift = std::bit_width(turns) - 6;
    index = 32 * shift + (turns >> shift);
  }
  if (index >= groups_.size()) groups_.resize(index + 1);
  return groups_[index];
}

void RowReplayer::finish() {
  for (std::vector<Synapse>& tile : tiles_) {
    deal_out(tile);
    tile.clear();
  }
  for (Group& group : groups_) {
    if (group.size == 0) continue;
    Lanes& lanes = group.lanes;
    // The idle lanes keep old numbers, which do no harm, but need gaps to read.
    std::fill(lanes.sources.begin() + group.size, lanes.sources.end(), lanes.sources.front());
    std::fill(lanes.targets.begin() + group.size, lanes.targets.end(), lanes.targets.front());
    run(group);
  }
  source_gaps_.clear();
  rows_.clear();
  waiting_ = 0;
}

void RowReplayer::run(Group& group) const {
  take_turns(*rule_, model_.step_ms, std::exchange(group.turns, 0), group.lanes);
  for (std::uint32_t lane = 0; lane < group.size; ++lane) *group.weights[lane] = group.lanes.weights[lane];
  group.size = 0;
}

}  // namespace spikemux::sim
