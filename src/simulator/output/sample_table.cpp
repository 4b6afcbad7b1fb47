#include "simulator/output/sample_table.hpp"

namespace spikemux::sim {
namespace {

/// Synapses beyond these are drawn again for each sample.
constexpr std::size_t most_kept_bytes = 16 << 20;
constexpr std::size_t map_entry_bytes = 96;
constexpr std::size_t targets_at_once = 16;

}  // namespace

SampleTable::SampleTable(const Selection& selection, const Recorder& recorder,
                         const FindSynapses& find_synapses)
    : recorder_(recorder),
      find_synapses_(find_synapses),
      reader_(selection, recorder),
      names_(value_names(recorder)),
      steps_left_(selection.steps()) {
  if (const auto* sampler = std::get_if<WeightSampler>(&recorder.model))
    is_constant_ = !learns(selection.model().synapse_types[sampler->type]);
  if (is_constant_)
    weights_.first = std::min<std::uint64_t>(recorder.next_sample(steps_left_.first), max_step);
}

std::span<const Sample> SampleTable::next() {
  const std::span<const Sample> samples = is_constant_ ? next_given_weights() : reader_.next();
  if (samples.size() % names_.size() != 0) refuse_samples();
  return samples;
}

std::vector<SourceId> SampleTable::sources_of(std::span<const Sample> portion) {
  std::vector<SourceId> targets, sources;
  for (const Sample& sample : portion) {
    if (targets.empty() || targets.back() != sample.source) targets.push_back(sample.source);
  }
  load(targets);
  sources.reserve(portion.size());
  for (const SourceId target : targets) {
    const std::vector<SampledSynapse>& synapses = synapses_.at(target);
    for (; !portion.empty() && portion.front().source == target; portion = portion.subspan(1)) {
      if (portion.front().index >= synapses.size()) refuse_samples();
      sources.push_back(synapses[portion.front().index].source);
    }
  }
  return sources;
}

void SampleTable::for_each_target(
    const std::function<void(SourceId, std::span<const SampledSynapse>)>& visit) {
  for (std::size_t first = 0; first < recorder_.neurons.size(); first += targets_at_once) {
    for (const SourceId target : load_targets_from(first)) visit(target, synapses_.at(target));
  }
}

std::span<const Sample> SampleTable::next_given_weights() {
  given_.clear();
  while (given_.empty()) {
    const std::uint64_t step = recorder_.next_sample(steps_left_.first);
    if (step > steps_left_.last) break;
    if (step > weights_.last) {
      weights_ = {static_cast<Step>(step), max_step};
      synapses_.clear();
      passing_.clear();
      kept_bytes_ = 0;
    }
    for (const SourceId target : load_targets_from(given_targets_)) {
      std::uint32_t index = 0;
      for (const SampledSynapse& synapse : synapses_.at(target))
        given_.push_back({static_cast<Step>(step), recorder_.id, target, index++, synapse.weight});
    }
    given_targets_ += targets_at_once;
    if (given_targets_ < recorder_.neurons.size()) continue;
    given_targets_ = 0;
    steps_left_.first = step + 1;
  }
  return given_;
}

std::vector<SourceId> SampleTable::load_targets_from(std::size_t first) {
  std::vector<SourceId> targets(std::min(targets_at_once, recorder_.neurons.size() - first));
  for (std::size_t i = 0; i < targets.size(); ++i) targets[i] = recorder_.neurons[first + i];
  load(targets);
  return targets;
}

void SampleTable::load(std::span<const SourceId> targets) {
  std::vector<SourceId> lacking(targets.begin(), targets.end());
  std::erase_if(lacking, [&](SourceId target) { return synapses_.contains(target); });
  if (lacking.empty()) return;
  std::erase_if(passing_, [&](SourceId target) {
    return !std::ranges::binary_search(targets, target) && synapses_.erase(target) > 0;
  });
  auto [lists, until] =
      find_synapses_(std::get<WeightSampler>(recorder_.model).type, lacking, weights_.first);
  weights_.last = until;
  for (std::size_t nth = 0; nth < lacking.size(); ++nth) {
    if (kept_bytes_ < most_kept_bytes) {
      kept_bytes_ += map_entry_bytes + lists[nth].capacity() * sizeof(SampledSynapse);
    } else {
      passing_.push_back(lacking[nth]);
    }
    synapses_[lacking[nth]] = std::move(lists[nth]);
  }
}

void SampleTable::refuse_samples() const {
  throw FormatError("the samples of " + recorder_.name + " do not fit the run's model");
}

}  // namespace spikemux::sim
