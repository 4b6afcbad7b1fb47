// Shows the judgement a stored run's connections.
#pragma once

#include "simulator/wiring/wiring.hpp"

namespace spikemux::conversion {

using BatchTest = std::function<bool(const sim::ConnectionBatch&, std::span<const SourceId> targets)>;

/// Draws one projection's connections onto some ascending neurons, until a batch passes the test.
bool any_batch(const sim::Model& model, std::size_t projection, std::span<const SourceId> targets,
               const BatchTest& test);

}  // namespace spikemux::conversion
