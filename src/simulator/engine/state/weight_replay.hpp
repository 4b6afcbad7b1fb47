// The learned weights of a process's rows, as brief checkpoints need them: see spikemux/replay.hpp.
#pragma once

#include "simulator/engine/neurons/source_traces.hpp"
#include "simulator/engine/state/history_trim.hpp"
#include "simulator/engine/state/learning_rows.hpp"
#include "simulator/engine/state/shortcuts.hpp"

namespace spikemux::sim {

/// Gives every learning synapse the weight that `model` starts it with. That is the network's model, or its
/// origin's.
void draw_first_weights(const Model& model, Network& network, Workers& workers);

/// It moves the rows' own traces on, and so needs no room for sources that have no row here. Those traces and
/// the targets' spikes go from one stage to the next.
class WeightReplay {
 public:
  /// Keeps the three references.
  WeightReplay(Network& network, Workers& workers, SourceTraces& traces)
      : network_(network), workers_(workers), traces_(traces) {}

  /// Collective. Changes the weights and all traces. After the last stage, `history` has the past spikes that
  /// those wait for. `are_first` if the weights are as the network was built.
  void run_stage(Communicator& communicator, const Past& past, SpikeHistory& history, bool are_first);
  /// For a move's replay without Past::present: each neuron's history in the former engine, by its position
  /// there.
  void keep_histories(Share former, std::vector<Bytes> histories);
  /// See Replayer for these two.
  bool acts_on(SourceId source, Slices needed) const;
  bool listens_to(SourceId source) const { return is_heard_[source]; }

  /// Collective, after the last stage.
  void make_whole(Communicator& communicator, SpikeHistory& history, ItemReader& brief,
                  ItemWriter& whole) const;

 private:
  /// What lasts from the first stage to the last. All have one model, since a branch begins with a whole
  /// checkpoint.
  struct Stages {
    /// `of_engine` is for the network's model.
    Stages(const Model& of_steps, const Network& network, SpikeHistory& of_engine);

    const Model& model;
    std::optional<SpikeHistory> of_origin;  // if the steps are the origin's, whose traces may fall otherwise
    SpikeHistory& history;
    HistoryTrim trim;
    Modulations modulations;
    Shortcuts shortcuts;
    LargeArray<double> list_room;
  };

  void begin(const Model& model, SpikeHistory& history);
  void find_targets_and_sources();
  /// Collective.
  void load_base(Communicator& communicator, const Past& past);
  /// At the end of a move's replay.
  void load_stayers(const Past& past, SpikeHistory& history);
  void replay_part(const Past& past, const PartSpikes& spikes, LearningRows& rows, ReplayTargets& targets);
  void advance_traces(const PartSpikes& spikes, Slices slices);

  Network& network_;
  Workers& workers_;
  SourceTraces& traces_;
  Step step_ = 0;  // of the last stage
  std::optional<Stages> stages_;
  std::optional<Share> former_share_;
  std::vector<Bytes> former_histories_;
  // Both from the first replay on.
  std::vector<std::uint32_t> targets_;  // the positions that keep their spikes
  std::vector<bool> is_heard_;          // by source
};

/// This process's term of the sum of weight_digest() over all learning synapses.
Digest digest_of_weights(Network& network, Workers& workers, const SpikeHistory& history);

}  // namespace spikemux::sim
