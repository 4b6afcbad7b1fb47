// Draws the synapses of the spikes that blocks pull, and adds them to the pending input.
//
// A block's feeds are cut into *pieces*, as BlockReader does. A worker draws those of its own blocks straight
// into their rings, and then any that are left into queues. Where blocks are many, it claims whole ones, and
// so has their rings to itself.
#pragma once

#include <memory>

#include "simulator/engine/delivery/pulled_traces.hpp"
#include "simulator/engine/neurons/neurons.hpp"

namespace spikemux::sim {

struct DrawnFeed;

class DrawnDelivery {
 public:
  /// The network must have drawn().
  DrawnDelivery(const Network& network, PortInputs& input, Workers& workers, const EngineOptions& options);
  ~DrawnDelivery();

  /// Before each deliver(), while no worker is in one.
  void offer(Worker worker);
  /// Called by all workers.
  void deliver(Worker worker, std::span<const NumberedSpikes> parts);
  /// As pass_again() does for stored synapses.
  void pass_again(Worker worker, std::span<const Volley> volleys, PortInputs& inputs);
  void forget_digest();

  std::uint64_t deliveries() const;
  /// The audit's.
  Digest digest() const;

 private:
  struct Piece;
  struct Job;
  struct PerWorker;

  void cut(std::uint32_t block, double synapses_per_piece);
  /// If they `are_new`, they count. If not, only the input that has yet to arrive is added.
  void draw(Worker worker, Worker ring_owner, const Piece& piece, std::span<const Spike> spikes,
            PortInputs& inputs, bool are_new);

  const Network& network_;
  PortInputs& input_;
  bool audit_;
  bool claims_blocks_;
  std::vector<std::unique_ptr<PerWorker>> workers_;
  Claims claims_;
};

}  // namespace spikemux::sim
