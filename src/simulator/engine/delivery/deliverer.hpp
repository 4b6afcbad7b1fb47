// Takes the rows that the exchange gives one worker through their synapses into the pending input.
#pragma once

#include "simulator/engine/delivery/transmitter.hpp"
#include "simulator/engine/neurons/neurons.hpp"
#include "spikemux/later_rows.hpp"

namespace spikemux::sim {

/// While frames are under way, it reads the last interval's late rows, and then works ahead for the update.
class alignas(64) Deliverer final : public RowReader {
 public:
  Deliverer(Network& network, Neurons& neurons, PendingInput& input, Worker worker,
            const EngineOptions& options);

  void read(SynapseType type, std::span<const RowSpike> rows) override;
  bool catch_up() override;
  bool work_ahead() override;

  /// Adds the input that these spikes, which are sorted by source, have still to bring through this worker's
  /// share of the rows. It counts in no digest.
  void pass_again(std::span<const Volley> volleys);
  /// Forgets the late rows and the digest.
  void clear();

  /// The audit's, of all that has been read.
  Digest digest() const { return transmitter_.digest(); }
  std::size_t bytes() const { return late_rows_.bytes(); }

 private:
  void read_now(SynapseType type, std::span<const RowSpike> rows);

  Network& network_;
  Neurons& neurons_;
  PendingInput& input_;
  Worker worker_;
  bool audit_;
  Transmitter transmitter_;
  LaterRows late_rows_;
  LaterRows::Batch due_;  // what is left of the last that was taken
};

}  // namespace spikemux::sim
