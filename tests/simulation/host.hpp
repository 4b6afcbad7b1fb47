// One process's share of the Model, on the library's Exchange, as any host would write it.
#pragma once

#include "simulation/model.hpp"
#include "spikemux/exchange.hpp"
#include "spikemux/live_move.hpp"

namespace spikemux::simulation {

/// Told what the host is doing. Any call may block.
class HostWitness {
 public:
  virtual ~HostWitness() = default;
  virtual void on_connect() = 0;
  virtual void on_compute(Interval interval) = 0;
  /// Returns whether there is more to do while frames are under way.
  virtual bool on_idle() = 0;
  /// The host has all spikes up to `step`.
  virtual void on_received(Step step) = 0;
  virtual void on_state(Step step, SourceId id, std::uint64_t state) = 0;
  virtual void on_close() = 0;
  /// Before each turn of a replay, and when a live move has begun to send.
  virtual void on_replay() {}
  /// Asked in every interval. If any process says yes, all take other shares of the neurons.
  virtual bool wants_move() { return false; }
  virtual Digest history(Step /*step*/) { return 0; }
};

class Host final : public Simulation, Replayer {
 public:
  Host(const Model& model, Communicator& communicator, const ExchangeOptions& options, HostWitness& witness);

  /// Whether the run should stop, for the next connect() to move neurons.
  bool is_moving() const { return moves_ > moves_built_; }
  /// To the witness, as that of `step`.
  void show_state(Step step);

  Digest connect() override;
  std::optional<Placement> placement() const override { return options_.placement; }
  void reset() override;
  void load(Step step, ItemReader& items) override;
  void save(ItemWriter& items) override;
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override;
  void close() override;
  Totals totals() const override { return totals_; }
  Digest history(Step step) const override { return witness_.history(step); }
  Replayer* replayer() override { return model_.is_replayable ? this : nullptr; }
  LiveMove* live_move() override { return leaving_ ? leaving_.get() : arriving_.get(); }

 private:
  struct Visitor;

  struct OneWorker final : Workers {
    Worker size() const override { return 1; }
    void run(const std::function<void(Worker)>& job) override { job(0); }
  };

  /// So much that a run which may choose writes brief checkpoints, until it has timed what that spares.
  std::uint64_t replayable_bytes() const override { return std::uint64_t{1} << (29 + model_.seed % 2); }
  std::span<const Spike> fired() const override { return fired_; }
  bool can_replay() const override { return !is_changed_; }
  void save_brief(ItemWriter& items) override { save_slices(0, items); }
  bool has_slices() const override { return model_.has_slices; }
  void save_slices(Slices slices, ItemWriter& items) override;
  void replay(const Past& past) override;
  void load_brief(Step step, ItemReader& items) override;
  void make_whole(ItemReader& brief, ItemWriter& whole) override;

  Placement placement_after(std::uint64_t moves) const;
  bool must_rebuild() const;
  /// Counts a move once it needs only the stop.
  void follow_live_move(Step step, const Ballot& tally);
  void build();
  void wire();
  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot);
  Bytes item_of(SourceId id, const Neuron& neuron) const;
  Neuron read_neuron(ItemReader& items, SourceId id) const;
  /// From a brief item, and from what was replayed.
  Neuron complete_neuron(ItemReader& brief, std::uint32_t index) const;
  void arrive_at(Step step);

  const Model& model_;
  HostWitness& witness_;
  OneWorker worker_;
  Communicator& communicator_;
  ExchangeOptions options_;
  Placement first_placement_;
  std::uint64_t moves_ = 0;  // as far as this process knows
  std::uint64_t moves_built_ = 0;
  std::optional<Exchange> exchange_;
  std::vector<SourceId> ids_;
  std::vector<Neuron> neurons_;
  std::vector<std::uint32_t> target_of_slot_;
  std::vector<Spike> fired_;
  Totals totals_;
  Step step_ = 0;
  bool is_changed_ = false;  // since the last whole save, load or reset
  std::unique_ptr<LiveMove> leaving_;
  std::unique_ptr<LiveMove> arriving_;
};

}  // namespace spikemux::simulation
