#include "simulator/replay/row_replayer.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/numerics/math.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// Enough that sorted neighbours need nearly equal turns, and few enough for their gaps to stay in the cache.
constexpr std::size_t batch_synapses = 1024;
constexpr std::size_t gaps_a_line = 64 / sizeof(Gap);

}  // namespace

void RowReplayer::add(const LearningRow& row) {
  spikes_.read(row.source, steps_);
  if (steps_.empty()) return;
  for (std::size_t next = 0; next < row.targets.size();) {
    if (row.type != type_ || synapses_.size() == batch_synapses) finish();
    type_ = row.type;
    const auto source_gap = static_cast<std::uint32_t>(source_gaps_.size());
    add_source_gaps(sources_.trace(row.type, row.source));
    const std::size_t size = synapses_.size();
    synapses_.resize(std::min(batch_synapses, size + row.targets.size() - next));
    for (Synapse& synapse : std::span(synapses_).subspan(size)) {
      synapse = {row.weights + next, nullptr,          source_gap,
                 row.targets[next],  row.delays[next], static_cast<std::uint32_t>(steps_.size())};
      prefetch(&targets_[synapse.target]);
      prefetch(synapse.weight);
      ++next;
    }
  }
}

void RowReplayer::add_source_gaps(const SourceTrace& trace) {
  source_gaps_.push_back({.start = trace.last_step, .trace = trace.first});
  for (const Step step : steps_) {
    source_gaps_.back().end = step;
    source_gaps_.push_back({.start = step});
  }
}

void RowReplayer::finish() {
  if (synapses_.empty()) return;
  const auto& rule = std::get<StdpSynapse>(model_.synapse_types[type_].model);
  trace_sources(rule);
  find_target_gaps();
  sort_by_turns();
  for (std::size_t first = 0; first < sorted_.size(); first += Lanes::size) {
    run(rule, std::span(sorted_).subspan(first, std::min(Lanes::size, sorted_.size() - first)));
  }
  synapses_.clear();
  source_gaps_.clear();
}

void RowReplayer::trace_sources(const StdpSynapse& rule) {
  const StdpSynapse::TraceRule traces(rule, model_.step_ms);
  decays_.resize(source_gaps_.size());
  double* exponents = decays_.data();
  for (const Gap& gap : source_gaps_) {
    if (gap.end != Gap::open) traces.list_exponents((gap.end - gap.start) * model_.step_ms, exponents);
  }
  math::exp(std::span(decays_.data(), exponents));
  const double* decays = decays_.data();
  for (std::size_t i = 0; i < source_gaps_.size(); ++i) {
    const Gap& gap = source_gaps_[i];
    if (gap.end == Gap::open) continue;
    SourceTrace trace{gap.trace};
    traces.advance(gap.start, gap.end, decays, trace);
    source_gaps_[i + 1].trace = trace.first;
  }
}

void RowReplayer::find_target_gaps() {
  constexpr std::size_t lead = 16;
  for (std::size_t i = 0; i < synapses_.size(); ++i) {
    const ReplayTargets::Target& coming =
        targets_[synapses_[std::min(i + lead, synapses_.size() - 1)].target];
    prefetch(coming.present - std::min<std::ptrdiff_t>(coming.present - coming.first, gaps_a_line - 1));
    prefetch(coming.present);

    Synapse& synapse = synapses_[i];
    const ReplayTargets::Target& target = targets_[synapse.target];
    // The gap before all spikes starts at 0, so the search ends there at the latest.
    const Step last_passed = source_gaps_[synapse.source_gap].start;
    const Step seen = last_passed - std::min(last_passed, synapse.delay);
    const Gap* gap = target.present;
    for (int turn = 0; turn < 3; ++turn)
      gap -= gap->start > seen ? 1 : 0;  // mostly enough, and without a branch
    while (gap->start > seen) --gap;
    synapse.target_gap = gap;
    synapse.turns += static_cast<std::uint32_t>(target.last - gap);
  }
}

void RowReplayer::sort_by_turns() {
  constexpr std::uint32_t most = 255;
  std::array<std::uint32_t, most + 1> starts{};
  for (const Synapse& synapse : synapses_) ++starts[std::min(synapse.turns, most)];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  sorted_.resize(synapses_.size());
  for (const Synapse& synapse : synapses_) sorted_[starts[std::min(synapse.turns, most)]++] = &synapse;
}

void RowReplayer::run(const StdpSynapse& rule, std::span<const Synapse* const> synapses) const {
  Lanes lanes;
  std::uint32_t turns = 0;
  for (std::size_t i = 0; i < Lanes::size; ++i) {
    const Synapse& synapse = *synapses[std::min(i, synapses.size() - 1)];
    lanes.weights[i] = *synapse.weight;
    lanes.target_exponents[i] = targets_[synapse.target].exponent;
    lanes.delays[i] = synapse.delay;
    lanes.sources[i] = &source_gaps_[synapse.source_gap];
    lanes.targets[i] = synapse.target_gap;
    turns = std::max(turns, synapse.turns);
  }
  take_turns(rule, model_.step_ms, turns, lanes);
  for (std::size_t i = 0; i < synapses.size(); ++i) *synapses[i]->weight = lanes.weights[i];
}

}  // namespace spikemux::sim
