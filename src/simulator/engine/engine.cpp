#include "simulator/engine/engine.hpp"

#include <algorithm>

#include "simulator/engine/delivery/block_reader.hpp"
#include "simulator/engine/delivery/deliverer.hpp"
#include "simulator/engine/delivery/passing_again.hpp"
#include "simulator/engine/drawn/drawn_delivery.hpp"
#include "simulator/engine/state/chosen_synapses.hpp"
#include "simulator/engine/state/exchange_cuts.hpp"
#include "simulator/engine/state/history_trim.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/engine/state/modulated_synapses.hpp"
#include "simulator/engine/state/neuron_items.hpp"
#include "simulator/engine/state/normalizing.hpp"
#include "simulator/engine/state/vitals_meter.hpp"
#include "simulator/engine/state/weight_replay.hpp"
#include "simulator/engine/state/weight_samplers.hpp"
#include "simulator/engine/stopwatch.hpp"

namespace spikemux::sim {
namespace {

/// In Ballot::any: some neuron's input passed the limit in this interval.
constexpr std::uint32_t overflow_vote = 1U << 16;

}  // namespace

struct FormerRows::Parts {
  std::unique_ptr<Network> network;
  std::vector<Bytes> histories;  ///< By position.
};

FormerRows::FormerRows() = default;
FormerRows::FormerRows(FormerRows&&) noexcept = default;
FormerRows& FormerRows::operator=(FormerRows&&) noexcept = default;
FormerRows::~FormerRows() = default;

// An interval is two parallel regions: the workers update, and then deliver its spikes as those come.
//
// If the interval before has left late rows, the two are one, and a worker reads those while others still
// update. Such an interval has three phases:
//
// 1. Each worker offers its rows, and adds its last update's spikes to the histories. await_offers() lets no
//    row be read before all have done that.
// 2. Each updates tiles and contributes. It then reads anyone's late rows, and draws ahead for the tiles that
//    it has updated. The interval ends a window, so late deliveries go to later windows than any update
//    takes. But a ring spans both, so only its own worker uses it. A tile's mutex guards its kept rows.
// 3. The new spikes come only once all have contributed, and perhaps in parts. Each worker reads their rows,
// draws synapses, and offers its tiles. Only now may it ask for the present step of all, or borrow another's
// ring. The end of
//    the region puts all deliveries before the next update.
//
// A modulator's spikes must reach all processes before any other is delivered. So with one, the two regions
// are never one, and a collective lies between them.
//
// Workers that have rows and tiles of their own need not meet in between. So where an interval is too short
// for an overlap to pay, its exchange runs outside the workers' one region, and its spikes are delivered at
// the start of the next, or by save() and close(). In a process that is alone, they post their spikes
// instead, and each begins to deliver them as soon as it has updated. So a worker that is slow for one
// interval can catch up in the next.
class Engine::Impl final : public Replayer {
 public:
  Impl(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options,
       std::unique_ptr<Network> former)
      : model_(model),
        communicator_(communicator),
        workers_(workers),
        audit_(options.audit),
        on_overflow_(options.on_overflow),
        own_network_(std::make_unique<Network>(model, communicator, workers, options, std::move(former))),
        input_(network_.geometry(), network_.grid(), workers, network_.synapses_by_port()),
        neurons_(network_, workers, input_),
        normalizing_(network_, workers),
        individual_(network_, workers),
        items_(network_, workers, neurons_, input_, normalizing_.factors(), individual_),
        weight_samplers_(network_, workers, neurons_.samples()),
        late_rows_(workers.size(), network_.geometry().shares_work && network_.row_types().has_late_rows(),
                   options.delivery.late_rows),
        deliverers_(workers.size()),
        times_(workers.size()) {
    if (network_.blocks() != nullptr)
      block_reader_ = std::make_unique<BlockReader>(network_, options.delivery);
    if (network_.drawn() != nullptr)
      drawn_ = std::make_unique<DrawnDelivery>(network_, input_, workers, options);
    reads_beside_update_ =
        network_.geometry().shares_work && (block_reader_ || network_.row_types().has_late_rows());
    make_deliverers();
    neurons_.traces().reset_rows(model_, workers);
  }

  ~Impl() override {
    try {
      stop_idling();
    } catch (...) {  // No later interval needs what failed.
    }
  }

  FormerRows::Parts leave_rows() {
    if (network_.blocks() == nullptr) return {};
    std::vector<Bytes> histories(learns() ? network_.share().neurons().size() : 0);
    if (learns()) {
      skip_learned_weights(network_, workers_, [&](Worker worker, std::uint32_t index, std::span<double>) {
        const std::uint32_t position = network_.share().first_position(worker) + index;
        ByteWriter out(histories[position]);
        neurons_.history()->save(position, out);
      });
    }
    return {std::move(own_network_), std::move(histories)};
  }
  bool has_former_rows() const { return network_.has_carried(); }
  void keep_histories(Share former, std::vector<Bytes> histories) {
    weight_replay_.keep_histories(std::move(former), std::move(histories));
  }

  Digest connect() {
    stop_idling();
    network_.connect(communicator_);
    posts_ = network_.exchange().may_post() && !block_reader_ && !network_.modulations().any();
    const Digest wiring = all_reduce(communicator_, Channel::main, {network_.digest()}, Reduction::sum)[0];
    return mix(mix(model_.digest + numerics_version) + wiring);
  }

  void reset() {
    is_mid_replay_ = false;
    start_at(0);
    vitals_.go_on_from(0, {});
    if (!std::exchange(changed_, false)) return;
    items_.reset();
    neurons_.traces().reset_rows(model_, workers_);
  }

  void load(Step step, ItemReader& items, bool is_brief) {
    changed_ = true;
    is_mid_replay_ = false;
    start_at(step);
    vitals_.go_on_from(step, items.totals());
    if (is_brief) {
      BriefInput brief = brief_input(volleys_in_items(network_, workers_, items, step));
      items_.load(items, &brief);
    } else {
      items_.load(items, nullptr);
    }
    neurons_.traces().reset_rows(model_, workers_);
    neurons_.traces().restore_rows(communicator_, workers_);
    share_modulations(model_, network_.placement(), communicator_, network_.modulations());
    if (!spikes_give_input(model_)) return;
    gather_volleys(communicator_, neurons_.in_flight().list(step), [&](std::span<const Volley> volleys) {
      workers_.run([&](Worker worker) {
        pass_again(network_, worker, volleys, input_);
        if (drawn_) drawn_->pass_again(worker, volleys, input_);
      });
    });
  }

  void save(ItemWriter& items, Slices slices, bool serves_replay) {
    deliver_all();
    if (!items_.save(items, slices, serves_replay)) on_overflow_();
  }

  bool learns() const { return neurons_.history() != nullptr; }
  std::uint64_t replayable_bytes() const override { return learned_weight_bytes(network_); }
  std::span<const Spike> fired() const override { return fired_in_interval_; }
  void keep_since(Step step) override { normalizing_.keep_since(step, input_.now()); }
  void keep_also_since(Step step) override { normalizing_.keep_also_since(step); }
  void save_brief(ItemWriter& items) override {
    deliver_all();
    BriefInput brief = brief_input(neurons_.in_flight().list(input_.now()));
    if (!items_.save(items, 0, true, &brief)) on_overflow_();
  }
  /// journal/a-faster-replay.md has the measured ratios.
  std::optional<Duration> replay_time() const override {
    const bool has_declared_rule = std::ranges::any_of(model_.synapse_types, is_declared);
    return has_declared_rule ? times().deliver * 11 / 10 : times().deliver * 3 / 5;
  }
  bool has_slices() const override { return true; }
  bool takes_shortcuts() const override { return true; }
  bool acts_on(SourceId source, Slices needed) const override {
    return weight_replay_.acts_on(source, needed);
  }
  bool listens_to(SourceId source) const override { return weight_replay_.listens_to(source); }
  std::vector<std::uint64_t> slice_bytes() override { return learned_bytes_by_slice(network_); }
  void save_slices(Slices slices, ItemWriter& items) override { save(items, slices, true); }
  void load_brief(Step step, ItemReader& items) override { load(step, items, true); }
  void replay(const Past& past) override {
    is_mid_replay_ = true;
    workers_.run([&](Worker worker) { neurons_.complete_history(worker); });
    weight_replay_.run_stage(communicator_, past, *neurons_.history(), !std::exchange(changed_, true));
  }
  void make_whole(ItemReader& brief, ItemWriter& whole) override {
    weight_replay_.make_whole(communicator_, *neurons_.history(), brief, whole);
  }
  std::optional<Digest> weights_digest(Step step) {
    if (!learns() || is_mid_replay_ || step != input_.now()) return std::nullopt;
    deliver_all();
    return digest_of_weights(network_, workers_, *neurons_.history());
  }

  /// A weight is sampled or normalized once all spikes up to its step have passed, so that takes an exchange
  /// of its own.
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) {
    const Stopwatch stopwatch(advance_time_);
    neurons_.samples().begin(interval);
    fired_in_interval_.clear();
    for (;;) {
      const std::optional<Step> sampled = first_weight_sample(model_, interval);
      const Step last = learns() ? end_of_exchange(model_, interval) : interval.last;
      const Ballot tally = advance_to_exchange({interval.first, last}, ballot, record);
      if (learns() || model_.held_steps > 0)
        fired_in_interval_.insert(fired_in_interval_.end(), fired_.begin(), fired_.end());
      end_step(last);
      if (sampled == last) {
        deliver_all();
        const Stopwatch sampling(sample_time_);
        weight_samplers_.sample(last, *neurons_.history());
      }
      collect_weight_events({interval.first, last});
      if (last == interval.last) return tally;
      interval.first = last + 1;
    }
  }

  void hold(Interval interval, std::vector<Spike>& fired) {
    const Stopwatch stopwatch(advance_time_);
    deliver_all();
    changed_ = true;
    neurons_.samples().begin(interval);
    workers_.run([&](Worker worker) {
      const Stopwatch updating(times_[worker].update);
      neurons_.update(worker, interval, true);
    });
    workers_.run([&](Worker worker) { neurons_.offer_tiles(worker); });
    const Spike overflow = gather_spikes();
    vitals_.count(interval, fired_);
    if (all_reduce(communicator_, Channel::main, {overflow.step}, Reduction::max)[0] != 0) fail_on(overflow);
    extend_modulations(network_, communicator_, interval, fired_);
    fired.insert(fired.end(), fired_.begin(), fired_.end());
  }

  Ballot pass(Interval interval, std::span<const Spike> fired, Ballot ballot) {
    const Stopwatch stopwatch(advance_time_);
    neurons_.note_sent(0, fired, input_.now());
    for (std::vector<Spike> some;; some.clear()) {
      const Interval steps = {interval.first, end_of_exchange(model_, interval)};
      std::ranges::copy_if(fired, std::back_inserter(some), [&](Spike spike) {
        return steps.first <= spike.step && spike.step <= steps.last;
      });
      trim_if_due(steps);
      workers_.run([&](Worker worker) { offer_rows(worker); });
      const Ballot tally = network_.exchange().exchange(steps, some, ballot);
      undelivered_ = true;
      deliver_all();
      end_step(steps.last);
      collect_weight_events(steps);
      if (steps.last == interval.last) return tally;
      interval.first = steps.last + 1;
    }
  }

  Fastest fastest() const { return vitals_.fastest(communicator_, input_.now()); }
  const Vitals* take_vitals() {
    if (!vitals_.is_due(input_.now())) return nullptr;
    if (learns()) {
      const Stopwatch stopwatch(advance_time_);
      deliver_all();
    }
    return vitals_.measure(communicator_, neurons_.history(), input_.now());
  }

  const Placement& placement() const { return network_.placement(); }

  void change(const std::function<void()>& edit, const Renewal& renewal) {
    deliver_all();
    edit();
    changed_ = true;
    records_all_ = records_all();
    records_weights_ = has_weight_recorder(model_.recorders);
    neurons_.renew(workers_, renewal);
    if (renewal.synapse_types) individual_.follow_model();
    if (!renewal.synapse_types && !renewal.tau_minus && !renewal.recorders) return;
    for (const auto& deliverer : deliverers_) earlier_digest_ += deliverer->digest();
    make_deliverers();
  }

  void settle(SynapseType type, Step passed, const SynapseTypeSpec* renewed) {
    if (network_.modulations().find(type) == nullptr) return;
    deliver_all();
    changed_ = true;
    settle_modulated(network_, workers_, *neurons_.history(), type, passed, renewed);
  }

  double read(SourceId neuron, const Recordable& what) { return neurons_.read(neuron, what); }
  SourceTrace trace_of(SourceId neuron, SynapseType type) {
    deliver_all();
    return neurons_.traces().of(network_.share().position_of(neuron), type);
  }

  void visit_learned(const SynapseChoice& choice, const LearnedVisitor& visit) {
    deliver_all();
    changed_ = true;
    visit_chosen(network_, workers_, *neurons_.history(), choice, visit);
  }

  void visit_traces(const SynapseChoice& choice, const TraceVisitor& visit) {
    deliver_all();
    visit_chosen_traces(network_, workers_, choice, visit);
  }

  bool take_portion(std::vector<Sample>& into) {
    SampleStore& store = neurons_.samples();
    if (!store.has_more() && weight_events_.empty() && event_samples_.empty()) return false;
    const Stopwatch stopwatch(advance_time_), sampling(sample_time_);
    if (!weight_events_.empty()) {
      move_to_samples(weight_events_, event_samples_);
      std::ranges::reverse(event_samples_);
    }
    const std::size_t before = into.size();
    store.take(into);
    // No event may overtake the store's next portion.
    const Sample last = into.size() > before ? into.back() : Sample();
    for (; !event_samples_.empty() && (!store.has_more() || event_samples_.back() < last);
         event_samples_.pop_back())
      into.push_back(event_samples_.back());
    return store.has_more();
  }

  void close() {
    deliver_all();
    network_.exchange().close();
  }

  Totals totals() const {
    stop_idling();
    Totals totals(total_count);
    totals[total_synaptic_events] = exchange_stats().deliveries - deliveries_at_start_;
    totals[total_delivery_digest] = earlier_digest_ + (drawn_ ? drawn_->digest() : 0);
    for (const auto& deliverer : deliverers_) totals[total_delivery_digest] += deliverer->digest();
    if (!audit_ && communicator_.rank() == 0) totals[total_unaudited_steps] = input_.now() - first_step_;
    vitals_.add_to(totals);
    return totals;
  }

  std::uint64_t state_bytes() const {
    const std::size_t usual_pending_bytes = spikes_give_input(model_) ? 2 : 256;
    const auto neuron_bytes = static_cast<std::uint64_t>(NeuronGroup::saved_bytes(model_));
    return network_.share().size() * (neuron_bytes + usual_pending_bytes) + replayable_bytes() +
           individual_.saved_bytes();
  }

  EngineStats stats() const {
    EngineStats stats = times();
    stats.synapses = network_.synapses();
    stats.synapse_bytes = network_.bytes();
    stats.neuron_bytes = neurons_.bytes() + input_.bytes() + late_rows_.bytes() +
                         (expected_input_ ? expected_input_->bytes() : 0);
    return stats;
  }

  EngineStats times() const {
    stop_idling();
    const Times& busiest =
        std::ranges::max(times_, {}, [](const Times& each) { return each.update + each.deliver; });
    EngineStats stats{.update = busiest.update,
                      .deliver = busiest.deliver,
                      .sample = sample_time_,
                      .exchange = exchange_stats()};
    const Duration known =
        stats.update + stats.deliver + stats.sample + stats.exchange.busy + stats.exchange.waiting;
    if (times_.size() > 1) stats.wait_for_workers = std::max(Duration(), advance_time_ - known);
    return stats;
  }

 private:
  struct alignas(64) Times {
    Duration update{};
    Duration deliver{};
    Step expects_waits_until = 0;
  };

  ExchangeStats exchange_stats() const {
    ExchangeStats stats = network_.exchange().stats();
    if (block_reader_) {
      stats.deliveries += block_reader_->deliveries() + (drawn_ ? drawn_->deliveries() : 0);
      stats.table_bytes += network_.blocks()->bytes();
    }
    return stats;
  }

  /// Collective.
  BriefInput brief_input(std::vector<Volley> own) {
    return {network_, drawn_.get(), communicator_, workers_, input_, expected_input_, std::move(own)};
  }

  bool records_all() const {
    return std::ranges::all_of(model_.populations, [](const Population& population) {
      return population.recorded == population.neurons.size;
    });
  }

  void make_deliverers() {
    // Memory that a worker allocates itself lies on other pages than its neighbours'.
    workers_.run([&](Worker worker) {
      deliverers_[worker] =
          std::make_unique<Deliverer>(network_, neurons_, input_, late_rows_, worker, audit_);
    });
  }

  /// An interval's samples are due at its end, so no delivery may wait while a weight_recorder is open.
  void collect_weight_events(Interval steps) {
    const auto is_open = [&](const Recorder& each) {
      return std::holds_alternative<WeightRecorder>(each.model) &&
             each.next_sample(steps.first) <= steps.last;
    };
    if (!records_weights_ || std::ranges::none_of(model_.recorders, is_open)) return;
    deliver_all();
    for (const auto& deliverer : deliverers_) {
      std::ranges::copy(deliverer->weight_events(), std::back_inserter(weight_events_));
      deliverer->weight_events().clear();
    }
  }

  /// What happens to the learning synapses between this step's spikes and the next's.
  void end_step(Step step) {
    if (!learns() || next_stop(model_, step) != step) return;
    deliver_all();
    const TimePoint start = std::chrono::steady_clock::now();
    catch_up(network_, workers_, *neurons_.history(), step);
    normalizing_.make_rounds(step);
    network_.follow_schedules(step + 1);
    const Duration taken = std::chrono::steady_clock::now() - start;
    for (Times& each : times_) each.deliver += taken;
  }

  /// Before the interval's spikes are delivered.
  void trim_if_due(Interval interval) {
    if (!learns() || !HistoryTrim::is_due(interval)) return;
    deliver_all();
    history_trim_.trim(network_, workers_, interval, interval.first, all_slices, *neurons_.history());
  }

  void stop_idling() const {
    workers_.run([](Worker) {});
  }

  void start_at(Step step) {
    workers_.run([&](Worker worker) {
      deliverers_[worker]->clear();
      if (block_reader_) block_reader_->clear(worker);
      neurons_.offer_tiles(worker);
      neurons_.complete_history(worker);
    });
    input_.restart_at(step);
    normalizing_.forget();
    weight_events_.clear();
    event_samples_.clear();
    network_.follow_schedules(step + 1);
    neurons_.in_flight().restart(network_.longest_delay());
    first_step_ = step;
    earlier_digest_ = 0;
    if (drawn_) drawn_->forget_digest();
    undelivered_ = false;
    deliveries_at_start_ = exchange_stats().deliveries;
  }

  Ballot advance_to_exchange(Interval interval, Ballot ballot, std::vector<Spike>& record) {
    Exchange& exchange = network_.exchange();
    trim_if_due(interval);
    changed_ = true;
    interval_ = interval;
    ballot_ = ballot;
    const bool overlaps = block_reader_ || network_.geometry().shares_work || exchange.overlap_pays();
    const bool is_modulated = network_.modulations().any();
    if (reads_beside_update_ && !is_modulated && interval.last % network_.geometry().window_steps == 0) {
      workers_.run(update_and_deliver_);
    } else {
      overlaps ? workers_.run(update_and_contribute_) : workers_.run_and_idle(update_, waits_);
      undelivered_ = false;
      if (is_modulated) {
        gather_spikes();
        extend_modulations(network_, communicator_, interval, fired_);
      }
      if (overlaps) workers_.run(exchange_and_deliver_);
    }

    const Spike overflow = gather_spikes();
    vitals_.count(interval, fired_);
    if (overflow.step != 0) {
      ballot.any |= overflow_vote;
      fired_.clear();
    }
    std::copy_if(fired_.begin(), fired_.end(), std::back_inserter(record),
                 [&](Spike spike) { return records_all_ || is_recorded(model_, spike.source); });
    const Ballot tally =
        overlaps ? exchange.end_exchange()
                 : exchange.exchange(interval, std::span(fired_).first(posts_ ? 0 : fired_.size()), ballot,
                                     draw_ahead_);
    if ((tally.any & overflow_vote) != 0) fail_on(overflow);
    undelivered_ = !overlaps;
    return tally;
  }

  void offer_rows(Worker worker) {
    block_reader_ ? block_reader_->offer(worker) : late_rows_.offer(worker);
    if (drawn_) drawn_->offer(worker);
    neurons_.complete_history(worker);
  }

  void update(Worker worker) {
    std::unique_ptr<Gate, void (*)(Gate*)> offering(&offers_[worker], [](Gate* gate) { gate->advance(); });
    if (undelivered_) deliver(worker);
    const Stopwatch stopwatch(times_[worker].update);
    offer_rows(worker);
    offering.reset();
    neurons_.update(worker, interval_);
    if (posts_) network_.exchange().post(worker, interval_, sent_by(worker));
  }

  /// Hardly ever waits, since the worker has made its own update in the meantime.
  void await_offers(Worker worker) {
    for (const Gate& gate : offers_) prefetch(&gate);
    for (Gate& gate : offers_) gate.wait_while(offers_[worker].value() - 1);
  }

  bool has_overflowed(Worker worker) const { return neurons_.results(worker).overflow.step != 0; }
  std::span<const Spike> sent_by(Worker worker) const {
    return has_overflowed(worker) ? std::span<const Spike>() : neurons_.results(worker).fired;
  }

  void contribute(Worker worker) {
    network_.exchange().contribute(worker, interval_, sent_by(worker),
                                   has_overflowed(worker) ? Ballot{.any = overflow_vote} : ballot_);
  }

  /// False if none come.
  bool deliver_posted(Worker worker) {
    if (!posts_ || !network_.exchange().await_posted(worker)) return false;
    const Stopwatch stopwatch(times_[worker].deliver);
    network_.exchange().read_posted(worker, *deliverers_[worker]);
    return true;
  }

  /// One that fails counts no time, since nothing tells how much of that was waiting.
  void deliver(Worker worker) {
    const TimePoint start = std::chrono::steady_clock::now();
    if (posts_) network_.exchange().read_posted(worker, *deliverers_[worker]);
    if (interval_.last < times_[worker].expects_waits_until) input_.fill_rings(worker);
    const Duration in_exchange = block_reader_ ? block_reader_->read(worker, *deliverers_[worker])
                                               : network_.exchange().read_rows(worker, *deliverers_[worker]);
    deliverers_[worker]->finish();
    if (drawn_) drawn_->deliver(worker, block_reader_->pulled(worker));
    if (in_exchange > Duration()) times_[worker].expects_waits_until = interval_.last + 8 * interval_.steps();
    neurons_.offer_tiles(worker);
    times_[worker].deliver += std::chrono::steady_clock::now() - start - in_exchange;
  }

  void deliver_last_exchange() {
    if (undelivered_) workers_.run([&](Worker worker) { deliver(worker); });
    undelivered_ = false;
  }

  /// The late rows too. Whatever shows or stores a weight comes after this, so none sees a broken one.
  void deliver_all() {
    deliver_last_exchange();
    workers_.run([&](Worker worker) { offer_rows(worker); });
    workers_.run([&](Worker worker) {
      const Stopwatch stopwatch(times_[worker].deliver);
      if (block_reader_) block_reader_->read_late(worker, *deliverers_[worker]);
      while (deliverers_[worker]->catch_up()) continue;
    });
    for (const auto& deliverer : deliverers_) deliverer->check_weights();
  }

  /// Fills fired_, and returns the first overflow.
  Spike gather_spikes() {
    fired_.clear();
    Spike overflow;
    // The lists are in other cores' caches. Asking for all first lets the waits overlap.
    for (Worker worker = 0; worker < workers_.size(); ++worker) waits_.on_done(worker);
    for (Worker worker = 0; worker < workers_.size(); ++worker) {
      const Neurons::Results& results = neurons_.results(worker);
      fired_lists_[worker] = results.fired.data();
      fired_.insert(fired_.end(), results.fired.begin(), results.fired.end());
      overflow = first_overflow(overflow, results.overflow);
    }
    return overflow;
  }

  /// All processes name the first overflow of any, so that the message is the same on every layout.
  [[noreturn]] void fail_on(Spike own) {
    const std::uint64_t key = own.step == 0 ? ~std::uint64_t{0} : std::uint64_t{own.step} << 32 | own.source;
    const std::uint64_t first = all_reduce(communicator_, Channel::main, {key}, Reduction::min)[0];
    on_overflow_();
    throw InputError(
        overflow_message(model_, {static_cast<Step>(first >> 32), static_cast<SourceId>(first)}));
  }

  const Model& model_;
  Communicator& communicator_;
  Workers& workers_;
  bool audit_;
  std::function<void()> on_overflow_;
  bool records_all_ = records_all();
  bool records_weights_ = has_weight_recorder(model_.recorders);
  std::vector<WeightEvent> weight_events_;  // until they are taken
  std::vector<Sample> event_samples_;       // those of later portions, descending
  std::unique_ptr<Network> own_network_;    // until leave_rows()
  Network& network_ = *own_network_;
  PortInputs input_;
  std::optional<PortInputs> expected_input_;  // from the first BriefInput on
  Neurons neurons_;
  Normalizing normalizing_;
  IndividualSynapses individual_;
  NeuronItems items_;
  WeightSamplers weight_samplers_;
  HistoryTrim history_trim_{model_};
  WeightReplay weight_replay_{network_, workers_, neurons_.traces()};
  LateRows late_rows_;
  std::unique_ptr<BlockReader> block_reader_;           // null unless there are blocks
  std::unique_ptr<DrawnDelivery> drawn_;                // null unless synapses are drawn
  std::vector<std::unique_ptr<Deliverer>> deliverers_;  // by worker
  std::vector<Times> times_;
  std::vector<Gate> offers_ = std::vector<Gate>(workers_.size());  // each counts its worker's, in updates
  bool reads_beside_update_ = false;
  bool posts_ = false;
  std::vector<const Spike*> fired_lists_ = std::vector<const Spike*>(workers_.size());
  // Made once: a new one each interval would cost the workers a chain of cache misses.
  const std::function<void(Worker)> update_ = [this](Worker worker) { update(worker); };
  // Worker 0 contributes last, so it begins every exchange, and keeps the router's state in its cache.
  const std::function<void(Worker)> update_and_contribute_ = [this](Worker worker) {
    update(worker);
    if (worker != 0) contribute(worker);
  };
  const std::function<void(Worker)> exchange_and_deliver_ = [this](Worker worker) {
    if (worker == 0) contribute(worker);
    deliver(worker);
  };
  const std::function<void(Worker)> update_and_deliver_ = [this](Worker worker) {
    update(worker);
    contribute(worker);
    await_offers(worker);
    deliver(worker);
  };
  const Workers::Waits waits_ = {
      .idle = [this](Worker worker) { return neurons_.draw_ahead(worker) || deliver_posted(worker); },
      // Its spikes are in another core's cache, and most likely where they were last time.
      .on_done =
          [this](Worker worker) {
            prefetch(&neurons_.results(worker));
            prefetch(fired_lists_[worker]);
          }};
  const std::function<bool()> draw_ahead_ = [this] { return waits_.idle(0); };

  // Worker 0 changes these every interval, so they keep clear of what the others only read.
  alignas(64) Interval interval_;
  Ballot ballot_;
  bool undelivered_ = false;
  alignas(64) std::vector<Spike> fired_;
  VitalsMeter vitals_{network_, workers_, communicator_.rank()};
  std::vector<Spike> fired_in_interval_;  // which may have several exchanges
  Step first_step_ = 0;
  bool changed_ = network_.has_carried();  // since step 0
  bool is_mid_replay_ = false;             // so that the weights are of another step than the rest
  std::uint64_t deliveries_at_start_ = 0;
  Digest earlier_digest_ = 0;  // of deliverers that a change has replaced
  Duration advance_time_{};
  Duration sample_time_{};
};

Engine::Engine(const Model& model, Communicator& communicator, Workers& workers, const EngineOptions& options,
               FormerRows former) {
  FormerRows::Parts parts = former.parts_ ? std::move(*former.parts_) : FormerRows::Parts();
  std::optional<Share> share;
  if (parts.network) share = parts.network->share();
  impl_ = std::make_unique<Impl>(model, communicator, workers, options, std::move(parts.network));
  if (share) impl_->keep_histories(std::move(*share), std::move(parts.histories));
}
Engine::~Engine() = default;

FormerRows Engine::leave_rows() {
  FormerRows rows;
  rows.parts_ = std::make_unique<FormerRows::Parts>(impl_->leave_rows());
  return rows;
}
bool Engine::has_former_rows() const { return impl_->has_former_rows(); }

Digest Engine::connect() { return impl_->connect(); }
void Engine::reset() { impl_->reset(); }
void Engine::load(Step step, ItemReader& items) { impl_->load(step, items, false); }
void Engine::save(ItemWriter& items) { impl_->save(items, all_slices, false); }
Ballot Engine::advance(Interval interval, Ballot ballot, std::vector<Spike>& record) {
  return impl_->advance(interval, ballot, record);
}
bool Engine::take_portion(std::vector<Sample>& into) { return impl_->take_portion(into); }
void Engine::close() { impl_->close(); }
Totals Engine::totals() const { return impl_->totals(); }
std::uint64_t Engine::state_bytes() const { return impl_->state_bytes(); }
Replayer* Engine::learning() const { return impl_->learns() ? impl_.get() : nullptr; }
std::optional<Digest> Engine::weights_digest(Step step) const { return impl_->weights_digest(step); }
Fastest Engine::fastest() const { return impl_->fastest(); }
const Vitals* Engine::take_vitals() { return impl_->take_vitals(); }
EngineStats Engine::stats() const { return impl_->stats(); }
EngineStats Engine::times() const { return impl_->times(); }
void Engine::hold(Interval interval, std::vector<Spike>& fired) { impl_->hold(interval, fired); }
Ballot Engine::pass(Interval interval, std::span<const Spike> fired, Ballot ballot) {
  return impl_->pass(interval, fired, ballot);
}
std::span<const Spike> Engine::fired() const { return impl_->fired(); }
const Placement& Engine::own_placement() const { return impl_->placement(); }
void Engine::change(const std::function<void()>& edit, const Renewal& renewal) {
  impl_->change(edit, renewal);
}
void Engine::settle(SynapseType type, Step passed, const SynapseTypeSpec* renewed) {
  impl_->settle(type, passed, renewed);
}
double Engine::read(SourceId neuron, const Recordable& what) { return impl_->read(neuron, what); }
SourceTrace Engine::trace_of(SourceId neuron, SynapseType type) { return impl_->trace_of(neuron, type); }
void Engine::visit_learned(const SynapseChoice& choice, const LearnedVisitor& visit) {
  impl_->visit_learned(choice, visit);
}
void Engine::visit_traces(const SynapseChoice& choice, const TraceVisitor& visit) {
  impl_->visit_traces(choice, visit);
}

}  // namespace spikemux::sim
