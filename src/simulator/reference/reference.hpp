// The yardstick: one thread, one step at a time, plain adjacency lists. It shares the equations and the
// random draws with the engine, and nothing else.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "simulator/changes/change_log.hpp"
#include "simulator/model/model.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::sim {

struct ReferenceResult {
  std::uint64_t neurons = 0;  ///< At the end, since a script may add some.
  std::uint64_t synapses = 0;
  std::uint64_t synaptic_events = 0;  ///< Deliveries between neurons, of all spikes up to the last step.
  Digest delivery_digest = 0;         ///< With `audit`.
  std::optional<Digest> weights_digest = {};  ///< If any synapse type learns.
  Duration build{};
  Duration simulate{};
};

using RecordStep = std::function<void(Step, std::span<const Spike>, std::span<const Sample>)>;

/// `record` gets every step's recorded spikes and samples, sorted, also when there are none. `log` has a
/// script's changes.
ReferenceResult run_reference(const Model& model, bool audit, const RecordStep& record,
                              LogReader* log = nullptr);

}  // namespace spikemux::sim
