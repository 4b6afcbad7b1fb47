#include "simulator/numerics/interleave_chains.hpp"
//
#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/dynamics/learning/rule_changes.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/learning/rule_changes.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/learning/stdp_row_vectors-inl.hpp"
#include "simulator/dynamics/learning/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {
namespace {

constexpr std::size_t stride = RuleColumns::capacity;
constexpr std::size_t word_lanes = 64;
struct alignas(line_bytes) Steps : std::array<double, stride> {};

/// Whether the neuron has fired after `earlier`, and by `now`. A history keeps the last such spike.
bool has_fired(const SpikeHistory::Impl& history, std::size_t target, std::int64_t earlier,
               std::int32_t now) {
  const std::int32_t newest = history.newest[target].step;
  if (newest <= now) return newest > earlier;
  const std::vector<std::int32_t>& steps = history.past[target].steps;
  const std::int32_t* next = first_after(steps.data(), steps.data() + steps.size(), now);
  return next != steps.data() && next[-1] > earlier;
}

/// One batch's.
class RulePass {
 public:
  RulePass(StdpWork& work, const SteppedRule& rule, RuleChanges& room)
      : work_(work),
        batch_(*work.batch),
        rule_(rule),
        room_(room),
        columns_(room.columns),
        modulation_(batch_.synapses.modulation),
        first_plain_(modulation_ != nullptr ? modulation_->start_of_plain_steps() : 0),
        has_own_(batch_.synapses.doubles > 1),
        has_visits_(batch_.synapses.type->visits && work.overtaken_count > 0) {}

  void run() {
    prepare_rows();
    prepare_lanes();
    pass_chains();
    for (std::size_t nth = work_.rounds.size(); nth-- > 0;) {
      const double* traces = rule_.state.has_slow_target ? work_.history.slow->of_newest(nth) : nullptr;
      const std::int32_t* entries = work_.entries.data();
      pass_round(work_.rounds[nth], [=](std::size_t /*i*/, const SynapseKey& key) SPIKEMUX_INLINE_LAMBDA {
        return traces + target_of(entries[synapse_of(key)]);
      });
    }
    if (modulation_ == nullptr) pass_forgotten_spikes();
    if (has_visits_) prepare_visits();
    for (std::size_t first = 0; first < work_.used_lanes; first += stride)
      pass_source_spikes(first, std::min(stride, work_.used_lanes - first));
  }

 private:
  Step step_of(std::size_t row) const { return std::bit_cast<std::array<Step, 2>>(batch_.two_steps[row])[1]; }

  HWY_NOINLINE void prepare_rows() {
    for (std::size_t first = 0; first < batch_.row_count; first += stride) {
      const std::size_t size = std::min(stride, batch_.row_count - first);
      for (std::size_t i = 0; i < size; ++i) {
        const SourceTrace& trace = batch_.source_traces[first + i];
        const Step step = step_of(first + i);
        columns_.source_traces.set(i, trace.first, step - trace.last_step, rule_.source_exponent);
        columns_.second_source_traces.set(i, trace.second, step - trace.last_step,
                                          rule_.second_source_exponent);
        room_.before[first + i] = {trace.first, static_cast<double>(trace.last_step)};
        if (modulation_ != nullptr)
          room_.spans[first + i] = {static_cast<double>(std::max(trace.last_step, modulation_->first())),
                                    static_cast<double>(step)};
      }
      columns_.source_traces.fall(size);
      columns_.second_source_traces.fall(size);
      for (std::size_t i = 0; i < size; ++i)
        room_.at_spike[first + i] = {columns_.source_traces.values[i],
                                     columns_.second_source_traces.values[i]};
    }
  }

  HWY_NOINLINE void prepare_lanes() {
    const std::size_t size = work_.used_lanes;
    work_.entries[most_column_lanes] =
        work_.entries[0];  // For pad(): another worker's target may be changing.
    if (rule_.state.reads_has_paired) std::fill_n(room_.has_paired.begin(), size, 0);
    if (modulation_ != nullptr) std::fill_n(room_.steps.begin(), size + lanes, 0);
    const std::byte* owns = batch_.base + batch_.synapses.address_bytes + sizeof(double);
    for (std::size_t i = 0; has_own_ && i < size; ++i)
      copy_singly<std::uint64_t>(owns + work_.offsets[i], &room_.owns[i]);
  }

  /// Modulation::advance() for the columns' synapses.
  HWY_NOINLINE void advance(const Steps& froms, const Steps& tos, std::size_t size, bool delivers) {
    const WeightRange range = rule_.state.modulator.value().range;
    const V low = hn::Set(d, range.low), high = hn::Set(d, range.high);
    const auto clamp = [&](V weight) SPIKEMUX_INLINE_LAMBDA {
      weight = hn::IfThenElse(hn::Lt(low, weight), weight, low);
      return hn::IfThenElse(hn::Lt(weight, high), weight, high) + hn::Zero(d);
    };
    constexpr hn::Rebind<std::int32_t, Doubles> places;
    struct alignas(line_bytes) Places : std::array<std::int32_t, stride> {
    } starts, ends;
    const V first = hn::Set(d, modulation_->first()), last = hn::Set(d, modulation_->last());
    const auto place_of = [&](const double* steps) SPIKEMUX_INLINE_LAMBDA {
      return hn::DemoteTo(places, hn::Max(hn::Min(hn::Load(d, steps), last), first) - first);
    };
    for (std::size_t i = 0; i < size; i += lanes) {
      hn::Store(place_of(&froms[i]), places, &starts[i]);
      hn::Store(place_of(&tos[i]), places, &ends[i]);
    }
    const Modulation::Point* points = modulation_->points();
    const V first_plain = hn::Set(d, first_plain_);
    std::array<std::uint8_t, stride> crossing;
    std::size_t crossings = 0;
    for (std::size_t i = 0; i < size; i += lanes) {
      V integral_before, decay_before, integral, decay;
      load_scattered_pairs(
          d, [&](std::size_t lane) { return points + starts[i + lane]; }, integral_before, decay_before);
      load_scattered_pairs(
          d, [&](std::size_t lane) { return points + ends[i + lane]; }, integral, decay);
      const V from = hn::Load(d, &froms[i]), weight = hn::Load(d, &columns_.weights[i]),
              own = hn::Load(d, &columns_.owns[i]);
      const auto moves = hn::Lt(from, hn::Load(d, &tos[i])), is_early = hn::Lt(from, first_plain);
      const auto is_plain = hn::AndNot(is_early, moves);
      const V own_at_start = own / decay_before;
      hn::Store(hn::IfThenElse(is_plain, clamp(clamp(weight) + own_at_start * (integral - integral_before)),
                               weight),
                d, &columns_.weights[i]);
      hn::Store(hn::IfThenElse(is_plain, own_at_start * decay, own), d, &columns_.owns[i]);
      // A target's spike of the same step may have taken a spared weight all the way.
      for (auto bits = bits_of(d, delivers ? is_early : hn::And(is_early, moves), lanes); bits != 0;
           bits &= bits - 1)
        crossing[crossings++] = static_cast<std::uint8_t>(i + std::countr_zero(bits));
    }
    for (const std::size_t i : std::span(crossing).first(crossings)) {
      if (i >= size) break;
      Learned synapse = {columns_.weights[i], columns_.owns[i]};
      modulation_->advance(synapse, static_cast<Step>(froms[i]), static_cast<Step>(tos[i]), range);
      columns_.weights[i] =
          delivers ? modulation_->delivered(synapse.weight, static_cast<Step>(tos[i])) : synapse.weight;
      columns_.owns[i] = synapse.own;
    }
  }

  /// Both between the lanes and the columns. The keys are padded.
  HWY_INLINE static void gather(const Column<double>& from, const SynapseKey* keys, std::size_t size,
                                double* to) {
    for (std::size_t i = 0; i < size; i += lanes)
      hn::Store(load_scattered(d, [&](std::size_t lane) { return &from[synapse_of(keys[i + lane])]; }), d,
                to + i);
  }
  HWY_INLINE static void scatter(const double* from, const SynapseKey* keys, std::size_t size,
                                 Column<double>& to) {
    for (std::size_t i = 0; i < size; i += lanes) {
      for (std::size_t lane = 0; lane < lanes; ++lane)
        copy_singly<std::uint64_t>(from + i + lane, &to[synapse_of(keys[i + lane])]);
    }
  }

  /// The rest of the last vector changes a synapse that no lane has.
  static void pad(Round& round) {
    hn::StoreU(hn::Set(ints, most_column_lanes), ints, &round.keys[round.size]);
  }

  /// Calls the handler, once the columns have the traces. `ages` are only for a modulator.
  HWY_NOINLINE void pass_target_spikes(const SynapseKey* keys, const std::int32_t* ages, std::size_t size) {
    gather(work_.weights, keys, size, columns_.weights.data());
    if (has_own_) gather(room_.owns, keys, size, columns_.owns.data());
    for (std::size_t i = 0; rule_.state.reads_has_paired && i < size; ++i)
      columns_.has_paired[i] = std::exchange(room_.has_paired[synapse_of(keys[i])], 1);
    if (modulation_ != nullptr) advance_to_targets(keys, ages, size);
    columns_.pass_target_spikes(*batch_.synapses.type, size);
    work_.fetch_some();
    scatter(columns_.weights.data(), keys, size, work_.weights);
    if (has_own_) scatter(columns_.owns.data(), keys, size, room_.owns);
  }

  HWY_INLINE void advance_to_targets(const SynapseKey* keys, const std::int32_t* ages, std::size_t size) {
    Steps froms, tos;
    gather(room_.steps, keys, size, froms.data());
    const V caught_up = hn::Set(d, modulation_->first());
    for (std::size_t i = 0; i < size; i += lanes) {
      const V origin =
          load_scattered(d, [&](std::size_t lane) { return &room_.before[row_of(keys[i + lane])][1]; });
      const V step = origin + load_as_doubles(ages + i);
      hn::Store(step, d, &tos[i]);
      hn::Store(hn::Max(hn::Max(origin, caught_up), hn::Load(d, &froms[i])), d, &froms[i]);
      double* traces = &columns_.source_traces.values[i];  // A catch-up has seen the earlier spikes.
      hn::Store(hn::IfThenElseZero(hn::Gt(step, caught_up), hn::Load(d, traces)), d, traces);
    }
    scatter(tos.data(), keys, size, room_.steps);
    advance(froms, tos, size, false);
  }

  /// slow_trace(i, key) points to the target's slow trace at the round's i-th pairing.
  template <class SlowTrace>
  HWY_NOINLINE void pass_round(Round& round, SlowTrace slow_trace) {
    pad(round);
    const V exponent = hn::Set(d, rule_.source_exponent);
    const std::array<double, 2>* before = room_.before.data();
    for (std::size_t first = 0; first < round.size; first += stride) {
      const std::size_t size = std::min(stride, round.size - first);
      const SynapseKey* keys = &round.keys[first];
      const std::int32_t* ages = &round.ages[first];
      work_.fetch_some();
      double* slow = columns_.slow_target_traces.data();
      if (!rule_.state.has_slow_target) std::fill_n(slow, size, 0);
      for (std::size_t i = 0; rule_.state.has_slow_target && i < size; i += lanes)
        hn::Store(
            load_scattered(d, [&](std::size_t lane) { return slow_trace(first + i + lane, keys[i + lane]); }),
            d, slow + i);
      fill_vectors(columns_.source_traces.values.data(), size, [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
        const V trace =
            load_scattered(d, [&](std::size_t lane) { return before[row_of(keys[i + lane])].data(); });
        return decayed(d, trace, load_as_doubles(ages + i) * exponent);
      });
      work_.fetch_some();
      pass_target_spikes(keys, ages, size);
    }
  }

  /// Takes all chains forwards together, one spike at a time.
  HWY_NOINLINE void pass_chains() {
    Chain* chains = work_.chains.data();
    Round& round = work_.of_chains;
    const SpikeHistory::Impl& history = work_.history;
    for (std::size_t left = work_.chains.size(); left > 0;) {
      const std::size_t size = round.size = std::exchange(left, 0);
      for (std::size_t i = 0; rule_.state.has_slow_target && i < size; ++i) {
        const std::size_t target = target_of(work_.entries[synapse_of(chains[i].key)]);
        room_.slow_traces[i] = history.slow->of(target)[chains[i].next - history.past[target].steps.data()];
      }
      for (std::size_t i = 0; i < size; ++i) {
        Chain chain = chains[i];
        round.keys[i] = chain.key;
        round.ages[i] = *chain.next++ - chain.origin;
        chains[left] = chain;
        left += chain.next != chain.end ? 1 : 0;
      }
      pass_round(round, [traces = room_.slow_traces.data()](std::size_t i, const SynapseKey& /*key*/)
                            SPIKEMUX_INLINE_LAMBDA { return traces + i; });
    }
    work_.chains.clear();
  }

  /// Those that came when the source's trace was 0.
  HWY_NOINLINE void pass_forgotten_spikes() {
    Round& round = work_.of_chains;
    round.size = 0;
    const bool has_row_vectors = work_.row_vectors.size > 0;
    for (std::size_t row = 0, end = 0; row < batch_.row_count; ++row) {
      const std::size_t count = batch_.counts[row];
      const std::size_t first =
          std::exchange(end, end + (has_row_vectors ? hwy::RoundUpTo(count, int_lanes) : count));
      const SourceTrace& trace = batch_.source_traces[row];
      const std::int64_t idle_steps =
          std::int64_t{step_of(row)} - trace.last_step - rule_.pairing_steps(trace);
      if (idle_steps <= 0) continue;
      const std::size_t unused = end - first - count;  // in front of the row's last vector
      for (std::size_t nth = 0; nth < count; ++nth) {
        const std::size_t lane = first + nth + (nth < count / int_lanes * int_lanes ? 0 : unused);
        const std::int32_t now = work_.nows[lane];
        round.keys[round.size] = static_cast<SynapseKey>(lane);
        round.size += has_fired(work_.history, target_of(work_.entries[lane]), now - idle_steps, now) ? 1 : 0;
      }
    }
    pad(round);
    for (std::size_t first = 0; first < round.size; first += stride) {
      columns_.source_traces.values.fill(0);
      columns_.slow_target_traces.fill(0);
      pass_target_spikes(&round.keys[first], nullptr, std::min(stride, round.size - first));
    }
  }

  /// Fills two columns with what the lanes' rows have.
  HWY_INLINE void spread(const std::array<double, 2>* by_row, std::size_t first, std::size_t size,
                         double* one, double* other) const {
    for (std::size_t i = 0; i < size; i += lanes) {
      const bool has_row_vectors = work_.row_vectors.size > 0;
      const SynapseKey* keys =
          has_row_vectors ? &work_.row_vectors.keys[(first + i) / int_lanes] : &work_.keys[first + i];
      V front = hn::Set(d, by_row[row_of(*keys)][0]), back = hn::Set(d, by_row[row_of(*keys)][1]);
      if (!has_row_vectors && row_of(*keys) != row_of(keys[lanes - 1]))
        load_scattered_pairs(
            d, [&](std::size_t lane) { return by_row[row_of(keys[lane])].data(); }, front, back);
      hn::Store(front, d, one + i);
      hn::Store(back, d, other + i);
    }
  }

  /// Only the few synapses whose target has a spike on its way can have such pairings.
  HWY_NOINLINE void prepare_visits() {
    const SynapseTypeSpec& type = *batch_.synapses.type;
    if (!room_.visits || !room_.visits->is_of(type, *modulation_))
      room_.visits.emplace(type, work_.step_ms, *modulation_).tabulate();
    std::fill_n(overtaken_.begin(), work_.used_lanes / word_lanes + 1, 0);
    for (const SynapseKey& key : std::span(work_.overtaken.data(), work_.overtaken_count)) {
      if (const std::size_t lane = synapse_of(key); lane < work_.used_lanes)
        overtaken_[lane / word_lanes] |= std::uint64_t{1} << lane % word_lanes;
    }
  }

  /// Own values rule out row vectors.
  HWY_NOINLINE void add_visits_pairings(std::size_t first, std::size_t size) {
    static_assert(stride % word_lanes == 0);
    for (std::size_t word = first; word < first + size; word += word_lanes) {
      for (std::uint64_t bits = overtaken_[word / word_lanes]; bits != 0; bits &= bits - 1) {
        const std::size_t lane = word + std::countr_zero(bits), i = lane - first;
        const std::size_t target = target_of(work_.entries[lane]), row = row_of(work_.keys[lane]);
        const std::int32_t now = work_.nows[lane];
        const NewestSpikes& newest = work_.history.newest[target];
        const std::span<const std::int32_t> spikes = newest.step_before <= now
                                                         ? std::span(&newest.step, 1)
                                                         : std::span(work_.history.past[target].steps);
        const Learned synapse =
            room_.visits->added({columns_.weights[i], columns_.owns[i]}, batch_.source_traces[row],
                                step_of(row), step_of(row) - now, spikes);
        columns_.weights[i] = synapse.weight;
        columns_.owns[i] = synapse.own;
      }
    }
  }

  HWY_NOINLINE void pass_source_spikes(std::size_t first, std::size_t size) {
    work_.fetch_some();
    for (std::size_t i = 0; i < size; i += lanes) {
      hn::Store(hn::Load(d, &work_.weights[first + i]), d, &columns_.weights[i]);
      hn::Store(hn::Load(d, &work_.traces[first + i]), d, &columns_.target_traces.values[i]);
      if (has_own_) hn::Store(hn::Load(d, &room_.owns[first + i]), d, &columns_.owns[i]);
    }
    if (rule_.state.reads_has_paired)
      std::copy_n(&room_.has_paired[first], size, columns_.has_paired.begin());
    spread(room_.at_spike.data(), first, size, columns_.source_traces.values.data(),
           columns_.second_source_traces.values.data());
    if (modulation_ != nullptr) {
      Steps froms, tos;
      spread(room_.spans.data(), first, size, froms.data(), tos.data());
      for (std::size_t i = 0; i < size; i += lanes)
        hn::Store(hn::Max(hn::Load(d, &froms[i]), hn::Load(d, &room_.steps[first + i])), d, &froms[i]);
      advance(froms, tos, size, true);
      if (has_visits_) add_visits_pairings(first, size);
    }
    columns_.pass_source_spikes(*batch_.synapses.type, size);
#if HWY_TARGET <= HWY_AVX3
    if (work_.row_vectors.size > 0) {
      const RowVectorWriter writer(work_);
      for (std::size_t i = 0; i < size; i += int_lanes)
        writer.write((first + i) / int_lanes, hn::Load(d, &columns_.weights[i]),
                     hn::Load(d, &columns_.weights[i + lanes]));
      return;
    }
#endif
    write_singly(first, size);
  }

  HWY_INLINE void write_singly(std::size_t first, std::size_t size) {
    const hn::Rebind<float, Doubles> floats;
    const double *weights = columns_.weights.data(), *owns = columns_.owns.data();
    float* delivered = work_.deliveries.weights + first;
    for (std::size_t i = 0; i < size; i += lanes)
      hn::StoreU(hn::DemoteTo(floats, hn::Load(d, weights + i)), floats, delivered + i);
    std::byte* stored = batch_.base + batch_.synapses.address_bytes;
    const std::int32_t* offsets = &work_.offsets[first];
    if (!has_own_) {
      for (std::size_t i = 0; i < size; ++i) copy_singly<std::uint64_t>(weights + i, stored + offsets[i]);
      return;
    }
    for (std::size_t i = 0; i < size; ++i) {
      std::byte* record = stored + offsets[i];
      copy_singly<std::uint64_t>(weights + i, record);
      copy_singly<std::uint64_t>(owns + i, record + sizeof(double));
    }
  }

  StdpWork& work_;
  const StdpBatch& batch_;
  const SteppedRule& rule_;
  RuleChanges& room_;
  RuleColumns& columns_;
  const Modulation* modulation_;
  Step first_plain_;
  bool has_own_;
  bool has_visits_;
  std::array<std::uint64_t, most_column_lanes / word_lanes + 2> overtaken_;  // a bit for each lane
};

}  // namespace

void change_by_rule(StdpWork& work, const SteppedRule& rule, RuleChanges& room) {
  RulePass(work, rule, room).run();
}

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp

namespace spikemux::sim::HWY_NAMESPACE {
using stdp::change_by_rule;
}
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(change_by_rule);

void RuleChanges::change_weights(StdpWork& work, const SteppedRule& rule) {
  HWY_DYNAMIC_DISPATCH(change_by_rule)(work, rule, *this);
}

}  // namespace spikemux::sim
#endif
