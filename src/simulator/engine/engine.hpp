// One process's share of a model, simulated on the exchange library.
#pragma once

#include <memory>

#include "simulator/model/model.hpp"
#include "spikemux/exchange.hpp"
#include "spikemux/run.hpp"

namespace spikemux::sim {

struct EngineOptions {
  Thread threads = 1;
  Compression compression = Compression::automatic;
  Sharing sharing = Sharing::automatic;
  bool audit = false;
  std::uint32_t fewest_early_deliveries = ExchangeOptions().fewest_early_deliveries;
  std::vector<double> shares = {};  ///< Of the neurons, by rank. Empty for equal ones.

  Placement placement(const Model& model, Rank processes) const {
    return shares.empty() ? Placement::round_robin(model.neurons(), processes)
                          : Placement::weighted(model.neurons(), shares);
  }
};

/// Positions in RunResult::totals.
enum Total : std::size_t {
  total_synaptic_events,
  total_delivery_digest,
  total_unaudited_steps,  ///< The digest covers the whole run only if this is 0.
  total_count
};

/// This process's, since the engine was built.
struct EngineStats {
  std::uint64_t synapses = 0;
  std::uint64_t synapse_bytes = 0;
  std::uint64_t neuron_bytes = 0;  ///< State, pending input and spike history.
  Duration update{};
  Duration deliver{};
  ExchangeStats exchange;
};

class Engine final : public Simulation {
 public:
  /// Builds the neurons and their incoming synapses, without communicating. Keeps all three references.
  Engine(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options);
  ~Engine() override;

  Digest connect() override;
  void reset() override;
  void load(Step step, ItemReader& items) override;
  void save(ItemWriter& items) override;
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override;
  void close() override;
  Totals totals() const override;
  std::uint64_t state_bytes() const override;

  EngineStats stats() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux::sim
