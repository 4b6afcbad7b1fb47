#include "simulator/dynamics/learning/slow_traces.hpp"

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

/// From the trace before one spike to that before the next.
struct SlowRule {
  double next(double trace, double steps) const {
    return HWY_NAMESPACE::decayed(counting == Counting::nearest ? 1 : trace + 1, steps * exponent);
  }

  double exponent;
  Counting counting;
};

}  // namespace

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
  append_tightly(own,
                 own.empty() ? 0 : SlowRule{exponents_[index], countings_[index]}.next(own.back(), steps));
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

/// Runs come after their rule, since a branch may have another.
void SlowTraces::save(std::uint32_t index, std::span<const std::int32_t> steps,
                      std::span<const double> traces, bool in_runs, ByteWriter& out) const {
  if (!in_runs) return out.raw(std::as_bytes(traces));
  const SlowRule rule = {exponents_[index], countings_[index]};
  out.put(rule.exponent);
  out.varint(rule.counting == Counting::nearest ? 1 : 0);
  for (std::size_t first = 0, end = 1; first < traces.size(); first = end++) {
    while (end < traces.size() && rule.next(traces[end - 1], steps[end] - steps[end - 1]) == traces[end])
      ++end;
    out.put(traces[first]);
    out.varint(end - first - 1);
  }
}

void SlowTraces::load(std::uint32_t index, std::span<const std::int32_t> steps, bool in_runs,
                      ByteReader& in) {
  SlowRule rule = {};
  if (in_runs) rule = {in.get<double>(), in.varint() != 0 ? Counting::nearest : Counting::all};
  std::vector<double> traces(steps.size());
  std::uint64_t following = 0;
  for (std::size_t nth = 0; nth < traces.size(); ++nth) {
    if (following > 0) {
      traces[nth] = rule.next(traces[nth - 1], steps[nth] - steps[nth - 1]);
      --following;
    } else {
      traces[nth] = in.get<double>();
      following = in_runs ? in.varint() : 0;
    }
    if (!(traces[nth] >= 0 && traces[nth] < infinity))
      throw FormatError("a neuron's slow trace is out of range");
  }
  if (following > 0) throw FormatError("a neuron has more slow traces than spikes");
  replace(index, std::move(traces));
}

std::size_t SlowTraces::bytes() const {
  std::size_t bytes = all_.size() * bytes_of_neuron;
  for (const std::vector<double>& own : all_) bytes += own.capacity() * sizeof(double);
  return bytes;
}

}  // namespace spikemux::sim
