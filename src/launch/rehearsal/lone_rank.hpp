// One rank's real engine, among stand-ins that send it made-up spikes.
#pragma once

#include "launch/rehearsal/assumed_layout.hpp"
#include "launch/rehearsal/rank_inputs.hpp"
#include "launch/rehearsal/spike_maker.hpp"
#include "spikemux/stand_ins.hpp"

namespace spikemux::launch {

/// Whether a rank's neurons tell the rates of all. Blocks of them miss small populations and distant areas.
inline bool are_fair_samples(const Placement& placement) {
  return placement.block_size() == 1 || placement.processes() == 1;
}

class LoneRank {
 public:
  /// Builds the rank's share, and stands at step 0. Keeps the references to the model and the workers.
  LoneRank(const sim::Model& model, const Settings& settings, const Machines& machines, Rank rank,
           Workers& workers);

  const sim::Model& model() const { return model_; }
  const Placement& placement() const { return placement_; }
  Rank number() const { return communicator_.rank(); }
  /// The rank's own neurons, ascending.
  std::vector<SourceId> neurons() const;
  sim::Engine& engine() { return engine_; }
  const StandIns& others() const { return others_; }
  Traffic traffic() const { return communicator_.traffic(); }

  /// Makes up the others' spikes of the next interval that has none yet, and packs them. Unless its neurons
  /// are a fair sample, it makes up the rank's too: an area that hears only its own half would fall silent or
  /// race.
  void prepare(Interval interval, Activity activity);
  /// Through the next prepared interval. Returns the spikes for the record, valid until the next call.
  std::span<const Spike> advance(Interval interval);
  /// Awake workers spare the next interval the cost of their sleep.
  void wake_workers() {
    workers_.run([](Worker) {});
  }
  /// Back to step 0.
  void restart();

 private:
  const sim::Model& model_;
  Workers& workers_;
  Placement placement_;
  RankInputs inputs_;
  std::unique_ptr<Scheduler> scheduler_ = make_system_scheduler();
  StandIns others_;
  Communicator communicator_;
  sim::Engine engine_;
  SpikeMaker maker_;
  std::vector<Spike> record_;
  std::vector<Sample> samples_;
};

/// The one that follows `step`, in a run that ends with `last_step`.
inline Interval interval_after(Step step, Step last_step, const sim::Model& model) {
  return {step + 1, step + std::min(model.interval_steps, last_step - step)};
}

}  // namespace spikemux::launch
