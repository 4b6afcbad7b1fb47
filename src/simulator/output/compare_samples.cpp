#include "simulator/output/compare_samples.hpp"

#include <fmt/format.h>

#include <deque>
#include <unordered_map>

#include "simulator/output/compare_events.hpp"
#include "simulator/output/neuron_ids.hpp"
#include "simulator/output/sample_table.hpp"

namespace spikemux::sim {
namespace {

SynapseType type_of(const Recorder& sampler) { return std::get<WeightSampler>(sampler.model).type; }

/// Every weight_sampler that is known to have been in the run's history, or may have been, as `other` has it.
std::vector<Recorder> samplers_of(const Selection& run, const Model& other) {
  const auto is_sampler = [](const Recorder& each) {
    return std::holds_alternative<WeightSampler>(each.model);
  };
  std::vector<Recorder> samplers;
  std::ranges::copy_if(run.model().recorders, std::back_inserter(samplers), is_sampler);
  const auto add_past = [&](const Recorder& sampler) {
    if (std::ranges::count(samplers, sampler.id, &Recorder::id) == 0) samplers.emplace_back(sampler).stop = 0;
  };
  for (const Recording& recording : run.recordings()) std::ranges::for_each(recording.samplers, add_past);
  for (const Recorder& recorder : other.recorders) {
    if (is_sampler(recorder) && type_of(recorder) < run.model().synapse_types.size() &&
        !samples_fixed_weights(run.model(), recorder))
      add_past(recorder);
  }
  return samplers;
}

/// All stored samples but those of a side's samplers and weight_recorders, a step at a time, by neuron and
/// quantity.
class NeuronValues {
 public:
  struct Key {
    std::uint32_t id = 0;
    std::string_view quantity;
    /// If nothing tells the quantity: Sample::recorder and Sample::index, which fix it too.
    std::pair<std::uint32_t, std::uint32_t> unnamed;

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  struct Value {
    Key key;
    double value = 0;
    std::string_view recorder;
  };

  NeuronValues(const Side& side, const Model& other)
      : reader_(side.run.open_record()), ids_(side.run.model()) {
    const Selection& run = side.run;
    for (const Recorder& each : side.samplers) known_.emplace(each.id, &each);
    for (const Recorder& each : side.weight_recorders) known_.emplace(each.id, &each);
    for (const Recording& past : run.recordings()) {
      for (const auto& [id, names] : past.quantities) earlier_.emplace(id, names);
    }
    for (const Model* model : {&run.model(), &other}) {
      for (const Recorder& recorder : model->recorders) {
        if (std::holds_alternative<Multimeter>(recorder.model)) known_.emplace(recorder.id, &recorder);
      }
    }
  }

  /// That of the next take(). Past max_step at the end.
  std::uint64_t step() {
    if (rest_.empty() && !has_ended_) rest_ = reader_->next_samples();
    has_ended_ = rest_.empty();
    return has_ended_ ? std::uint64_t{max_step} + 1 : rest_.front().step;
  }

  /// Empty if the next step is a later one.
  std::span<const Value> take(Step wanted) {
    values_.clear();
    for (; step() == wanted; rest_ = rest_.subspan(1)) add(rest_.front());
    if (!std::ranges::is_sorted(values_, {}, &Value::key)) std::ranges::stable_sort(values_, {}, &Value::key);
    return values_;
  }

 private:
  Key earlier_key(const Sample& sample) const {
    const auto names = earlier_.find(sample.recorder);
    if (names == earlier_.end() || sample.index >= names->second.size())
      return {ids_(sample.source), "value", {sample.recorder, sample.index}};
    return {ids_(sample.source), names->second[sample.index], {}};
  }

  void add(const Sample& sample) {
    const auto known = known_.find(sample.recorder);
    if (known == known_.end()) {
      values_.push_back({earlier_key(sample), sample.value, {}});
    } else if (const auto* meter = std::get_if<Multimeter>(&known->second->model)) {
      if (sample.index >= meter->recordables.size()) refuse_samples_of(*known->second);
      values_.push_back({{ids_(sample.source), meter->recordables[sample.index]->name, {}},
                         sample.value,
                         known->second->name});
    }
  }

  std::unique_ptr<RecordReader> reader_;
  NeuronIds ids_;
  std::unordered_map<std::uint32_t, const Recorder*> known_;
  std::unordered_map<std::uint32_t, std::vector<std::string>>
      earlier_;  // the quantities of origins' multimeters
  std::span<const Sample> rest_;
  bool has_ended_ = false;
  std::vector<Value> values_;
};

using Values = std::span<const NeuronValues::Value>;

void count_values(Side& side, Values own, Values others) {
  auto other = others.begin();
  for (const NeuronValues::Value& one : own) {
    while (other != others.end() && other->key < one.key) ++other;
    side.count(1, other != others.end() && other->key == one.key);
  }
}

std::optional<Difference> differing_neuron(Side& a, Side& b, Step last_step) {
  NeuronValues of_a(a, b.run.model()), of_b(b, a.run.model());
  while (std::min(of_a.step(), of_b.step()) <= last_step) {
    const auto step = static_cast<Step>(std::min(of_a.step(), of_b.step()));
    const Values in_a = of_a.take(step), in_b = of_b.take(step);
    count_values(a, in_a, in_b);
    count_values(b, in_b, in_a);
    auto first = in_b.begin();
    for (const NeuronValues::Value& one : in_a) {
      while (first != in_b.end() && first->key < one.key) ++first;
      for (auto other = first; other != in_b.end() && other->key == one.key; ++other) {
        if (have_equal_bits(one.value, other->value)) continue;
        return Difference{step, fmt::format("{} has {} for neuron {}'s {} in {}, and {} in {}",
                                            name_both(one.recorder, other->recorder), one.value, one.key.id,
                                            one.key.quantity, a.name(), other->value, b.name())};
      }
    }
  }
  return {};
}

using Place = std::pair<std::uint64_t, std::uint32_t>;  ///< A step and a target's id.
constexpr Place past_the_end = {std::uint64_t{max_step} + 1, 0};

/// What one weight_sampler has at one place. A target that was sampled may have no synapses.
struct TargetWeights {
  struct Synapse {
    std::uint32_t source_id = 0;
    double weight = 0;
  };

  /// A branch may rename a type.
  bool is_of_same_type(const TargetWeights& other) const {
    return sampler->id == other.sampler->id || type == other.type;
  }

  const Recorder* sampler = nullptr;
  std::string_view type;
  std::vector<Synapse> synapses;
};

/// One weight_sampler's samples, a target at a time.
class SampledWeights {
 public:
  SampledWeights(const Selection& run, const Recorder& recorder)
      : run_(run), ids_(run.model()), table_(run, recorder) {}

  /// That of the next samples.
  Place place() {
    if (next_ == portion_.size() && !has_ended_) {
      portion_ = table_.next();
      sources_ = table_.sources_of(portion_);
      has_ended_ = portion_.empty();
      next_ = 0;
    }
    return has_ended_ ? past_the_end : Place(portion_[next_].step, ids_(portion_[next_].source));
  }

  /// Empty if it was not sampled.
  std::optional<TargetWeights> take(Place wanted) {
    const Recorder& sampler = table_.recorder();
    TargetWeights found{&sampler, run_.model().synapse_types.at(type_of(sampler)).name, {}};
    for (; place() == wanted; ++next_)
      found.synapses.push_back({ids_(sources_[next_]), portion_[next_].value});
    if (found.synapses.empty() && !is_sampled_by_last_model(wanted)) return {};
    return found;
  }

 private:
  bool is_sampled_by_last_model(Place place) const {
    const Recorder& sampler = table_.recorder();
    const auto [step, id] = place;
    if (run_.recording_in(step).until != max_step || !sampler.samples_in(step)) return false;
    const SourceId first = sampler.neurons.range.first;  // a population's ids have no gap
    return id >= ids_(first) && sampler.neurons.contains(first + (id - ids_(first)));
  }

  const Selection& run_;
  NeuronIds ids_;
  SampleTable table_;
  std::span<const Sample> portion_;
  std::vector<SourceId> sources_;
  std::size_t next_ = 0;
  bool has_ended_ = false;
};

/// Those of all of a run's samplers.
class AllWeights {
 public:
  explicit AllWeights(const Side& side) {
    for (const Recorder& sampler : side.samplers) streams_.emplace_back(side.run, sampler);
  }

  Place place() {
    Place first = past_the_end;
    for (SampledWeights& stream : streams_) first = std::min(first, stream.place());
    return first;
  }

  std::vector<TargetWeights> take(Place wanted) {
    std::vector<TargetWeights> all;
    for (SampledWeights& stream : streams_) {
      if (auto found = stream.take(wanted)) all.push_back(std::move(*found));
    }
    return all;
  }

 private:
  std::deque<SampledWeights> streams_;
};

void count_weights(Side& side, std::span<const TargetWeights> own, std::span<const TargetWeights> others) {
  for (const TargetWeights& one : own) {
    side.count(one.synapses.size(), std::ranges::any_of(others, [&](const TargetWeights& other) {
                 return one.is_of_same_type(other);
               }));
  }
}

/// What each has in the first place where they differ.
std::optional<std::pair<std::string, std::string>> differing_synapse(const TargetWeights& a,
                                                                     const TargetWeights& b) {
  const auto [one, other] = std::ranges::mismatch(a.synapses, b.synapses, [](const auto& x, const auto& y) {
    return x.source_id == y.source_id && have_equal_bits(x.weight, y.weight);
  });
  if (one == a.synapses.end() && other == b.synapses.end()) return {};
  const auto describe = [](auto at, auto end) {
    return at == end ? "no further synapse" : fmt::format("{} from neuron {}", at->weight, at->source_id);
  };
  return std::pair(describe(one, a.synapses.end()), describe(other, b.synapses.end()));
}

std::optional<Difference> differing_weight(Side& a, Side& b, Step last_step) {
  AllWeights of_a(a), of_b(b);
  while (true) {
    const Place place = std::min(of_a.place(), of_b.place());
    if (place.first > last_step) return {};
    const std::vector<TargetWeights> in_a = of_a.take(place), in_b = of_b.take(place);
    count_weights(a, in_a, in_b);
    count_weights(b, in_b, in_a);
    for (const TargetWeights& one : in_a) {
      for (const TargetWeights& other : in_b) {
        const auto found = one.is_of_same_type(other) ? differing_synapse(one, other) : std::nullopt;
        if (!found) continue;
        return Difference{static_cast<Step>(place.first),
                          fmt::format("{} has {} onto neuron {} in {}, and {} in {}",
                                      name_both(one.sampler->name, other.sampler->name), found->first,
                                      place.second, a.name(), found->second, b.name())};
      }
    }
  }
}

}  // namespace

SampleComparison compare_samples(const Selection& first_run, const Selection& second_run, Step last_step) {
  const auto side_of = [](const Selection& run, const Selection& other) {
    return Side{run, samplers_of(run, other.model()), weight_recorders_of(run, other)};
  };
  Side a = side_of(first_run, second_run), b = side_of(second_run, first_run);
  std::optional<Difference> first = differing_neuron(a, b, last_step);
  for (const auto differing : {differing_weight, differing_event}) {
    if (auto earlier = differing(a, b, first ? first->step - 1 : last_step)) first = std::move(earlier);
  }
  if (first) return {false, fmt::format("at step {} {}", first->step, first->text)};
  if (a.unpaired + b.unpaired == 0) return {true, {}};
  if (a.samples == a.unpaired && b.samples == b.unpaired) {
    if (a.samples > 0 && b.samples > 0) return {false, "the runs have no sample in common"};
    return {false, fmt::format("only {} has samples", (a.samples > 0 ? a : b).name())};
  }
  return {true,
          fmt::format("only the samples that both have were compared, which leaves out {} of {} and {} of {}",
                      a.unpaired, a.name(), b.unpaired, b.name())};
}

}  // namespace spikemux::sim
