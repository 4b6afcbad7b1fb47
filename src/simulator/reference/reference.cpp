#include "simulator/reference/reference.hpp"

#include "simulator/changes/edit.hpp"
#include "simulator/changes/rewiring.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/reference/network.hpp"
#include "simulator/reference/recorders.hpp"

namespace spikemux::sim {
namespace {

/// The whole model, as the entries of its log so far have left it.
class Course {
 public:
  Course(Model first, bool audit, LogReader* log)
      : audit_(audit), log_(log), built_(std::make_unique<Built>(std::move(first), audit)) {
    make_recorders();
  }

  reference::Network& network() { return built_->network; }
  Model& model() { return built_->model; }

  void make_step(Step step, const RecordStep& record) {
    if (step == 1) follow_log();
    const std::span<const Spike> fired = network().advance(step);
    network().modulate(fired);
    held_.insert(held_.end(), fired.begin(), fired.end());
    Unrecorded& own = unrecorded_.emplace_back(Unrecorded{step});
    std::ranges::copy_if(fired, std::back_inserter(own.spikes),
                         [&](Spike spike) { return is_recorded(model(), spike.source); });
    if (step <= goal_.passed) pass_held(step);  // which may replace the network
    const bool is_held = step > goal_.passed;
    std::ranges::copy(recorders_->sample(step, is_held),
                      std::back_inserter(is_held ? held_samples_ : own.samples));
    if (step == goal_.last) {
      follow_log();
      if (goal_.is_release()) wake_by(step, model());
    }
    if (step <= goal_.passed || step == model().last_step) pass_held(step);
    if (held_.empty() && held_samples_.empty()) hand_over(record);
  }

 private:
  struct Built {
    Built(Model its_model, bool audit)
        : model(std::move(its_model)),
          grid(model),
          network(model, grid, Wiring(model, [](SourceId) { return true; }), reference::Subset(model),
                  audit) {}

    Model model;
    InputGrid grid;
    reference::Network network;
  };

  /// A step's samples are whole once its spikes have passed.
  struct Unrecorded {
    Step step;
    std::vector<Spike> spikes = {};
    std::vector<Sample> samples = {};
  };

  void hand_over(const RecordStep& record) {
    std::vector<Sample> late;
    move_to_samples(events_, late);
    for (const Sample& each : late) unrecorded_[each.step - unrecorded_.front().step].samples.push_back(each);
    for (Unrecorded& each : unrecorded_) {
      if (!late.empty()) std::sort(each.samples.begin(), each.samples.end());
      record(each.step, each.spikes, each.samples);
    }
    unrecorded_.clear();
  }

  void make_recorders() {
    recorders_ = std::make_unique<reference::Recorders>(model(), built_->grid, network());
  }

  void pass_held(Step now) {
    network().deliver(held_, has_weight_recorder(model().recorders) ? &events_ : nullptr);
    network().pass_until(now);
    if (!goal_.is_release() || model().dormant_until != max_step) {
      const Step arrived = now - std::min(now, network().adjacency().max_delay());
      recent_.erase(recent_.begin(), std::ranges::upper_bound(recent_, arrived, {}, &Spike::step));
      recent_.insert(recent_.end(), held_.begin(), held_.end());
    }
    held_.clear();
    for (const Sample& each : std::exchange(held_samples_, {})) {  // They meet the windows of this time.
      const auto recorder = std::ranges::find(model().recorders, each.recorder, &Recorder::id);
      if (recorder != model().recorders.end() && recorder->samples_in(each.step))
        unrecorded_[each.step - unrecorded_.front().step].samples.push_back(each);
    }
    if (now < model().dormant_until) return;
    Model woken = model();
    wake_projections(woken);
    rebuild(std::move(woken), {});
    make_recorders();
  }

  void rebuild(Model edited, const Renewal& renewal) {
    const std::unique_ptr<Built> old =
        std::exchange(built_, std::make_unique<Built>(with_widest_sums(std::move(edited)), audit_));
    network().take_over(old->network, renewal, recent_);
  }

  /// Up to its next advance.
  void follow_log() {
    goal_ = Advance::release();
    while (const std::optional<LogEntry> entry = log_ != nullptr ? log_->next() : std::nullopt) {
      if (entry->kind == EntryKind::advance) {
        goal_ = Advance::from(entry->body);
        return;
      }
      if (entry->kind == EntryKind::weights) {
        WeightEdit weights(model(), entry->body);
        network().set_weights(weights);
      } else {
        edit(entry->body);
      }
    }
  }

  void edit(ByteView text) {
    Edit edit(model(), text);
    for (const auto& [type, renewed] : edit.changed_types()) network().settle(type, &renewed);
    if (edit.needs_build()) {
      Model edited = model();
      edit.apply(edited);
      rebuild(std::move(edited), edit.renewal());
    } else {
      edit.apply(model());
      network().renew(edit.renewal());
    }
    make_recorders();
  }

  bool audit_;
  LogReader* log_;
  std::unique_ptr<Built> built_;
  std::unique_ptr<reference::Recorders> recorders_;
  Advance goal_;
  std::vector<Spike> held_;
  std::vector<Sample> held_samples_;
  std::vector<Spike> recent_;  // passed, and perhaps still on their way
  std::vector<Unrecorded> unrecorded_;
  std::vector<WeightEvent> events_;
};

}  // namespace

ReferenceResult run_reference(const Model& model, bool audit, const RecordStep& record, LogReader* log) {
  const TimePoint start = std::chrono::steady_clock::now();
  Course course(with_widest_sums(model), audit, log);
  const TimePoint built = std::chrono::steady_clock::now();
  for (Step step = 1; step <= model.last_step; ++step) course.make_step(step, record);
  const TimePoint ended = std::chrono::steady_clock::now();
  reference::Network& network = course.network();
  return {.neurons = course.model().neurons(),
          .synapses = network.adjacency().size(),
          .synaptic_events = network.deliveries(),
          .delivery_digest = network.delivery_digest(),
          .weights_digest = network.weights_digest(),
          .build = built - start,
          .simulate = ended - built};
}

}  // namespace spikemux::sim
