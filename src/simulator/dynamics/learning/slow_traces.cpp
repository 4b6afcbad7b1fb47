#include "simulator/dynamics/learning/slow_traces.hpp"

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {

bool has_slow_traces(const Model& model) {
  return std::ranges::any_of(model.projections, [&](const Projection& each) {
    return reads_slow_trace(model.synapse_types[each.type]);
  });
}

SlowTraces::SlowTraces(const Model& model, std::span<const SourceId> neurons)
    : exponents_(trace_exponents(model, neurons, TraceUse::slow)),
      countings_(slow_countings(model, neurons)),
      all_(neurons.size()),
      newest_(newest * neurons.size()) {}

void SlowTraces::add(std::uint32_t index, double steps) {
  std::vector<double>& own = all_[index];
  const double after_last = own.empty() || countings_[index] == Counting::nearest ? 1 : own.back() + 1;
  own.push_back(own.empty() ? 0 : HWY_NAMESPACE::decayed(after_last, steps * exponents_[index]));
  copy_newest(index);
}

void SlowTraces::replace(std::uint32_t index, std::vector<double> traces) {
  all_[index] = std::move(traces);
  copy_newest(index);
}

void SlowTraces::copy_newest(std::uint32_t index) {
  const std::vector<double>& own = all_[index];
  for (std::size_t nth = 0; nth < std::min(newest, own.size()); ++nth)
    newest_[nth * all_.size() + index] = own[own.size() - 1 - nth];
}

void SlowTraces::save(std::uint32_t index, ByteWriter& out) const {
  out.raw(std::as_bytes(std::span(all_[index])));
}

void SlowTraces::load(std::uint32_t index, std::size_t spikes, ByteReader& in) {
  std::vector<double> traces(spikes);
  for (double& trace : traces) {
    trace = in.get<double>();
    if (!(trace >= 0 && trace < infinity)) throw FormatError("a neuron's slow trace is out of range");
  }
  replace(index, std::move(traces));
}

std::size_t SlowTraces::bytes() const {
  std::size_t bytes = all_.size() * bytes_of_neuron;
  for (const std::vector<double>& own : all_) bytes += own.capacity() * sizeof(double);
  return bytes;
}

}  // namespace spikemux::sim
