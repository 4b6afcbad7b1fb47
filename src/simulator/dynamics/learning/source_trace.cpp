#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "simulator/dynamics/learning/synapses.hpp"
#include "simulator/dynamics/vectors/subgroup_values.hpp"
#include "simulator/numerics/math.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {
namespace {

/// Calls visit(rule), unless the type is static.
template <class Visit>
void with_rule(const SynapseTypeSpec& type, double step_ms, Visit visit) {
  visit_plastic(type, [&]<class Synapse>(const Synapse& synapse) {
    if constexpr (DeclaredRule<Synapse>) {
      visit(DeclaredTraceRule(synapse.state()));
    } else {
      visit(typename Synapse::TraceRule(synapse, step_ms));
    }
  });
}

/// Returns the release.
template <class Rule>
double advance_by(const Rule& rule, Step previous, Step step, const double*& decays, SourceTrace& trace) {
  if constexpr (std::is_void_v<decltype(rule.advance(previous, step, decays, trace))>) {
    rule.advance(previous, step, decays, trace);
    return 1;
  } else {
    return rule.advance(previous, step, decays, trace);
  }
}

Arrival arrival_by_pairs(const StdpTraceRule& rule, const SourceTrace& before, Step step) {
  return {{rule.gain(before)}, rule.pairs(before) ? before.last_step : step, step};
}

}  // namespace

Arrival common_arrival(const SynapseTypeSpec& type, double step_ms, const Arrival& arrival) {
  Arrival common = arrival;
  visit_pair_stdp(type, [&](const auto& synapse) {
    common = arrival_by_pairs(StdpTraceRule(synapse, step_ms), *arrival.before, arrival.step);
  });
  return common;
}

SourceTrace initial_trace(const SynapseTypeSpec& type) {
  SourceTrace trace;
  visit_plastic(type, [&]<class Synapse>(const Synapse& synapse) {
    if constexpr (DeclaredRule<Synapse>) {
      trace = DeclaredTraceRule(synapse.state()).initial();
    } else {
      trace = synapse.initial_trace();
    }
  });
  return trace;
}

void write_trace(SynapseType type, const SourceTrace& trace, ByteWriter& out) {
  out.varint(type);
  out.varint(std::uint64_t{std::bit_cast<std::uint32_t>(trace.third)} << 32 | trace.last_step);
  out.put(trace.first);
  out.put(trace.second);
}

SynapseType read_trace(const Model& model, ByteReader& in, SourceTrace& trace) {
  const std::uint64_t type = in.varint();
  if (type >= model.synapse_types.size()) throw FormatError("a stored trace has an unknown synapse type");
  const std::uint64_t third_and_step = in.varint();
  trace.last_step = static_cast<Step>(third_and_step);
  trace.third = std::bit_cast<float>(static_cast<std::uint32_t>(third_and_step >> 32));
  trace.first = in.get<double>();
  trace.second = in.get<double>();
  return static_cast<SynapseType>(type);
}

SourceRanges::SourceRanges(std::vector<SourceRange> ranges) {
  std::ranges::sort(ranges, {}, &SourceRange::first);
  for (const SourceRange range : ranges) {
    if (ranges_.empty() || ranges_.back().end < range.first) ranges_.push_back(range);
    ranges_.back().end = std::max(ranges_.back().end, range.end);
  }
}

bool SourceRanges::contains(SourceId source) const {
  const auto range = std::ranges::upper_bound(ranges_, source, {}, &SourceRange::end);
  return range != ranges_.end() && range->first <= source;
}

std::uint64_t SourceRanges::size() const {
  std::uint64_t size = 0;
  for (const SourceRange range : ranges_) size += range.end - range.first;
  return size;
}

std::map<SynapseType, SourceRanges> traced_sources(const Model& model) {
  std::map<SynapseType, std::vector<SourceRange>> lists;
  for (const Projection& projection : model.projections) {
    const auto [first, size] = projection.sources;
    if (has_trace(model.synapse_types[projection.type]))
      lists[projection.type].push_back({first, first + size});
  }
  std::map<SynapseType, SourceRanges> sources;
  for (auto& [type, list] : lists) sources.emplace(type, std::move(list));
  return sources;
}

double advance_trace(const SynapseTypeSpec& type, double step_ms, Step step, SourceTrace& trace) {
  const Step previous = std::exchange(trace.last_step, step);
  double release = 1;
  with_rule(type, step_ms, [&](const auto& rule) {
    std::array<double, most_trace_decays> decays{};
    double* end = decays.data();
    rule.list_exponents((step - previous) * step_ms, end);
    for (double& decay : std::span(decays.data(), end)) decay = math::exp(decay);
    const double* next = decays.data();
    release = advance_by(rule, previous, step, next, trace);
  });
  return release;
}

template <class Visit>
void TraceBatch::for_each_run(Visit visit) const {
  for (std::size_t run = 0; run < runs_.size(); ++run) {
    const std::size_t end = run + 1 < runs_.size() ? runs_[run + 1].first : size_;
    with_rule(*runs_[run].type, step_ms_, [&](const auto& rule) { visit(rule, runs_[run], end); });
  }
}

std::span<const Arrival> TraceBatch::advance_all(std::vector<SourceTrace>& befores) {
  decays_.resize(most_trace_decays * spikes_.size() + max_doubles);
  arrivals_.resize(spikes_.size());
  double* exponents = decays_.data();
  for_each_run([&, step_ms = step_ms_](const auto& rule, Run run, std::size_t end) {
    for (std::size_t i = run.first; i < end; ++i)
      rule.list_exponents((spikes_[i].step - spikes_[i].previous) * step_ms, exponents);
  });
  std::fill_n(exponents, max_doubles, 0);  // whole vectors are the quickest
  math::exp(std::span(decays_).first(padded(exponents - decays_.data())));
  const double* decays = decays_.data();
  for_each_run([&]<class Rule>(const Rule& rule, Run run, std::size_t end) {
    const bool keeps_before = std::is_same_v<Rule, DeclaredTraceRule> || is_individual(*run.type);
    if (keeps_before && befores.size() < size_) befores.resize(size_);
    for (std::size_t i = run.first; i < end; ++i) {
      const auto [trace, previous, step] = spikes_[i];
      const SourceTrace before = {trace->first, trace->second, previous, trace->third};
      [[maybe_unused]] const double release = advance_by(rule, previous, step, decays, *trace);
      if (keeps_before) {
        befores[i] = before;
        arrivals_[i] = {{.before = &befores[i]}, before.first != 0 ? previous : step, step};
      } else if constexpr (requires { rule.gain(before); }) {
        arrivals_[i] = arrival_by_pairs(rule, before, step);
      } else {
        arrivals_[i] = {{release}, previous, step};
      }
    }
  });
  runs_.clear();
  return std::span(arrivals_).first(std::exchange(size_, 0));
}

}  // namespace spikemux::sim
