#include "simulator/dynamics/stdp_kernel.hpp"

#include "simulator/dynamics/stdp_work.hpp"

namespace spikemux::sim {
namespace {

/// How often the passes call fetch_some() for a stride of synapses that have one pairing each.
constexpr std::size_t fetches_per_stride = 7;

}  // namespace

StdpKernel::StdpKernel(double step_ms, const SpikeHistory& history)
    : work_(new StdpWork{history.impl(), step_ms}) {}
StdpKernel::~StdpKernel() = default;

void StdpKernel::learn(StdpBatch& batch, StdpBatch& next, const StdpDeliveries& deliveries) {
  StdpWork& work = *work_;
  work.batch = &batch;
  work.next = &next;
  work.deliveries = deliveries;
  work.horizon = stdp_horizon(std::get<StdpSynapse>(batch.synapses.type->model), work.step_ms);
  work.lines_per_fetch = next.line_count * StdpWork::stride / (fetches_per_stride * batch.size) + 1;
  StdpWork::fetch(batch, batch.line_count);
  look_up(work);
  change_weights(work);
}

}  // namespace spikemux::sim
