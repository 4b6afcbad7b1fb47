#include "simulator/dynamics/spike_history.hpp"

#include <algorithm>

#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/dynamics/stdp_equations-inl.hpp"

namespace spikemux::sim {

void SpikeHistory::Impl::append(std::uint32_t index, std::int32_t step, double trace) {
  RecentSpikes& last = recent[index];
  std::shift_left(last.steps.begin(), last.steps.end(), 1);
  last.steps.back() = step;
  last.traces = {last.traces[1], trace};
  past[index].steps.push_back(step);
  past[index].traces.push_back(trace);
}

SpikeHistory::SpikeHistory(const Model& model, std::span<const SourceId> neurons)
    : impl_(std::make_unique<Impl>()) {
  impl_->past.resize(neurons.size());
  impl_->recent.reserve(neurons.size());
  for (const double exponent : trace_exponents(model, neurons))
    impl_->recent.push_back({.trace_exponent = exponent});
}

SpikeHistory::~SpikeHistory() = default;

void SpikeHistory::add(std::uint32_t index, Step step) {
  const RecentSpikes& last = impl_->recent[index];
  const auto now = static_cast<std::int32_t>(step);
  const double trace =
      HWY_NAMESPACE::decayed(last.traces[1], (now - last.steps.back()) * last.trace_exponent);
  impl_->append(index, now, trace + 1);
}

void SpikeHistory::forget_before(std::uint32_t index, Step step) {
  PastSpikes& past = impl_->past[index];
  const auto kept = std::lower_bound(past.steps.begin(), past.steps.end(), std::int64_t{step});
  const std::ptrdiff_t forgotten = kept - past.steps.begin() - 1;  // the last one carries the trace
  if (forgotten <= 0) return;
  past.steps.erase(past.steps.begin(), past.steps.begin() + forgotten);
  past.traces.erase(past.traces.begin(), past.traces.begin() + forgotten);
}

/// The number of spikes, the first one's step and trace, then the gaps. The other traces follow from those.
void SpikeHistory::save(std::uint32_t index, ByteWriter& out) const {
  const PastSpikes& past = impl_->past[index];
  out.varint(past.steps.size());
  if (past.steps.empty()) return;
  out.varint(past.steps.front());
  out.put(past.traces.front());
  for (std::size_t i = 1; i < past.steps.size(); ++i) out.varint(past.steps[i] - past.steps[i - 1]);
}

void SpikeHistory::load(std::uint32_t index, ByteReader& in) {
  clear(index);
  const std::size_t spikes = in.count();
  if (spikes == 0) return;
  Step step = 0;
  const auto read_step = [&] {
    const std::uint64_t gap = in.varint();
    if (gap > max_step - step || step + gap == 0) throw FormatError("a past spike's step is out of range");
    step += gap;
  };
  read_step();
  const auto trace = in.get<double>();
  if (!(trace >= 1 && trace < infinity)) throw FormatError("a past spike's trace is out of range");
  impl_->append(index, static_cast<std::int32_t>(step), trace);
  for (std::size_t i = 1; i < spikes; ++i) {
    read_step();
    add(index, step);
  }
}

void SpikeHistory::clear(std::uint32_t index) {
  impl_->recent[index] = {.trace_exponent = impl_->recent[index].trace_exponent};
  impl_->past[index] = {};
}

std::size_t SpikeHistory::bytes() const {
  std::size_t bytes = impl_->recent.size() * (sizeof(RecentSpikes) + sizeof(PastSpikes));
  for (const PastSpikes& past : impl_->past) {
    bytes += past.steps.capacity() * sizeof(std::int32_t) + past.traces.capacity() * sizeof(double);
  }
  return bytes;
}

}  // namespace spikemux::sim
