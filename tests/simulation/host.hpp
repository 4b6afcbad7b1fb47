// One process's share of the Model, on the library's Exchange, as any host would write it.
#pragma once

#include "simulation/model.hpp"
#include "spikemux/exchange.hpp"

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
};

class Host final : public Simulation {
 public:
  Host(const Model& model, Communicator& communicator, const ExchangeOptions& options, HostWitness& witness);

  Digest connect() override;
  void reset() override;
  void load(Step step, ItemReader& items) override;
  void save(ItemWriter& items) override;
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override;
  void close() override;
  Totals totals() const override { return totals_; }

 private:
  struct Visitor;

  struct OneWorker final : Workers {
    Worker size() const override { return 1; }
    void run(const std::function<void(Worker)>& job) override { job(0); }
  };

  void wire();
  Bytes item_of(std::uint32_t index) const;
  void arrive_at(Step step);

  const Model& model_;
  HostWitness& witness_;
  OneWorker worker_;
  Exchange exchange_;
  std::vector<SourceId> ids_;
  std::vector<Neuron> neurons_;
  std::vector<std::uint32_t> target_of_slot_;
  Totals totals_;
};

}  // namespace spikemux::simulation
