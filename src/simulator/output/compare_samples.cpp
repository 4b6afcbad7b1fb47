#include "simulator/output/compare_samples.hpp"

#include <fmt/format.h>

#include <bit>
#include <unordered_map>

#include "simulator/output/compare_names.hpp"
#include "simulator/output/sample_table.hpp"

namespace spikemux::sim {
namespace {

struct Difference {
  Step step = 0;
  std::string text;
};

bool have_equal_bits(double a, double b) {
  return std::bit_cast<std::uint64_t>(a) == std::bit_cast<std::uint64_t>(b);
}

std::string name_both(const Recorder& a, const Recorder& b) {
  return a.name == b.name ? a.name : fmt::format("{} (or {})", a.name, b.name);
}

/// The samples of all multimeters, a step at a time, by neuron and quantity.
class NeuronValues {
 public:
  struct Value {
    std::pair<SourceId, std::string_view> key;
    double value;
    const Recorder* recorder;
  };

  explicit NeuronValues(const Selection& run) : reader_(run.open_record()) {
    for (const Recorder& recorder : run.model().recorders) {
      if (std::holds_alternative<Multimeter>(recorder.model)) meters_.emplace(recorder.id, &recorder);
    }
  }

  /// That of the next take(). Past max_step at the end.
  std::uint64_t step() {
    if (rest_.empty() && !meters_.empty()) rest_ = reader_->next_samples();
    return rest_.empty() ? std::uint64_t{max_step} + 1 : rest_.front().step;
  }

  /// Empty if the next step is a later one.
  std::span<const Value> take(Step wanted) {
    values_.clear();
    for (; step() == wanted; rest_ = rest_.subspan(1)) {
      const Sample& sample = rest_.front();
      const auto meter = meters_.find(sample.recorder);
      if (meter == meters_.end()) continue;
      const auto& recordables = std::get<Multimeter>(meter->second->model).recordables;
      if (sample.index >= recordables.size()) refuse_samples_of(*meter->second);
      values_.push_back({{sample.source, recordables[sample.index]->name}, sample.value, meter->second});
    }
    if (!std::ranges::is_sorted(values_, {}, &Value::key)) std::ranges::stable_sort(values_, {}, &Value::key);
    return values_;
  }

 private:
  std::unique_ptr<RecordReader> reader_;
  std::unordered_map<std::uint32_t, const Recorder*> meters_;
  std::span<const Sample> rest_;
  std::vector<Value> values_;
};

std::optional<Difference> differing_neuron(const Selection& a, const Selection& b, Step last_step,
                                           bool& share_any) {
  NeuronValues of_a(a), of_b(b);
  while (std::max(of_a.step(), of_b.step()) <= last_step) {
    const auto step = static_cast<Step>(std::min(of_a.step(), of_b.step()));
    const auto in_b = of_b.take(step);
    auto first = in_b.begin();
    for (const NeuronValues::Value& one : of_a.take(step)) {
      while (first != in_b.end() && first->key < one.key) ++first;
      for (auto other = first; other != in_b.end() && other->key == one.key; ++other) {
        share_any = true;
        if (have_equal_bits(one.value, other->value)) continue;
        return Difference{step, fmt::format("recorder {} has {} for neuron {}'s {} in {}, and {} in {}",
                                            name_both(*one.recorder, *other->recorder), one.value,
                                            id_of(a.model(), one.key.first), one.key.second,
                                            a.folder().string(), other->value, b.folder().string())};
      }
    }
  }
  return {};
}

/// One weight_sampler's samples, a target at a time.
class SampledWeights {
 public:
  using Place = std::pair<std::uint64_t, SourceId>;  ///< A step and a target.

  SampledWeights(const Selection& run, const Recorder& recorder) : run_(run), table_(run, recorder) {}

  /// That of the next take(). Past max_step at the end.
  Place place() {
    if (next_ == portion_.size() && !has_ended_) {
      portion_ = table_.next();
      sources_ = table_.sources_of(portion_);
      has_ended_ = portion_.empty();
      next_ = 0;
    }
    if (has_ended_) return {std::uint64_t{max_step} + 1, 0};
    return {portion_[next_].step, portion_[next_].source};
  }

  /// Null if it was not sampled. A target that was may have no synapses.
  const std::vector<SampledSynapse>* take(Place wanted) {
    synapses_.clear();
    for (; place() == wanted; ++next_) synapses_.push_back({sources_[next_], portion_[next_].value});
    const Recorder& recorder = table_.recorder();
    const auto [step, target] = wanted;
    const bool was_sampled =
        !synapses_.empty() || (run_.recording_in(step).until == max_step && recorder.samples_in(step) &&
                               recorder.neurons.contains(target));
    return was_sampled ? &synapses_ : nullptr;
  }

 private:
  const Selection& run_;
  SampleTable table_;
  std::span<const Sample> portion_;
  std::vector<SourceId> sources_;
  std::size_t next_ = 0;
  bool has_ended_ = false;
  std::vector<SampledSynapse> synapses_;
};

std::optional<Difference> differing_weight(const Selection& a, const Recorder& in_a, const Selection& b,
                                           const Recorder& in_b, Step last_step, bool& share_any) {
  SampledWeights of_a(a, in_a), of_b(b, in_b);
  while (true) {
    const auto [step, target] = SampledWeights::Place(std::min(of_a.place(), of_b.place()));
    if (step > last_step) return {};
    const auto* ones = of_a.take({step, target});
    const auto* others = of_b.take({step, target});
    if (ones == nullptr || others == nullptr) continue;
    share_any = true;
    const auto [one, other] = std::ranges::mismatch(*ones, *others, [](const auto& x, const auto& y) {
      return x.source == y.source && have_equal_bits(x.weight, y.weight);
    });
    if (one == ones->end() && other == others->end()) continue;
    const auto describe = [](auto at, auto end, const Selection& run) {
      return at == end ? "no further synapse"
                       : fmt::format("{} from neuron {}", at->weight, id_of(run.model(), at->source));
    };
    return Difference{
        static_cast<Step>(step),
        fmt::format("recorder {} has {} onto neuron {} in {}, and {} in {}", name_both(in_a, in_b),
                    describe(one, ones->end(), a), id_of(a.model(), target), a.folder().string(),
                    describe(other, others->end(), b), b.folder().string())};
  }
}

bool may_share_weights(const Model& a, const Recorder& in_a, const Model& b, const Recorder& in_b) {
  const auto* one = std::get_if<WeightSampler>(&in_a.model);
  const auto* other = std::get_if<WeightSampler>(&in_b.model);
  if (one == nullptr || other == nullptr) return false;
  // A branch may rename a type, and its past may be of other neurons than it samples now.
  return in_a.id == in_b.id ||
         (a.synapse_types[one->type].name == b.synapse_types[other->type].name &&
          (in_a.name == in_b.name || overlap(in_a.neurons.range, in_b.neurons.range) > 0));
}

/// Weights that do not learn leave no samples in the record, and a branch's past may be of other recorders.
bool has_samples(const Selection& run, Step last_step) {
  const auto has_sampled = [&](const Recorder& recorder) { return recorder.next_sample(1) <= last_step; };
  if (std::ranges::any_of(run.model().recorders, has_sampled)) return true;
  const std::unique_ptr<RecordReader> reader = run.open_record();
  const std::span<const Sample> first = reader->next_samples();
  return !first.empty() && first.front().step <= last_step;
}

}  // namespace

std::optional<std::string> differing_sample(const Selection& a, const Selection& b, Step last_step) {
  if (has_samples(a, last_step) != has_samples(b, last_step)) {
    return fmt::format("the spikes agree, but only {} has samples",
                       (has_samples(a, last_step) ? a : b).folder().string());
  }
  if (a.model().recorders.empty() || b.model().recorders.empty()) return {};
  bool share_any = false;
  std::optional<Difference> first = differing_neuron(a, b, last_step, share_any);
  for (const Recorder& in_a : a.model().recorders) {
    for (const Recorder& in_b : b.model().recorders) {
      if (!may_share_weights(a.model(), in_a, b.model(), in_b)) continue;
      if (auto earlier = differing_weight(a, in_a, b, in_b, first ? first->step - 1 : last_step, share_any))
        first = std::move(earlier);
    }
  }
  // Equal recorders may both have found nothing to sample.
  if (!share_any && has_samples(a, last_step) && !note_on_recorders(a.model(), b.model()).empty())
    return "the spikes agree, but the runs have no sample in common";
  if (!first) return {};
  return fmt::format("the spikes agree, but at step {} {}", first->step, first->text);
}

}  // namespace spikemux::sim
