#include "launch/rank/steered_engine.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <numeric>

#include "launch/folder/checks/label.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/rank/saved_changes.hpp"
#include "launch/serving/items_in_memory.hpp"
#include "launch/serving/model_mending.hpp"
#include "simulator/changes/rewiring.hpp"
#include "simulator/changes/weight_edit.hpp"
#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/dynamics/learning/broken_weight.hpp"
#include "simulator/engine/state/vitals_meter.hpp"
#include "simulator/model/branches/lineage.hpp"

namespace spikemux::launch {
namespace {

/// In Ballot::any: some rank has enough events to send.
constexpr std::uint32_t vote_to_send = 1U << 30;
constexpr std::uint64_t most_exchanges_in_an_interval = 10;
/// How often a run that advances looks whether its script is still there.
constexpr std::chrono::milliseconds look_period(100);

sim::Model changeable(sim::Model model, Step slice_steps) {
  model.is_branch = true;
  model.held_steps = slice_steps;
  return model;
}

/// Other weights may make the engine prefer other blocks, but neurons cannot move within an epoch, and a
/// restarted rank knows only the first model.
Job with_first_placement(Job job, Rank processes) {
  sim::EngineOptions& engine = job.settings.engine;
  engine.delivery.block_neurons = engine.placement(job.model, processes).block_size();
  return job;
}

/// For an order that sets weights. Returns whether the engine must be built anew.
bool make_room(ByteView body, sim::Model& model) {
  const sim::LargestSetWeight largest(body);
  return sim::make_room_for(largest.type, largest.magnitude, model);
}

/// Or the log's end.
sim::LogPlace after_entries(std::uint64_t count, const sim::FoundLog& log) {
  sim::KnownLog known(log.files, log.end);
  while (known.place().entries < count && known.next()) continue;
  return known.place();
}

static_assert(steered_total_count <= sim::VitalsMeter::first_total);

Totals sum_of(Totals totals, const Totals& more) {
  totals.resize(std::max(totals.size(), more.size()));
  std::ranges::transform(more, totals, totals.begin(), std::plus());
  return totals;
}

/// NEST judges a slice's samples by the window that its multimeter has when the next slice begins. So while
/// this lives, the model's multimeters sample at all times.
class OpenWindows {
 public:
  explicit OpenWindows(sim::Model& model) {
    for (sim::Recorder& each : model.recorders) {
      if (std::holds_alternative<sim::Multimeter>(each.model))
        windows_.emplace_back(&each, std::exchange(each.start, 0), std::exchange(each.stop, max_step));
    }
  }
  OpenWindows(const OpenWindows&) = delete;
  ~OpenWindows() {
    for (const auto& [meter, start, stop] : windows_)
      std::tie(meter->start, meter->stop) = std::pair(start, stop);
  }

 private:
  std::vector<std::tuple<sim::Recorder*, Step, Step>> windows_;
};

}  // namespace

SteeredEngine::SteeredEngine(const Job& job, Communicator& communicator, RankWorkers& workers,
                             Monitor& monitor)
    : first_(job.model),
      job_(with_first_placement(job, communicator.size())),
      communicator_(communicator),
      monitor_(monitor),
      balanced_(job_, communicator, workers, monitor),
      outbound_(communicator, workers.size()),
      log_copies_(communicator, job.folder, job.check_folder, monitor.disk_watch()),
      answer_copies_(communicator, job_, log_copies_.disk(), monitor.disk_watch()) {
  model() = changeable(first_, job.manifest.slice_steps);
#ifdef M_MXFAST
  // An edit frees thousands of small blocks. In the fast bins, the next large one would have to revisit them
  // all.
  mallopt(M_MXFAST, 0);  // NOLINT(concurrency-mt-unsafe)
#endif
}

void SteeredEngine::adjust(RunOptions& options) const {
  options.interval_steps = interval_steps();
  if (job_.is_served) options.last_step = max_step;
}

Step SteeredEngine::interval_steps() const {
  const Step slice = job_.manifest.slice_steps;
  // A device's delay may make the slice shorter than an exchange can be. A common multiple wastes none.
  const std::uint64_t common = std::lcm<std::uint64_t>(slice, first_.interval_steps);
  return common <= most_exchanges_in_an_interval * first_.interval_steps
             ? static_cast<Step>(common)
             : std::max(slice, first_.interval_steps / slice * slice);
}

Digest SteeredEngine::connect() {
  job_.check_folder();
  saved_history_.reset();
  mend_scripts_model(communicator_, job_, monitor_.disk_watch());
  const std::optional<ScriptPlace> returns = returning_script();
  const bool is_in_use = director_ && director_->log().is_open();
  sim::LogPlace asked;
  if (returns)
    asked = after_entries(job_.scripts_return->asked_entries, sim::FoundLog(model_folder(job_.folder)));
  const auto firsts =
      all_reduce(communicator_, Channel::main,
                 {returns ? 1U : 0U, communicator_.rank() == 0 ? job_.launch : 0}, Reduction::max);
  launch_ = firsts[1];
  const std::uint64_t sealer = firsts[0] != 0 ? 0 : launch_;  // The files are yet to be cut.
  answer_copies_.use_seals_for(sealer);
  sim::FoundLog log = log_copies_.settle(job_, sealer, firsts[0] != 0, is_in_use);
  unshared_log_ = log;
  fetch_answers(returns.has_value(),
                asked.entries > 0 && after_entries(asked.entries, log).chain != asked.chain);
  expect_return(log);
  if (communicator_.rank() == 0 && (!is_in_use || returns))
    director_.emplace(job_, log_copies_.disk(), log, log_copies_.seal(), answer_copies_.first_seal());
  if (director_) director_->connect(returns);
  model().origin = nullptr;
  agree_on_build();
  balanced_.connect();  // Its digest follows the gains.
  return as_begun(job_.manifest, mix(mix(first_.digest + sim::numerics_version) + job_.manifest.slice_steps));
}

bool SteeredEngine::holds_anywhere(bool own) {
  return all_reduce(communicator_, Channel::main, {own ? 1U : 0U}, Reduction::max)[0] != 0;
}

std::optional<ScriptPlace> SteeredEngine::returning_script() const {
  if (communicator_.rank() != 0 || !job_.scripts_return || job_.scripts_return->is_over[0]) return {};
  return job_.scripts_return->place;
}

void SteeredEngine::fetch_answers(bool script_returns, bool has_followed_old_log) {
  const bool has_fetched = answer_copies_.fetch(answers(), log_copies_.saved());
  const bool has_none = script_returns && job_.scripts_return->asked_entries == 0;
  if (holds_anywhere(has_none && !has_fetched && FoundAnswers(job_.folder).last.step < log_copies_.saved())) {
    throw InputError(fmt::format(
        "{} is lost, damaged or old, and no other machine has a copy, so the script lacks the answers up to "
        "step {}; put it back, or choose another --out",
        (job_.folder / answers_name).string(), log_copies_.saved()));
  }
  if (holds_anywhere(has_none || has_followed_old_log || (script_returns && has_fetched)))
    throw Fault(
        "the first machine has got the run's files from the others; the script now reads them, and goes on");
}

void SteeredEngine::expect_return(sim::FoundLog& log) {
  std::vector<std::uint64_t> steps(3);
  if (const std::optional<ScriptPlace> returns = returning_script()) {
    const ScriptPlace script = *returns;
    log.end = after_entries(job_.scripts_return->asked_entries, log);
    const Step passed = std::min(log.end.goal.passed, script.step);
    // Before the script's own step, whose late events it may still lack.
    const Step before = has_saved_before_return_ ? 0 : std::min(passed, std::max<Step>(script.step, 1) - 1);
    steps = {passed + 1U, log.end.last_step, before / interval_steps() * interval_steps()};
  }
  steps = all_reduce(communicator_, Channel::main, steps, Reduction::max);
  taken_back_.reset();
  if (steps[0] == 0) return;
  taken_back_ = {static_cast<Step>(steps[0]), static_cast<Step>(steps[1])};
  before_taken_back_ = static_cast<Step>(steps[2]);
  if (log_copies_.reached() <= taken_back_->last) return;
  throw InputError(
      fmt::format("the run is saved up to step {}, but {} on the first machine is old, and has the script's "
                  "answers only up to step {}; put the newer folder back, or choose another --out",
                  log_copies_.reached(), job_.folder.string(), taken_back_->last));
}

bool SteeredEngine::leads_to(Step step, const std::function<Totals()>& totals, bool is_saved) {
  Totals stored = totals();
  stored.resize(steered_total_count);
  stored = all_reduce(communicator_, Channel::main, stored, Reduction::sum);
  const bool counts =
      director_ && launch::leads_to(*director_, job_.manifest.slice_steps, step, stored, is_saved);
  return holds_anywhere(counts);
}

void SteeredEngine::share_log() {
  const std::optional<sim::FoundLog> found = std::exchange(unshared_log_, {});
  if (!found) return;
  job_.check_folder();
  if (director_ && taken_back_) {  // The earlier start's, which its last checkpoint still needs.
    const ChangeFile whole(log_copies_.disk(), log_copies_.seal(), *found, found->files);
    log_copies_.update(&whole, false);
    return;
  }
  if (director_) director_->open_log();
  log_copies_.update(director_ ? &director_->log() : nullptr, false);
}

void SteeredEngine::on_recovered() {
  share_log();
  if (taken_back_) welcome_back();
  answer_copies_.update(answers(), false);
}

void SteeredEngine::welcome_back() {
  job_.check_folder();
  log_copies_.shorten(director_ ? &director_->log() : nullptr);
  if (director_) {
    director_->welcome_back();
    job_.scripts_return->is_over[0] = true;
  }
  log_copies_.seal().use_for(launch_);
  answer_copies_.use_seals_for(launch_);
  taken_back_.reset();
}

sim::Model SteeredEngine::unedited_model() const {
  return changeable(has_widest_sums_ ? sim::with_widest_sums(first_) : first_, job_.manifest.slice_steps);
}

void SteeredEngine::agree_on_build() {
  const auto most = all_reduce(communicator_, Channel::main, {builds_, ~builds_}, Reduction::max);
  const bool had_widest_sums = std::exchange(has_widest_sums_, balanced_.agree_on_sums());
  const bool stays = most[0] == ~most[1] && model().neurons() == first_.neurons();
  if ((stays || builds_ == 0) && had_widest_sums == has_widest_sums_) return;
  balanced_.forget_engine();
  model() = unedited_model();
  builds_ = 0;
}

void SteeredEngine::reset() {
  go_to(0);
  balanced_.reset();
}

void SteeredEngine::load(Step step, ItemReader& items) {
  go_to_saved(step, items);
  balanced_.load(step, items);
}

void SteeredEngine::go_to_saved(Step step, const ItemReader& totals) {
  go_to(step);
  require_same_changes(communicator_, step, totals,
                       director_ ? std::optional(director_->changes_so_far()) : std::nullopt, job_.folder);
  lengthen(job_.manifest, step, first_.step_ms);  // for the report, if nothing is left to simulate
  loaded_totals_ = totals.totals();
  loaded_totals_.resize(std::max<std::size_t>(loaded_totals_.size(), steered_total_count));
}

bool SteeredEngine::can_replay() const {
  const sim::Model& now = job_.model;
  return !has_changed_learning_ && balanced_.engine().learning() != nullptr && sim::can_replay(now) &&
         now.neurons() == first_.neurons() && now.dormant_until == max_step;
}

Replayer& SteeredEngine::learning() const {
  Replayer* const own = balanced_.engine().learning();
  if (own == nullptr) throw FormatError("it has spikes to replay, but nothing learns from them");
  return *own;
}

void SteeredEngine::go_to(Step step) {
  share_log();
  step_ = passed_ = step;
  goal_ = {};
  final_step_ = max_step;
  held_.clear();
  held_samples_.clear();
  samples_.clear();
  outbound_.clear();
  has_late_events_ = has_changed_learning_ = false;
  earlier_totals_.assign(sim::total_count, 0);
  loaded_totals_.assign(steered_total_count, 0);
  if (director_)
    require_changes_until(step, job_.folder, job_.manifest, director_->log().end(), job_.is_served);

  sim::Model edited;
  std::uint64_t builds = go_to_summary(step, edited);
  while (goal_.passed < step) {
    const Order order = next_order();
    if (order.verb == Verb::advance) aim_at(order);
    if (edited.dormant_until <= goal_.passed && edited.dormant_until != max_step) {
      sim::wake_projections(edited);
      ++builds;
    }
    if (order.verb == Verb::set_weights && make_room(order.body, edited)) ++builds;
    if (order.verb != Verb::edit) continue;
    sim::Edit edit(edited, order.body);
    if (director_) edits_.add(edit, order.body, edited);
    apply(edit, edited);
    if (edit.needs_build()) ++builds;
  }
  const auto take_it = [&] {
    model() = edited;  // A copy keeps the addresses that the engine has.
    builds_ = builds;
  };
  if (holds_anywhere(builds != builds_)) {
    balanced_.rebuild(take_it);
  } else if (has_begun_ || step > 0) {
    balanced_.reset();  // which drops what a failed exchange has left
    engine().change(take_it, {.synapse_types = true, .tau_minus = true, .stimuli = true, .recorders = true});
  }
  has_begun_ = true;
}

std::uint64_t SteeredEngine::go_to_summary(Step step, sim::Model& edited) {
  for (;;) {
    std::optional<LogShortcut> shortcut;
    if (director_) shortcut = director_->summaries().find(director_->log(), step);
    const Bytes summary =
        broadcast(communicator_, shortcut ? director_.value().summaries().read(*shortcut) : Bytes());
    edited = unedited_model();
    edits_ = {};
    ByteReader in(summary);
    // Wider sums are no edit, so a summary is only of use with the sums that it had.
    const bool fits = !in.empty() && (in.varint() != 0) == has_widest_sums_;
    const std::uint64_t builds = fits ? in.varint() : 0;
    const bool is_restored =
        fits && edits_.restore(in.rest(), edited, [&](sim::Edit& edit) { apply(edit, edited); });
    if (!director_) edits_ = {};
    if (!holds_anywhere(!is_restored && (shortcut || !summary.empty()))) {
      if (director_) director_->rewind(shortcut);
      return builds;
    }

    if (shortcut) director_.value().summaries().remove(*shortcut);
  }
}

void SteeredEngine::summarise_log() {
  const std::optional<LogShortcut> shortcut = director_.value().shortcut_for(passed_);
  if (!shortcut || taken_back_) return;
  director_.value().summaries().add_if_due(director_.value().log(), *shortcut, [&] {
    Bytes summary;
    ByteWriter out(summary);
    out.varint(has_widest_sums_ ? 1 : 0);
    out.varint(builds_);
    out.raw(edits_.encode(model()));
    return summary;
  });
}

Order SteeredEngine::next_order() {
  Order order = share(communicator_, director_ ? director_->next(monitor_.user_wants_stop()) : Order());
  if (order.verb == Verb::idle) share_stop();
  return order;
}

/// While the script rests, no ballot takes a signal from another machine to the first.
void SteeredEngine::share_stop() {
  if (holds_anywhere(monitor_.user_wants_stop())) monitor_.keep_stopping();
}

void SteeredEngine::aim_at(const Order& order) {
  const sim::Advance goal = sim::Advance::from(order.body);
  if (goal.is_release() && job_.is_served) {
    final_step_ = goal_.last;
    monitor_.on_release();
  }
  goal_ = goal;
  events_after_ = order.events_after;
}

void SteeredEngine::carry_out(const Order& order) {
  const auto answer = [&](const std::function<Bytes()>& gather) {
    Bytes body;
    if (is_valid([&] { body = gather(); }) && director_) director_->answer(Reply::done, body);
  };
  switch (order.verb) {
    case Verb::idle:
      return;
    case Verb::advance:
      aim_at(order);
      if (goal_.is_release()) sim::wake_by(step_, model());
      return;
    case Verb::edit:
      return edit(order.body);
    case Verb::set_weights:
      return set_weights(order.body);
    case Verb::read_state:
      return answer(
          [&] { return outbound_.gather_state(model(), placement().value(), engine(), order.body); });
    case Verb::read_traces:
      return answer(
          [&] { return outbound_.gather_traces(model(), placement().value(), engine(), order.body); });
    case Verb::read_own_traces:
      return answer([&] { return outbound_.gather_own_traces(model(), engine(), order.body); });
    case Verb::read_weights:
      return answer([&] { return outbound_.gather_weights(model(), engine(), order.body); });
  }
  throw InputError("the run was changed in a way that needs a later spikemux");
}

bool SteeredEngine::is_valid(const std::function<void()>& check) try {
  check();
  return true;
} catch (const sim::BrokenWeight&) {  // It is the run that has failed, and not the order.
  throw;
} catch (const InputError& error) {  // All ranks get the same.
  if (director_ && !director_->refuse(error.what())) throw;
  return false;
}

void SteeredEngine::edit(ByteView text) {
  std::optional<sim::Edit> read;
  if (!is_valid([&] { read.emplace(model(), text); })) return;
  if (director_) director_->accept();
  sim::Edit& edit = read.value();
  if (!edit.leaves_learning()) has_changed_learning_ = true;
  if (director_) edits_.add(edit, text, model());
  for (const auto& [type, renewed] : edit.changed_types()) engine().settle(type, passed_, &renewed);
  if (edit.needs_build()) return rebuild_for(edit);
  engine().change([&] { edit.apply(model()); }, edit.renewal());
}

void SteeredEngine::set_weights(ByteView body) {
  std::optional<sim::WeightEdit> read;
  if (!is_valid([&] { read.emplace(model(), body); })) return;
  if (director_) director_->accept();
  sim::WeightEdit& edit = read.value();
  has_changed_learning_ = true;
  engine().settle(edit.choice().type, passed_);
  if (make_room(body, model())) rebuild(as_origin(), [] {});
  engine().visit_learned(edit.choice(), [&](Worker, const sim::LearningSynapse& each, double& weight) {
    edit.apply({each.source, each.target, each.port}, weight);
  });
}

sim::OriginModel SteeredEngine::as_origin() {
  return {step_, model(), {}, {}, std::vector<std::vector<sim::Gain>>(model().projections.size())};
}

/// As a branch does it, so that the input on its way keeps the old weights.
void SteeredEngine::rebuild(sim::OriginModel origin, const std::function<void()>& change) {
  has_changed_learning_ = true;
  ItemsInMemory items;
  balanced_.save(items);
  earlier_totals_ = totals();
  items.set_totals(sum_of(loaded_totals_, earlier_totals_));
  balanced_.rebuild([&] {
    change();
    ++builds_;
  });
  model().origin = std::make_shared<sim::OriginModel>(std::move(origin));
  balanced_.load(step_, items);
  model().origin = nullptr;
}

void SteeredEngine::rebuild_for(sim::Edit& edit) {
  sim::OriginModel origin = as_origin();
  origin.restarts = edit.restarts();
  for (const std::size_t projection : edit.reweighted()) {
    if (projection < origin.scalings.size()) origin.scalings[projection] = {sim::Gain()};
  }
  rebuild(std::move(origin), [&] { apply(edit, model()); });
  engine().change([] {}, {.neurons = edit.renewal().neurons});  // A branch restarts only whole populations.
}

void SteeredEngine::apply(sim::Edit& edit, sim::Model& to) const {
  edit.apply(to);
  if (has_widest_sums_ && edit.needs_build()) to = sim::with_widest_sums(to);  // for any new projections
}

void SteeredEngine::wake_if_due() {
  if (passed_ >= model().dormant_until) rebuild(as_origin(), [&] { sim::wake_projections(model()); });
}

Ballot SteeredEngine::advance(Interval interval, Ballot ballot, std::vector<Spike>& record) {
  fired_.clear();
  if (const TimePoint now = std::chrono::steady_clock::now(); director_ && now > next_look_) {
    next_look_ = now + look_period;
    if (goal_.passed > interval.last && events_after_ < goal_.last && director_->is_deserted())
      monitor_.keep_stopping();
  }
  for (Ballot tally;;) {
    while (step_ == goal_.last) carry_out(next_order());
    const Step last = std::min(interval.last, final_step_), passed = std::min(goal_.passed, last);
    while (passed_ < std::min(step_, passed)) tally = pass_piece(piece(passed_, step_), ballot);
    for (wake_if_due(); step_ < passed; wake_if_due())
      tally = advance_piece(piece(step_, std::min(passed, model().dormant_until)), ballot, record);
    if (passed_ == last) return tally;
    while (step_ < goal_.last) hold_piece(piece(step_, goal_.last), record);
    send_events();
  }
}

Ballot SteeredEngine::advance_piece(Interval steps, Ballot ballot, std::vector<Spike>& record) {
  const std::size_t spikes = record.size(), samples = samples_.size();
  if (outbound_.has_enough()) ballot.any |= vote_to_send;
  const Ballot tally = balanced_.advance(steps, ballot, record);
  balanced_.take_samples(samples_);
  step_ = passed_ = steps.last;
  fired_.insert(fired_.end(), engine().fired().begin(), engine().fired().end());
  if (steps.last > events_after_) {
    outbound_.add(std::span(record).subspan(spikes), std::span(samples_).subspan(samples));
    outbound_.add_fired(engine().fired(), engine().own_placement(), first_);
  }
  if ((tally.any & vote_to_send) != 0) send_events();
  return tally;
}

void SteeredEngine::hold_piece(Interval steps, std::vector<Spike>& record) {
  const std::size_t spikes = record.size(), held = held_.size();
  const OpenWindows windows(model());
  std::vector<Sample> samples;
  engine().hold(steps, held_);
  balanced_.take_samples(samples);
  if (const sim::Vitals* vitals = engine().take_vitals()) monitor_.on_vitals(*vitals, model());
  step_ = steps.last;
  std::ranges::copy(std::span(held_).subspan(held), std::back_inserter(fired_));
  std::ranges::copy_if(std::span(held_).subspan(held), std::back_inserter(record),
                       [&](Spike spike) { return is_recorded(model(), spike.source); });
  held_samples_.insert(held_samples_.end(), samples.begin(), samples.end());
  if (steps.last > events_after_) {
    outbound_.add(std::span(record).subspan(spikes), samples);
    outbound_.add_fired(std::span(held_).subspan(held), engine().own_placement(), first_);
  }
}

Ballot SteeredEngine::pass_piece(Interval steps, Ballot ballot) {
  const auto end = std::stable_partition(held_.begin(), held_.end(),
                                         [&](Spike spike) { return spike.step <= steps.last; });
  const Ballot tally = engine().pass(steps, std::span(held_.begin(), end), ballot);
  held_.erase(held_.begin(), end);
  pass_held_samples(steps.last);
  // What a weight_recorder sees of held spikes goes with the next advance. A recovery may send that twice.
  const std::size_t samples = samples_.size();
  balanced_.take_samples(samples_);
  if (step_ >= events_after_ && sim::has_weight_recorder(model().recorders)) {
    outbound_.add({}, std::span(samples_).subspan(samples));
    has_late_events_ = true;
  }
  passed_ = steps.last;
  return tally;
}

void SteeredEngine::pass_held_samples(Step last) {
  const auto later = std::stable_partition(held_samples_.begin(), held_samples_.end(),
                                           [&](const Sample& each) { return each.step <= last; });
  if (later == held_samples_.begin()) return;
  std::map<std::uint32_t, const sim::Recorder*> recorders;
  for (const Sample& each : std::span(held_samples_.begin(), later)) recorders[each.recorder];
  for (const sim::Recorder& each : model().recorders) {
    if (const auto found = recorders.find(each.id); found != recorders.end()) found->second = &each;
  }
  std::copy_if(held_samples_.begin(), later, std::back_inserter(samples_), [&](const Sample& each) {
    const sim::Recorder* recorder = recorders[each.recorder];
    return recorder != nullptr && recorder->samples_in(each.step);
  });
  held_samples_.erase(held_samples_.begin(), later);
}

void SteeredEngine::send_events() {
  if (!std::exchange(has_late_events_, false) && step_ <= events_after_) return;
  events_after_ = step_;
  const Bytes events = outbound_.gather_events(model(), step_);
  if (director_) director_->answer(Reply::events, events);
}

void SteeredEngine::take_samples(std::vector<Sample>& samples) {
  samples.insert(samples.end(), samples_.begin(), samples_.end());
  samples_.clear();
}

void SteeredEngine::save(ItemWriter& items) {
  before_saving();
  balanced_.save(items);
  has_changed_learning_ = false;
}

void SteeredEngine::save_brief(ItemWriter& items) {
  before_saving();
  learning().save_brief(items);
}

/// A recovery from this checkpoint cannot give the script the events before it.
void SteeredEngine::before_saving() {
  send_events();
  secure_log(false);
  if (!director_) return;
  saved_history_ = {passed_, director_->changes_so_far()};
  summarise_log();
}

Digest SteeredEngine::history(Step step) const {
  if (saved_history_ && saved_history_->first == step) return saved_history_->second;
  const sim::LogPlace& end = director_.value().log().end();
  require_changes_until(step, job_.folder, job_.manifest, end, job_.is_served);
  return director_->changes_until(step).value_or(0);
}

void SteeredEngine::close() {
  secure_log(true);
  if (taken_back_ && passed_ == before_taken_back_) has_saved_before_return_ = true;
  balanced_.close();
}

void SteeredEngine::secure_log(bool checks_all) {
  job_.check_folder();
  if (taken_back_) return;  // A later step is still saved, with all that it needs.
  const auto store = [&](Step last_step) {
    lengthen(job_.manifest, last_step, first_.step_ms);
    if (log_copies_.keeps_one()) store_duration(job_.folder, job_.manifest, log_copies_.disk());
  };
  if (director_) {
    director_->secure(checks_all);
    store(
        director_->log().end().last_step);  // first, so that those who share its folder find nothing to write
  }
  const sim::LogPlace end = log_copies_.update(director_ ? &director_->log() : nullptr, checks_all);
  if (!director_) store(end.last_step);
  answer_copies_.update(answers(), checks_all);
}

Totals SteeredEngine::totals() const {
  Totals totals = sum_of(balanced_.totals(), earlier_totals_);
  // These are not sums over time, so each rank takes back what it has loaded.
  totals[total_step] = (director_ ? passed_ : 0) - loaded_totals_.at(total_step);
  totals[total_changes] = (director_ ? director_->changes_so_far() : 0) - loaded_totals_.at(total_changes);
  totals[total_released] = (director_ && goal_.is_release() ? 1 : 0) - loaded_totals_.at(total_released);
  return totals;
}

}  // namespace spikemux::launch
