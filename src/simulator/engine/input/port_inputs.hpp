// A process's pending input, port by port.
//
// Each port has queues and sums of its own, in one geometry. A row type leads to one port, so a delivery
// carries no bit for it. A tile takes only the ports that its neurons have, so the others cost it nothing.
#pragma once

#include "simulator/engine/input/pending_input.hpp"

namespace spikemux::sim {

class PortInputs {
 public:
  /// `synapses` are the process's, by port.
  PortInputs(const InputGeometry& geometry, const InputGrid& grid, Workers& workers,
             std::span<const double> synapses) {
    for (const double own : synapses)
      inputs_.push_back(std::make_unique<PendingInput>(geometry, grid, workers, own));
  }

  Port size() const { return static_cast<Port>(inputs_.size()); }
  PendingInput& operator[](Port port) { return *inputs_[port]; }

  // PendingInput's, for all ports.
  Step now() const { return inputs_.front()->now(); }
  void advance_to(Worker worker, Step step) {
    for (const auto& input : inputs_) input->advance_to(worker, step);
  }
  void restart_at(Step step) {
    for (const auto& input : inputs_) input->restart_at(step);
  }
  void add_ahead(Worker worker) {
    for (const auto& input : inputs_) input->add_ahead(worker);
  }
  void fill_rings(Worker worker) {
    for (const auto& input : inputs_) input->fill_rings(worker);
  }
  void add_next_input(Worker worker, std::uint32_t tile) {
    for (const auto& input : inputs_) input->add_next_input(worker, tile);
  }
  void begin_taking(Worker worker) {
    for (const auto& input : inputs_) input->begin_taking(worker);
  }
  void help_taking(Worker worker) {
    for (const auto& input : inputs_) input->help_taking(worker);
  }
  std::size_t bytes() const {
    std::size_t sum = 0;
    for (const auto& input : inputs_) sum += input->bytes();
    return sum;
  }

 private:
  std::vector<std::unique_ptr<PendingInput>> inputs_;
};

}  // namespace spikemux::sim
