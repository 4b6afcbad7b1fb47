#include "checkpoint/moving/spikes_since_start.hpp"

namespace spikemux {

SpikesSinceStart::SpikesSinceStart(const Placement& placement, Rank rank)
    : impl_(std::make_unique<Impl>(Impl{.rank = rank})) {
  impl_->logs.emplace_back(placement, rank, 0);
}

SpikesSinceStart::~SpikesSinceStart() = default;

void SpikesSinceStart::go_on_with(const Placement& placement) {
  std::deque<checkpoint::SpikeLog>& logs = impl_->logs;
  // All processes need the same logs, though a fault may have kept some from seeing an unused placement.
  if (logs.back().anchor() == impl_->last) logs.pop_back();
  if (logs.empty() || placement.digest() != logs.back().placement().digest())
    logs.emplace_back(placement, impl_->rank, impl_->last);
}

bool SpikesSinceStart::add(Interval interval, std::span<const Spike> fired) {
  if (interval.first != impl_->last + 1) return false;
  impl_->logs.back().add(fired);
  impl_->last = interval.last;
  return true;
}

std::uint64_t SpikesSinceStart::bytes() const {
  std::uint64_t bytes = 0;
  for (const checkpoint::SpikeLog& log : impl_->logs) bytes += log.bytes();
  return bytes;
}

}  // namespace spikemux
