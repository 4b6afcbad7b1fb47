// What one worker simulates: its neurons, tile by tile, and their input.
#pragma once

#include <deque>

#include "simulator/engine/pending_input.hpp"
#include "simulator/engine/source_traces.hpp"
#include "simulator/engine/transmitter.hpp"

namespace spikemux::sim {

/// Its calls come from that worker, from inside a parallel region, unless they only read results.
class alignas(64) WorkerState {
 public:
  /// `history` is null if no synapse learns.
  WorkerState(Network& network, Worker worker, SpikeHistory* history, SourceTraces& traces, bool audit);

  /// Together with all other workers: delivers what the last exchange brought.
  void deliver();
  void update(Interval interval);
  /// See NeuronGroup::draw_ahead.
  bool draw_ahead(Interval interval);

  /// Of the last update. The overflow's step is 0 if there was none.
  std::span<const Spike> fired() const { return fired_; }
  Spike overflow() const { return overflow_; }

  /// A neuron's item is its learning weights, its state, its pending input, its traces and its history.
  /// Neurons are saved in the order of their indices.
  void save(Step step, std::uint32_t index, std::span<const double> weights, ItemWriter& items);
  /// Before the first load().
  void clear_input();
  void load(Step step, std::uint32_t index, std::span<double> weights, ItemReader& items);
  /// Both go back to step 0.
  void reset_neurons();
  void reset_synapses(std::uint32_t index, std::span<double> weights);

  Digest delivery_digest() const { return transmitter_.digest(); }
  Duration deliver_time() const { return deliver_time_; }
  Duration update_time() const { return update_time_; }
  std::size_t bytes() const;

 private:
  void remember_spikes();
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
  std::size_t drawing_tile_ = 0;
  Bytes item_;
  std::vector<Bytes> tile_input_;  // of the tile that is being saved

  // On a cache line of their own, since worker 0 reads them every interval.
  alignas(64) std::vector<Spike> fired_;
  Spike overflow_;
  alignas(64) Duration deliver_time_{};
  Duration update_time_{};
};

/// The earlier of two overflows, where step 0 means none.
inline Spike first_overflow(Spike a, Spike b) { return a.step == 0 || (b.step != 0 && b < a) ? b : a; }

}  // namespace spikemux::sim
