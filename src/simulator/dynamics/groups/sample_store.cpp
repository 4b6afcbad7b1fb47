#include "simulator/dynamics/groups/sample_store.hpp"

#include <algorithm>
#include <stdexcept>

#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

SampleFrames::SampleFrames(const Recorder& recorder, std::vector<Place> places, Step depth)
    : recorder_(recorder), places_(std::move(places)), depth_(depth) {
  std::ranges::sort(places_, {}, &Place::neuron);
  for (const Place& place : places_) width_ = std::max(width_, place.first + place.count);
  values_ = LargeArray<double>(depth_ * width_);
}

const SampleFrames::Place& SampleFrames::place_of(SourceId neuron) const {
  return *std::ranges::lower_bound(places_, neuron, {}, &Place::neuron);
}

Step SampleFrames::depth(const Recorder& recorder, Step interval_steps) {
  const Step steps = std::min(interval_steps, recorder.stop - std::min(recorder.start, recorder.stop));
  return (std::max<Step>(steps, 1) - 1) / recorder.interval + 1;
}

SampleStore::SampleStore(const Model& model, std::span<const SourceId> neurons)
    : interval_steps_(model.interval_steps), opens_windows_(model.held_steps > 0) {
  for (const Recorder& recorder : model.recorders) {
    const auto* meter = std::get_if<Multimeter>(&recorder.model);
    if (meter == nullptr) continue;
    const auto count = static_cast<std::uint32_t>(meter->recordables.size());
    std::vector<SampleFrames::Place> places;
    for (const SourceId neuron : neurons) {
      if (recorder.neurons.contains(neuron)) places.push_back({neuron, count, places.size() * count});
    }
    if (!places.empty()) add(recorder, std::move(places));
  }
}

SampleFrames& SampleStore::add(const Recorder& recorder, std::vector<SampleFrames::Place> places) {
  const Step depth = opens_windows_ ? (interval_steps_ - 1) / recorder.interval + 1
                                    : SampleFrames::depth(recorder, interval_steps_);
  return frames_.emplace(recorder.id, SampleFrames(recorder, std::move(places), depth)).first->second;
}

void SampleStore::begin(Interval interval) {
  if (!frames_.empty() && interval.steps() > interval_steps_)
    throw std::logic_error("the recorders have no room for an interval longer than the model's");
  last_step_ = interval.last;
  go_to(interval.first);
}

void SampleStore::go_to(std::uint64_t step) {
  step_ = std::uint64_t{max_step} + 1;
  for (const auto& [id, frames] : frames_) step_ = std::min(step_, frames.recorder().next_sample(step));
  recorder_ = frames_.begin();
  place_ = 0;
}

void SampleStore::take(std::vector<Sample>& samples) {
  constexpr std::size_t portion = 4096;  // It stays in the cache until it is packed.
  for (const std::size_t enough = samples.size() + portion; has_more() && samples.size() < enough;) {
    auto& [id, frames] = *recorder_;
    const auto step = static_cast<Step>(step_);
    const std::span<const SampleFrames::Place> places =
        frames.recorder().samples_in(step) ? frames.places() : frames.places().first(0);
    const double* values = frames.at(step);
    // The values are in other cores' caches, and asking for them all at once hides most of the wait.
    const std::size_t first = place_;
    std::size_t end = first, count = 0;
    for (; end < places.size() && samples.size() + count < enough; count += places[end++].count)
      prefetch(values + places[end].first);
    samples.resize(samples.size() + count);
    Sample* next = samples.data() + samples.size() - count;
    for (const SampleFrames::Place place : places.subspan(first, end - first)) {
      for (std::uint32_t index = 0; index < place.count; ++index)
        *next++ = {step, id, place.neuron, index, values[place.first + index]};
    }
    place_ = end;
    if (place_ < places.size()) return;
    place_ = 0;
    if (++recorder_ == frames_.end()) go_to(step_ + 1);
  }
}

}  // namespace spikemux::sim
