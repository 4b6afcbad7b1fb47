#include "simulator/engine/engine.hpp"

namespace spikemux::sim {

Placement EngineOptions::placement(const Model& model, Rank processes) const {
  const char* wanted = std::getenv("SPIKEMUX_BLOCK");
  std::uint32_t size = delivery.block_neurons > 0 ? delivery.block_neurons
                       : wanted != nullptr        ? std::stoul(wanted)
                                                  : 1;
  if (compression == Compression::off) size = 1;
  if (size > 1) {
    return shares.empty() ? Placement::blocks(model.neurons(), processes, size)
                          : Placement::blocks(model.neurons(), shares, size);
  }
  return shares.empty() ? Placement::round_robin(model.neurons(), processes)
                        : Placement::weighted(model.neurons(), shares);
}

}  // namespace spikemux::sim
