#include "simulator/replay/list_replay.hpp"

#include <numeric>

#include "simulator/dynamics/learning/needed_spikes.hpp"
#include "simulator/replay/row_replayer.hpp"
#include "simulator/replay/slices.hpp"
#include "spikemux/run.hpp"

namespace spikemux::sim {

void ListReplay::run_stage(const Past& past, const SpikeTrains& trains) {
  std::vector<std::uint32_t> positions(targets_.size());
  std::iota(positions.begin(), positions.end(), 0);
  ReplayTargets targets(model_, targets_, positions, history_);
  const bool has_rounds = RoundFactors::count(model_, past.base_step, past.step) > 0;
  for (std::uint32_t nth = 0; has_rounds && nth < targets_.size(); ++nth) {
    if (lists_[nth].empty()) continue;
    Bytes item;
    past.end->read(targets_[nth], item);
    targets.load_factors(nth, past, item);
  }
  const SynapseTypeSpec& type = model_.synapse_types[type_];
  Modulation* const modulation = modulations_.find(type_);
  PartSpikes spikes({&type, 1}, trains);
  do {
    forget_spikes(past.needed, spikes.steps().first);
    if (modulation != nullptr) spikes.extend(model_, type_, *modulation);
    targets.begin(spikes.steps(), past.step);
    targets.take(spikes);
    replay_part(past.needed, spikes, targets);
    if (modulation != nullptr) spikes.shorten(type, *modulation);
  } while (spikes.go_on());
}

void ListReplay::forget_spikes(Slices slices, Step undelivered) {
  NeededSpikes needed(history_, NeededSpikes::usually_silent_before(model_, undelivered));
  // A few more spikes cost less than a pass over the lists.
  constexpr std::uint64_t synapses_per_spike = 64;
  std::uint64_t synapses = 0;
  for (const std::vector<ListedSynapse>& list : lists_) synapses += list.size();
  if (needed.candidates() * synapses_per_spike < synapses) return;
  const Step horizon = kept_horizon(model_, model_.synapse_types[type_]);
  for (std::uint32_t nth = 0; nth < lists_.size(); ++nth) {
    for (const ListedSynapse& each : lists_[nth]) {
      if (needed.is_silent(each.trace) && is_in(slices, each.source))
        needed.add(each.trace, horizon, {&nth, 1});
    }
    history_.keep_only(nth, needed);
  }
}

void ListReplay::replay_part(Slices slices, const PartSpikes& spikes, const ReplayTargets& targets) {
  RowReplayer replayer(model_, modulations_, targets, spikes);
  const bool changes_all = replayer.changes_all(type_);
  // All targets take a window of sources in turn, so that the replayer works out a source's spikes only once.
  std::vector<std::size_t> done(lists_.size());
  constexpr SourceId none = ~SourceId{0};
  for (SourceId first = 0, next = none; first != none; first = std::exchange(next, none)) {
    for (std::uint32_t nth = 0; nth < lists_.size(); ++nth) {
      std::vector<ListedSynapse>& list = lists_[nth];
      std::size_t& i = done[nth];
      for (; i < list.size() && list[i].source < std::uint64_t{first} + replay_window; ++i) {
        ListedSynapse& each = list[i];
        if ((each.quiet_until >= spikes.steps().last && !changes_all) || !is_in(slices, each.source))
          continue;
        const LearningRow row = {type_,          each.source, {&nth, 1}, {&each.delay, 1},
                                 {each.learned}, &each.trace};
        replayer.add(row);
        each.trace = replayer.trace_after(row);
        if (!changes_all) each.quiet_until = replayer.quiet_until(row);
      }
      if (i < list.size()) next = std::min(next, list[i].source);
    }
  }
  replayer.finish();
}

}  // namespace spikemux::sim
