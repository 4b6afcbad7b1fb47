#include "simulator/output/compare_events.hpp"

#include <fmt/ranges.h>

#include <map>

#include "simulator/output/neuron_ids.hpp"
#include "simulator/output/sample_reader.hpp"

namespace spikemux::sim {
namespace {

SynapseType type_of(const Recorder& recorder) { return std::get<WeightRecorder>(recorder.model).type; }

struct Event {
  /// Both runs have the same ids for their neurons.
  auto ends() const { return std::pair(target_id, sender_id); }

  std::uint32_t target_id = 0;
  std::uint32_t sender_id = 0;
  const Recorder* recorder = nullptr;
  double weight = 0;
};

/// Some neighbours in a step's list.
using Events = std::span<const Event>;

template <class Key>
Events take_equal(Events& events, Key key) {
  const auto end =
      std::ranges::find_if(events, [&](const Event& each) { return key(each) != key(events.front()); });
  const Events equal(events.begin(), end);
  events = events.subspan(equal.size());
  return equal;
}

/// A run's events, a step at a time.
class EventReader {
 public:
  explicit EventReader(const Side& side) : reader_(side.run.open_record()), ids_(side.run.model()) {
    for (const Recorder& each : side.weight_recorders) known_.emplace(each.id, &each);
  }

  /// Of the next sample of any kind. Past max_step at the end.
  std::uint64_t step() {
    if (rest_.empty() && !has_ended_) rest_ = reader_->next_samples();
    has_ended_ = rest_.empty();
    return has_ended_ ? std::uint64_t{max_step} + 1 : rest_.front().step;
  }

  /// By their ends, then by recorder, and then as they are stored.
  Events take(Step wanted) {
    events_.clear();
    for (; step() == wanted; rest_ = rest_.subspan(1)) {
      const Sample& sample = rest_.front();
      const auto known = known_.find(sample.recorder);
      if (known == known_.end()) continue;
      if (sample.index % 2 == 0) {
        events_.push_back({ids_(sample.source), ids_(static_cast<SourceId>(sample.value)), known->second});
      } else {
        if (events_.empty()) refuse_samples_of(*known->second);
        events_.back().weight = sample.value;
      }
    }
    if (!std::ranges::is_sorted(events_, {}, &Event::ends))
      std::ranges::stable_sort(events_, {}, &Event::ends);
    return events_;
  }

 private:
  std::unique_ptr<RecordReader> reader_;
  NeuronIds ids_;
  std::map<std::uint32_t, const Recorder*> known_;
  std::span<const Sample> rest_;
  bool has_ended_ = false;
  std::vector<Event> events_;
};

std::string_view type_name(const Side& side, const Recorder& recorder) {
  return side.run.model().synapse_types.at(type_of(recorder)).name;
}

/// A branch may rename a type.
bool have_one_type(const Side& a, const Recorder& of_a, const Side& b, const Recorder& of_b) {
  return of_a.id == of_b.id || type_name(a, of_a) == type_name(b, of_b);
}

bool has_id(const Model& model, const NeuronSet& neurons, std::uint32_t id) {
  const std::optional<SourceId> neuron = neuron_with_id(model, id);
  return neuron && neurons.contains(*neuron);
}

/// The recorder of `side` that would have seen this event of `owner`, or null.
const Recorder* watcher_in(const Side& side, Step step, const Side& owner, const Event& event) {
  for (const Recorder& each : side.run.recording_in(step).weight_recorders) {
    if (each.samples_in(step) && have_one_type(side, each, owner, *event.recorder) &&
        has_id(side.run.model(), each.neurons, event.target_id) &&
        has_id(side.run.model(), std::get<WeightRecorder>(each.model).senders, event.sender_id))
      return &each;
  }
  return nullptr;
}

std::string describe(Events events) {
  if (events.empty()) return "no event";
  std::vector<double> weights;
  for (const Event& each : events) weights.push_back(each.weight);
  return fmt::format("the weight{} {}", weights.size() > 1 ? "s" : "", fmt::join(weights, ", "));
}

/// Goes through one side's events of two neurons, and looks for each recorder's among the other side's.
std::optional<Difference> check_side(Side& side, Events own, const Side& other, Events others, Step step) {
  const auto recorder_of = [](const Event& each) { return each.recorder; };
  while (!own.empty()) {
    const Events seen = take_equal(own, recorder_of);
    const Event& first = seen.front();
    const auto difference = [&](const Recorder& partner, Events instead) {
      return Difference{
          step, fmt::format("{} has {} from neuron {} onto neuron {} in {}, and {} in {}",
                            name_both(first.recorder->name, partner.name), describe(seen), first.sender_id,
                            first.target_id, side.name(), describe(instead), other.name())};
    };
    bool has_partner = false;
    for (Events rest = others; !rest.empty();) {
      const Events partners = take_equal(rest, recorder_of);
      if (!have_one_type(side, *first.recorder, other, *partners.front().recorder)) continue;
      if (!std::ranges::equal(seen, partners, have_equal_bits, &Event::weight, &Event::weight))
        return difference(*partners.front().recorder, partners);
      has_partner = true;
    }
    side.count(seen.size(), has_partner);
    if (has_partner) continue;
    if (const Recorder* watcher = watcher_in(other, step, side, first)) return difference(*watcher, {});
    // Nor may a run have an event that its own model does not ask for.
    if (side.run.recording_in(step).until == max_step && watcher_in(side, step, side, first) == nullptr)
      return difference(*first.recorder, {});
  }
  return {};
}

}  // namespace

std::vector<Recorder> weight_recorders_of(const Selection& run, const Selection& other) {
  std::vector<Recorder> all;
  for (const Selection* each : {&run, &other}) {
    const std::span<const Recording> recordings = each->recordings();
    for (auto recording = recordings.rbegin(); recording != recordings.rend(); ++recording) {  // names first
      for (const Recorder& recorder : recording->weight_recorders) {
        if (type_of(recorder) < run.model().synapse_types.size() &&
            std::ranges::count(all, recorder.id, &Recorder::id) == 0)
          all.push_back(recorder);
      }
    }
  }
  return all;
}

std::optional<Difference> differing_event(Side& a, Side& b, Step last_step) {
  if (a.weight_recorders.empty() && b.weight_recorders.empty()) return {};
  EventReader of_a(a), of_b(b);
  const auto ends_of = [](const Event& each) { return each.ends(); };
  while (std::min(of_a.step(), of_b.step()) <= last_step) {
    const auto step = static_cast<Step>(std::min(of_a.step(), of_b.step()));
    for (Events in_a = of_a.take(step), in_b = of_b.take(step); !in_a.empty() || !in_b.empty();) {
      const bool takes_a = in_b.empty() || (!in_a.empty() && in_a.front().ends() <= in_b.front().ends());
      const bool takes_b = in_a.empty() || (!in_b.empty() && in_b.front().ends() <= in_a.front().ends());
      const Events from_a = takes_a ? take_equal(in_a, ends_of) : Events();
      const Events from_b = takes_b ? take_equal(in_b, ends_of) : Events();
      if (auto found = check_side(a, from_a, b, from_b, step)) return found;
      if (auto found = check_side(b, from_b, a, from_a, step)) return found;
    }
  }
  return {};
}

}  // namespace spikemux::sim
