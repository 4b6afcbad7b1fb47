#include "simulator/engine/engine.hpp"

#include <algorithm>

#include "simulator/engine/history_trim.hpp"
#include "simulator/engine/learned_weights.hpp"
#include "simulator/engine/stopwatch.hpp"
#include "simulator/engine/weight_replay.hpp"
#include "simulator/engine/weight_samplers.hpp"
#include "simulator/engine/worker_state.hpp"

namespace spikemux::sim {
namespace {

/// In Ballot::any: some neuron's input passed the limit in this interval.
constexpr std::uint32_t overflow_vote = 1U << 16;
/// How often spike histories are trimmed.
constexpr Step steps_between_trims = 2000;

}  // namespace

// Workers meet only once per interval. Where overlap pays, they update, and then deliver the interval's
// spikes as those come. Otherwise the exchange runs between two parallel regions, and its spikes are
// delivered at the start of the next, or by save() and close().
class Engine::Impl final : public Replayer {
 public:
  Impl(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options)
      : model_(model),
        communicator_(communicator),
        workers_(workers),
        audit_(options.audit),
        network_(model, communicator, workers, options),
        traces_(network_),
        weight_samplers_(network_, workers),
        states_(workers.size()) {
    if (std::any_of(model.synapse_types.begin(), model.synapse_types.end(), learns)) {
      history_ = std::make_unique<SpikeHistory>(model, network_.share().neurons());
    }
    workers.run([&](Worker worker) {
      states_[worker] = std::make_unique<WorkerState>(network_, worker, history_.get(), traces_, audit_);
    });
    traces_.reset_rows(workers);
  }

  ~Impl() override {
    try {
      stop_idling();
    } catch (...) {  // No later interval needs what failed.
    }
  }

  Digest connect() {
    network_.connect(communicator_);
    const Digest wiring = all_reduce(communicator_, Channel::main, {network_.digest()}, Reduction::sum)[0];
    return mix(mix(model_.digest + numerics_version) + wiring);
  }

  void reset() {
    if (changed_) {
      workers_.run([&](Worker worker) { states_[worker]->reset_neurons(); });
      if (history_) draw_first_weights(model_, network_, workers_);
      traces_.clear();
      traces_.reset_rows(workers_);
    }
    changed_ = false;
    start_at(0);
  }

  void load(Step step, ItemReader& items, bool is_brief) {
    changed_ = true;
    start_at(step);
    workers_.run([&](Worker worker) { states_[worker]->clear_input(step); });
    (is_brief ? skip_learned_weights : write_learned_weights)(
        network_, workers_, [&](Worker worker, std::uint32_t index, std::span<double> weights) {
          states_[worker]->load(index, weights, items);
        });
    traces_.restore_rows(communicator_, workers_);
    if (spikes_give_input(model_)) pass_spikes_in_flight();
  }

  void save(ItemWriter& items, bool is_brief) {
    deliver();
    workers_.run([&](Worker worker) { states_[worker]->begin_save(); });
    (is_brief ? skip_learned_weights : read_learned_weights)(
        network_, workers_, [&](Worker worker, std::uint32_t index, std::span<double> weights) {
          states_[worker]->save(index, weights, items);
        });
  }

  Replayer* replayer() { return history_ ? this : nullptr; }
  std::uint64_t replayable_bytes() const override { return learned_weight_bytes(network_); }
  std::span<const Spike> fired() const override { return fired_in_interval_; }
  void save_brief(ItemWriter& items) override { save(items, true); }
  void load_brief(Step step, ItemReader& items) override { load(step, items, true); }
  void replay(const Past& past) override {
    replay_weights(network_, communicator_, workers_, past, !std::exchange(changed_, true));
  }
  void make_whole(ItemReader& brief, ItemWriter& whole) override {
    add_weights_to_items(network_, workers_, brief, whole);
  }
  std::optional<Digest> weights_digest(Step step) {
    return history_ && step == step_ ? std::optional(digest_of_weights(network_, workers_)) : std::nullopt;
  }

  /// A weight is sampled once all spikes up to its step have passed, so that takes an exchange of its own.
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) {
    const Stopwatch stopwatch(advance_time_);
    samples_.clear();
    fired_in_interval_.clear();
    for (;;) {
      const std::optional<Step> sampled = weight_samplers_.first_sample(interval);
      const Step last = sampled.value_or(interval.last);
      const Ballot tally = advance_to_exchange({interval.first, last}, ballot, record);
      if (history_) fired_in_interval_.insert(fired_in_interval_.end(), fired_.begin(), fired_.end());
      if (sampled) {
        deliver();
        const Stopwatch sampling(sample_time_);
        weight_samplers_.sample(last, samples_);
      }
      if (last == interval.last) return tally;
      interval.first = last + 1;
    }
  }

  void take_samples(std::vector<Sample>& into) {
    into.insert(into.end(), samples_.begin(), samples_.end());
    samples_.clear();
  }

  Ballot advance_to_exchange(Interval interval, Ballot ballot, std::vector<Spike>& record) {
    changed_ = true;
    interval_ = interval;
    ballot_ = ballot;
    const bool overlaps = network_.exchange().overlap_pays();
    workers_.run_and_idle(overlaps ? update_and_exchange_ : deliver_and_update_, waits_);
    undelivered_ = false;
    if (history_ && interval.last / steps_between_trims != step_ / steps_between_trims)
      trim_history(network_, workers_, interval.first, *history_);
    step_ = interval.last;

    const Spike overflow = gather_spikes();
    if (overflow.step != 0) {
      ballot.any |= overflow_vote;
      fired_.clear();
    }
    std::copy_if(fired_.begin(), fired_.end(), std::back_inserter(record),
                 [&](Spike spike) { return records_all_ || is_recorded(model_, spike.source); });

    Exchange& exchange = network_.exchange();
    const Ballot tally =
        overlaps ? exchange.end_exchange() : exchange.exchange(interval, fired_, ballot, draw_ahead_);
    if ((tally.any & overflow_vote) != 0) fail_on(overflow);
    if (!model_.recorders.empty()) {
      const Stopwatch sampling(sample_time_);
      for (const auto& state : states_)
        samples_.insert(samples_.end(), state->samples().begin(), state->samples().end());
    }
    undelivered_ = !overlaps;
    return tally;
  }

  void close() {
    deliver();
    workers_.run([&](Worker worker) { states_[worker]->complete_audit(); });
    network_.exchange().close();
  }

  Totals totals() const {
    Totals totals(total_count);
    totals[total_synaptic_events] = exchange_stats().deliveries - deliveries_at_start_;
    for (const auto& state : states_) totals[total_delivery_digest] += state->delivery_digest();
    if (!audit_ && communicator_.rank() == 0) totals[total_unaudited_steps] = step_ - first_step_;
    return totals;
  }

  std::uint64_t state_bytes() const {
    const std::size_t usual_pending_bytes = spikes_give_input(model_) ? 2 : 256;
    std::uint64_t bytes = 0;
    for (std::uint32_t position = 0; position < network_.share().neurons().size(); ++position) {
      bytes +=
          NeuronGroup::saved_bytes + usual_pending_bytes + network_.learning_onto(position) * sizeof(double);
    }
    return bytes;
  }

  EngineStats stats() const {
    stop_idling();
    EngineStats stats{.synapses = network_.synapses(),
                      .synapse_bytes = network_.bytes(),
                      .neuron_bytes = history_ ? history_->bytes() : 0,
                      .exchange = exchange_stats()};
    for (const auto& state : states_) {
      stats.neuron_bytes += state->bytes();
      if (state->update_time() + state->deliver_time() < stats.update + stats.deliver) continue;
      stats.update = state->update_time();
      stats.deliver = state->deliver_time();
    }
    stats.sample = sample_time_;
    const Duration known =
        stats.update + stats.deliver + stats.sample + stats.exchange.busy + stats.exchange.waiting;
    if (states_.size() > 1) stats.wait_for_workers = std::max(Duration(), advance_time_ - known);
    return stats;
  }

 private:
  ExchangeStats exchange_stats() const { return network_.exchange().stats(); }

  void stop_idling() const {
    workers_.run([](Worker) {});
  }

  /// Fills fired_, and returns the first overflow.
  Spike gather_spikes() {
    fired_.clear();
    Spike overflow;
    for (Worker worker = 0; worker < states_.size(); ++worker) {
      const WorkerState& state = *states_[worker];
      fired_lists_[worker] = state.fired().data();
      fired_.insert(fired_.end(), state.fired().begin(), state.fired().end());
      overflow = first_overflow(overflow, state.overflow());
    }
    return overflow;
  }

  void start_at(Step step) {
    first_step_ = step_ = step;
    undelivered_ = false;
    deliveries_at_start_ = exchange_stats().deliveries;
  }

  void pass_spikes_in_flight() {
    std::vector<Volley> own;
    for (const auto& state : states_) std::ranges::copy(state->spikes_in_flight(), std::back_inserter(own));
    const std::vector<Volley> all = gather_volleys(communicator_, own);
    workers_.run([&](Worker worker) { states_[worker]->pass_again(all); });
  }

  void deliver() {
    if (undelivered_) workers_.run(deliver_);
    undelivered_ = false;
  }

  void update_and_exchange(Worker worker) {
    Exchange& exchange = network_.exchange();
    WorkerState& state = *states_[worker];
    try {
      deliver_and_update_(worker);
    } catch (...) {
      exchange.cancel_exchange(std::current_exception());
      throw;
    }
    if (state.overflow().step == 0) {
      exchange.contribute(worker, interval_, state.fired(), ballot_);
    } else {
      exchange.contribute(worker, interval_, {}, {.any = overflow_vote});
    }
    while (!exchange.progress(worker) && state.draw_ahead()) continue;
    state.deliver();
  }

  /// All processes name the first overflow of any, so that the message is the same on every layout.
  [[noreturn]] void fail_on(Spike own) {
    const std::uint64_t key = own.step == 0 ? ~std::uint64_t{0} : std::uint64_t{own.step} << 32 | own.source;
    const std::uint64_t first = all_reduce(communicator_, Channel::main, {key}, Reduction::min)[0];
    throw InputError(
        overflow_message(model_, {static_cast<Step>(first >> 32), static_cast<SourceId>(first)}));
  }

  const Model& model_;
  Communicator& communicator_;
  Workers& workers_;
  bool audit_;
  bool records_all_ = std::ranges::all_of(model_.populations, [](const Population& population) {
    return population.recorded == population.neurons.size;
  });
  Network network_;
  SourceTraces traces_;
  WeightSamplers weight_samplers_;
  std::unique_ptr<SpikeHistory> history_;
  std::vector<std::unique_ptr<WorkerState>> states_;
  std::vector<const Spike*> fired_lists_ = std::vector<const Spike*>(states_.size());
  // Made once: a new one each interval would cost the workers a chain of cache misses.
  const std::function<void(Worker)> deliver_ = [this](Worker worker) { states_[worker]->deliver(); };
  const std::function<void(Worker)> update_and_exchange_ = [this](Worker worker) {
    update_and_exchange(worker);
  };
  const std::function<void(Worker)> deliver_and_update_ = [this](Worker worker) {
    if (undelivered_) states_[worker]->deliver();
    states_[worker]->update(interval_);
  };
  const Workers::Waits waits_ = {
      .idle = [this](Worker worker) { return states_[worker]->draw_ahead(); },
      // Its spikes are in another core's cache, and most likely where they were last time.
      .on_done =
          [this](Worker worker) {
            states_[worker]->prefetch_results();
            prefetch(fired_lists_[worker]);
          }};
  const std::function<bool()> draw_ahead_ = [this] { return waits_.idle(0); };

  // Worker 0 changes these every interval, so they keep clear of what the others only read.
  alignas(64) Interval interval_;
  Ballot ballot_;
  bool undelivered_ = false;
  alignas(64) std::vector<Spike> fired_;
  std::vector<Spike> fired_in_interval_;  // which may have several exchanges
  std::vector<Sample> samples_;
  Step step_ = 0;
  Step first_step_ = 0;
  bool changed_ = false;  // since step 0
  std::uint64_t deliveries_at_start_ = 0;
  Duration advance_time_{};
  Duration sample_time_{};
};

Engine::Engine(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options)
    : impl_(std::make_unique<Impl>(model, communicator, workers, options)) {}
Engine::~Engine() = default;

Digest Engine::connect() { return impl_->connect(); }
void Engine::reset() { impl_->reset(); }
void Engine::load(Step step, ItemReader& items) { impl_->load(step, items, false); }
void Engine::save(ItemWriter& items) { impl_->save(items, false); }
Ballot Engine::advance(Interval interval, Ballot ballot, std::vector<Spike>& record) {
  return impl_->advance(interval, ballot, record);
}
void Engine::take_samples(std::vector<Sample>& into) { impl_->take_samples(into); }
void Engine::close() { impl_->close(); }
Totals Engine::totals() const { return impl_->totals(); }
std::uint64_t Engine::state_bytes() const { return impl_->state_bytes(); }
Replayer* Engine::replayer() { return impl_->replayer(); }
std::optional<Digest> Engine::weights_digest(Step step) const { return impl_->weights_digest(step); }
EngineStats Engine::stats() const { return impl_->stats(); }

}  // namespace spikemux::sim
