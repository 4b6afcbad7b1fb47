#include "simulator/output/sample_table.hpp"

namespace spikemux::sim {
namespace {

/// Synapses beyond these are drawn again for each sample.
constexpr std::size_t most_kept_bytes = 16 << 20;
constexpr std::size_t map_entry_bytes = 96;
constexpr std::size_t targets_at_once = 16;

}  // namespace

SampleTable::SampleTable(const Selection& selection, const Recorder& recorder)
    : selection_(selection),
      recorder_(recorder),
      find_synapses_(has_synapses() ? selection.synapses_of(recorder) : nullptr),
      reader_(selection, recorder),
      names_(value_names(recorder)),
      is_constant_(samples_fixed_weights(selection.model(), recorder)),
      steps_left_(selection.steps()) {
  if (is_constant_) selection.require_known_recordings("when fixed weights were sampled");
  if (is_constant_ && find_next_given() != nullptr) weights_.first = steps_left_.first;
}

std::span<const Sample> SampleTable::next() {
  const std::span<const Sample> samples = is_constant_ ? next_given_weights() : reader_.next();
  if (samples.size() % names_.size() != 0) refuse_samples_of(recorder_);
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
      if (portion.front().index >= synapses.size()) refuse_samples_of(recorder_);
      sources.push_back(synapses[portion.front().index].source);
    }
  }
  return sources;
}

void SampleTable::for_each_target(
    const NeuronSet& neurons, const std::function<void(SourceId, std::span<const SampledSynapse>)>& visit) {
  for (std::size_t first = 0; first < neurons.size(); first += targets_at_once) {
    for (const SourceId target : load_targets_from(neurons, first)) visit(target, synapses_.at(target));
  }
}

const Recorder* SampleTable::find_next_given() {
  while (steps_left_.first <= steps_left_.last) {
    const Recording& recording = selection_.recording_in(steps_left_.first);
    const Step last = std::min(recording.until, steps_left_.last);
    const auto sampler = std::ranges::find(recording.samplers, recorder_.id, &Recorder::id);
    if (sampler != recording.samplers.end() && sampler->next_sample(steps_left_.first) <= last) {
      steps_left_.first = sampler->next_sample(steps_left_.first);
      return &*sampler;
    }
    steps_left_.first = last + 1;
  }
  return nullptr;
}

std::span<const Sample> SampleTable::next_given_weights() {
  given_.clear();
  while (given_.empty()) {
    const Recorder* sampler = find_next_given();
    if (sampler == nullptr) break;
    const Step step = steps_left_.first;
    if (step > weights_.last) {
      weights_ = {step, max_step};
      synapses_.clear();
      passing_.clear();
      kept_bytes_ = 0;
    }
    for (const SourceId target : load_targets_from(sampler->neurons, given_targets_)) {
      std::uint32_t index = 0;
      for (const SampledSynapse& synapse : synapses_.at(target))
        given_.push_back({step, recorder_.id, target, index++, synapse.weight});
    }
    given_targets_ += targets_at_once;
    if (given_targets_ < sampler->neurons.size()) continue;
    given_targets_ = 0;
    steps_left_.first = step + 1;
  }
  return given_;
}

std::vector<SourceId> SampleTable::load_targets_from(const NeuronSet& neurons, std::size_t first) {
  std::vector<SourceId> targets(std::min(targets_at_once, neurons.size() - first));
  for (std::size_t i = 0; i < targets.size(); ++i) targets[i] = neurons[first + i];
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
  auto [lists, until] = find_synapses_(lacking, weights_.first);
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

}  // namespace spikemux::sim
