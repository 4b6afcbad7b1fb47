// What one worker simulates: its neurons, tile by tile, and their input.
#pragma once

#include <deque>

#include "simulator/engine/deliverer.hpp"
#include "simulator/engine/source_traces.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// Its calls come from that worker, from inside a parallel region, unless they only read results.
class alignas(64) WorkerState {
 public:
  /// `history` is null if no synapse learns.
  WorkerState(Network& network, Worker worker, SpikeHistory* history, SourceTraces& traces, bool audit);

  /// Together with all other workers: delivers what the last exchange brought.
  void deliver();
  void update(Interval interval);
  /// For the interval after the last update. See NeuronGroup::draw_ahead.
  bool draw_ahead();

  /// Of the last update. The overflow's step is 0 if there was none.
  std::span<const Spike> fired() const { return fired_; }
  std::span<const Sample> samples() const { return samples_; }
  Spike overflow() const { return overflow_; }
  void prefetch_results() const { prefetch(&fired_); }

  /// Once all spikes are delivered: makes the audit's digest cover the rows that were kept for later.
  void complete_audit();

  /// Once all spikes are delivered, before the first save().
  void begin_save();
  /// A neuron's item is its learning weights, its state, its pending sums, its traces and its history. If its
  /// spikes in flight follow, they stand for all pending input, and there are no sums. Neurons are saved in
  /// the order of their indices.
  void save(std::uint32_t index, std::span<const double> weights, ItemWriter& items);
  /// Before the first load().
  void clear_input(Step step);
  void load(std::uint32_t index, std::span<double> weights, ItemReader& items);
  /// After the last load(): this worker's spikes in flight, and then the input that all processes' bring.
  std::vector<Volley> spikes_in_flight() const { return in_flight_.list(arrived()); }
  void pass_again(std::span<const Volley> volleys) { deliverer_.pass_again(volleys); }
  /// Goes back to step 0.
  void reset_neurons();

  Digest delivery_digest() const { return transmitter_.digest(); }
  Duration deliver_time() const { return deliver_time_; }
  Duration update_time() const { return update_time_; }
  std::size_t bytes() const;

 private:
  void remember_spikes();
  /// All input of the spikes up to this step has arrived, in every process.
  Step arrived() const { return input_.now() - std::min(input_.now(), network_.longest_delay()); }
  bool saves_spikes() const { return keeps_spikes_ && arrived() >= first_kept_after_; }
  std::uint32_t position_of(std::uint32_t index) const {
    return network_.share().first_position(worker_) + index;
  }
  NeuronGroup& tile_of(std::uint32_t index) { return tiles_[index >> network_.geometry().tile_bits]; }
  std::uint32_t in_tile(std::uint32_t index) const { return index % network_.geometry().tile_size(); }

  Network& network_;
  Worker worker_;
  SpikeHistory* history_;
  SourceTraces& traces_;
  TraceBatch trace_batch_;
  std::deque<NeuronGroup> tiles_;
  PendingInput input_;
  Transmitter transmitter_;
  Deliverer deliverer_;
  bool audit_;
  bool keeps_spikes_;
  SpikesInFlight in_flight_;
  Step first_kept_after_ = 0;  // the step of a loaded checkpoint that had sums, not spikes
  Interval next_;
  std::size_t drawing_tile_ = 0;
  Bytes item_;
  std::vector<Volley> saved_volleys_;
  std::vector<Bytes> tile_input_;  // of the tile that is being saved

  // On a cache line of their own, since worker 0 reads them every interval.
  alignas(64) std::vector<Spike> fired_;
  Spike overflow_;
  std::vector<Sample> samples_;
  alignas(64) Duration deliver_time_{};
  Duration update_time_{};
};

/// The earlier of two overflows, where step 0 means none.
inline Spike first_overflow(Spike a, Spike b) { return a.step == 0 || (b.step != 0 && b < a) ? b : a; }

}  // namespace spikemux::sim
