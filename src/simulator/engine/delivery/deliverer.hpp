// Takes the rows that the exchange gives one worker through their synapses into the pending input.
#pragma once

#include "simulator/engine/delivery/late_rows.hpp"
#include "simulator/engine/delivery/transmitter.hpp"
#include "simulator/engine/neurons/neurons.hpp"

namespace spikemux::sim {

/// While frames are under way, it reads the last interval's late rows, and then works ahead for the update.
class Deliverer final : public RowReader {
 public:
  Deliverer(Network& network, Neurons& neurons, PortInputs& input, LateRows& late_rows, Worker worker,
            bool audit);

  void read(SynapseType type, std::span<const RowSpike> rows) override;
  /// See Transmitter::transmit.
  void read_now(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals = nullptr,
                Step longest_delay = max_step);
  /// See PendingInput::keep_rows.
  bool keep_rows(SynapseType type, Interval delays, std::span<const RowSpike> rows);
  void add_next_input(std::uint32_t tile) { input_.add_next_input(worker_, tile); }
  /// After an exchange's last rows.
  void finish() { transmitter_.finish(); }
  void check_weights() const { transmitter_.check_weights(); }
  bool catch_up() override;
  bool work_ahead() override;

  /// Forgets the late rows and the digest.
  void clear();

  std::vector<WeightEvent>& weight_events() { return transmitter_.events(); }
  /// The audit's, of all that has been read.
  Digest digest() const { return transmitter_.digest(); }

 private:
  PendingInput& input_of(SynapseType type) { return input_[network_.row_types().port(type)]; }

  Network& network_;
  Neurons& neurons_;
  PortInputs& input_;
  Worker worker_;
  bool audit_;
  Transmitter transmitter_;
  LateRows& late_rows_;
};

}  // namespace spikemux::sim
