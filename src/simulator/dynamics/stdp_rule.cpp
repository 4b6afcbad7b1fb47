// The start of StdpRule's batch, and its last pass. The others are in stdp_look_up.cpp and
// stdp_potentiation.cpp.
#include "simulator/dynamics/stdp_rule.hpp"

#include "simulator/dynamics/neuron_parameters.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_rule.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

void depress_rows(StdpWork& work, std::size_t rows, float* copy) {
  using namespace stdp;
  StdpWork::Position& position = work.depressed;
  const double* traces = &work.traces[position.lane];
  const std::uint8_t* paired = &work.paired[position.lane / lanes];
  const double* potentiated = &work.rounds.weights[position.pairing];
  const hn::Rebind<float, Doubles> floats;
  const V rate = hn::Set(d, work.parameters.lambda * work.parameters.alpha);
  for (const StdpRow& row : std::span(position.row, rows)) {
    double* weights = row.weights.data();
    for_each_vector(row.weights.size(), [&](std::size_t i, std::size_t used) SPIKEMUX_INLINE_LAMBDA {
      const std::size_t chosen = *paired++;
      const V weight = depressed(d, unpacked(d, potentiated, chosen, load_first(d, weights + i, used)), rate,
                                 hn::Load(d, traces + i));
      potentiated += hwy::PopCount(chosen);
      hn::StoreU(hn::DemoteTo(floats, weight), floats, copy + i);
      store_first(weight, d, weights + i, used);
    });
    traces += whole_vectors(row.weights.size());
    copy += row.weights.size();
  }
  position = {position.row + rows, static_cast<std::size_t>(traces - work.traces.data()),
              static_cast<std::size_t>(potentiated - work.rounds.weights.data())};
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(depress_rows);

StdpRule::StdpRule(double step_ms, const SpikeHistory& history)
    : step_ms_(step_ms), work_(new StdpWork{history.impl()}) {}
StdpRule::~StdpRule() = default;

void StdpRule::expect_many(std::span<const std::uint32_t> targets) {
  const auto exponent_of = [&](std::uint32_t target) { return work_->history.recent[target].trace_exponent; };
  if (!targets.empty() &&
      std::ranges::adjacent_find(targets, std::not_equal_to(), exponent_of) == targets.end())
    work_->common_exponent = exponent_of(targets.front());
}

void StdpRule::start(const StdpSynapse& parameters, std::span<const StdpRow> rows) {
  StdpWork& work = *work_;
  work.parameters = parameters;
  work.source_exponent = trace_exponent(step_ms_, parameters.tau_plus);
  work.horizon = stdp_horizon(parameters, step_ms_);
  work.looked_up = work.depressed = {.row = rows.data()};

  std::size_t lanes = max_doubles;
  for (const StdpRow& row : rows) lanes += padded(row.weights.size());
  make_room(work.traces, lanes);
  make_room(work.paired, lanes);
  make_room(work.exponents, lanes);
  make_room(work.searches, lanes);
  make_room(work.rounds.walks, lanes);
  work.rounds.make_room_for(lanes);
}

void StdpRule::depress(std::size_t rows, float* copy) {
  HWY_DYNAMIC_DISPATCH(depress_rows)(*work_, rows, copy);
}

LinePrefetcher& StdpRule::prefetcher() { return work_->prefetcher; }

}  // namespace spikemux::sim
#endif
