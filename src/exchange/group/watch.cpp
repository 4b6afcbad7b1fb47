#include "exchange/group/watch.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "exchange/group/pump.hpp"

namespace spikemux::group {
namespace {

using namespace std::chrono_literals;

constexpr Duration stalled_after = 200ms;
/// In an alarm a sign makes a hop in each tick, and has ten at most to make.
constexpr Duration spreads_within = 8 * Pump::tick;
/// Knocks have had one turn by then.
constexpr Duration missing_after = 2 * spreads_within;
/// A peer's own answer needs no hops, and no turn of knocks.
constexpr Duration probed_in_vain_after = 2 * Watch::probe_period;
/// After a cut or a pause, links come back and ranks catch up within this long.
constexpr Duration settles_within = 1s;
/// If nobody is silent or slow by then, processes wait for each other, and name those they wait for.
constexpr Duration deadlocked_after = 3s;
/// A link that copies fill loses packets, so a shorter silence does not stop the simulation.
constexpr Duration holds_after = 2s;
/// A vacant rank counts as gone after longer than a launcher takes to start a rank again.
constexpr Duration departed_after = 2s;

/// A process probes at most so many of the peers that a direct exchange waits for. The rest have neighbours
/// to watch them.
constexpr std::size_t max_probed_strangers = 16;
/// The ranks that hear of each other knock at each other rank once in so many ticks.
constexpr unsigned knock_turns = spreads_within / Pump::tick;
constexpr unsigned finds_in_a_tick = 2;
constexpr std::size_t max_finds = 8;
constexpr unsigned datagram_tests = 40;
/// A probe that has had no answer is repeated ever more rarely, down to this.
constexpr Duration slowest_probe_period = 1s;
/// Ranks that are cut off together have found each other by then.
constexpr Duration search_lasts = 2s;
/// If so many knocks are answered by ranks that answer no probe, the links are slow, and not cut.
constexpr unsigned most_unheard_answers = 3;
/// A rank that has answered a knock may be slow to link.
constexpr Duration find_given_up_after = 5s;

/// A long round trip shows a queue, which each further probe would lengthen. So the peer is left
/// alone for a multiple of the excess. At first that only keeps the queue short. Once the missing ranks have
/// had their time to be named, it leaves most of a full link to the run.
constexpr int first_yielding = 3;
constexpr int later_yielding = 16;
constexpr Duration yields_more_after = 2s;
constexpr Duration usual_queue = 15ms;
constexpr Duration longest_pause = 2s;

Duration median_of(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times.empty() ? 0s : times[(times.size() - 1) / 2];
}

bool lacks(const TaskState& task, Rank rank) { return std::ranges::count(task.missing, rank) > 0; }

bool lacks_in_background(const TaskStates& tasks, Rank rank) {
  const TaskState& main = tasks[index_of(Channel::main)];
  return std::ranges::any_of(tasks,
                             [&](const TaskState& task) { return &task != &main && lacks(task, rank); });
}

}  // namespace

std::uint8_t blocked_channels(const TaskStates& tasks) {
  std::uint8_t bits = 0;
  for (std::size_t i = 0; i < channel_count; ++i) bits |= !tasks[i].missing.empty() << i;
  return bits;
}

Watch::Watch(Roster& roster, Scheduler& scheduler, const Machines& machines,
             const CommunicatorOptions& options)
    : roster_(roster),
      scheduler_(scheduler),
      machines_(machines),
      timeout_(options.gives_up ? options.timeout : Duration::max()),
      progress_timeout_(options.gives_up ? options.progress_timeout : Duration::max()),
      signs_(machines.processes(), scheduler.now()),
      summary_(Layout(machines), roster.rank()),
      tested_ranks_(Layout(machines).neighbours(machines.ranks_on(machines.of(roster.rank())).front())) {
  std::erase_if(tested_ranks_, [&](Rank rank) { return roster.shares_machine(rank); });
}

std::optional<Watch::Expiry> Watch::on_tick(Duration elapsed, const TaskStates& tasks,
                                            const std::vector<Rank>& unresponsive) {
  clock_ += std::min(elapsed, stalled_after);
  // Signs are old after this process's own pause, through nobody else's fault. The probes before it count
  // even if they had yet to raise the alarm.
  const auto is_unanswered = [&](Rank rank) { return unanswered_for(rank) > 0s; };
  if (elapsed > spreads_within &&
      (alarmed_since_ || (stall_ && std::ranges::any_of(needed_, is_unanswered)))) {
    alarmed_since_ = clock_;
    is_alarm_interrupted_ = true;
  }
  is_alarm_interrupted_ &= alarmed_since_ && !has_alarm_lasted();
  last_tick_ = scheduler_.now();
  blocked_channels_ = blocked_channels(tasks);
  const Duration waited_before = waited();
  find_stall(tasks);
  if (waited() < waited_before) alarmed_in_stall_ = {};
  if (stall_ && alarmed_since_) alarmed_in_stall_ += std::min(elapsed, stalled_after);
  if (alarmed_since_) alarmed_since_step_ += std::min(elapsed, stalled_after);
  judge_progress(tasks);
  std::erase_if(holding_, [&](Rank rank) {
    return !lacks_in_background(tasks, rank) || unanswered_for(rank) < holds_after;
  });
  choose_needed(tasks, unresponsive);
  test_datagrams();
  close_quiet_links();
  send_receipts();
  if (needed_.empty()) return std::nullopt;

  for (const Rank rank : needed_) {
    Peer& peer = peers_[rank];
    if (elapsed < stalled_after) peer.unanswered_awake += elapsed;
    if (!peer.unanswered_since) peer.unanswered_awake = {};
  }
  measure_slack();
  renew_signs();
  judge_links();
  read_signs();
  let_finds_go();
  if (elapsed < stalled_after) knock();  // on an overloaded machine that would only add to the load
  probe();
  return check_limits();
}

// A background channel's wait holds the run up only while the main channel stands still too.
void Watch::find_stall(const TaskStates& tasks) {
  const bool persists = stall_persists();
  stall_.reset();
  for (std::size_t i = 0; i < channel_count; ++i) {
    if (!persists && std::exchange(waits_seen_[i], tasks[i].waits) != tasks[i].waits) {
      unchanged_since_[i] = clock_;
    }
    const Duration since = std::max(unchanged_since_[i], unchanged_since_[index_of(Channel::main)]);
    if (!stall_ && tasks[i].blocked && clock_ - since >= stalled_after) {
      stall_ = Stall{static_cast<Channel>(i), waits_seen_[i], since, done_step_};
      awaited_ = tasks[i].missing;
      std::ranges::sort(awaited_);
      awaited_.erase(std::unique(awaited_.begin(), awaited_.end()), awaited_.end());
    }
  }
}

bool Watch::is_suspicious() const { return alarmed_since_ || waited() >= missing_after; }

bool Watch::stall_persists() const {
  return stall_ && (links_ != RankState::quiet || !silent_.empty()) && done_step_ == stall_->done_step;
}

// A link may come back for long enough to end a wait, but not for a probe's round trip. That says nothing of
// a link that only a background channel waits on, for which the main channel is held instead.
void Watch::judge_progress(const TaskStates& tasks) {
  const TaskState& main = tasks[index_of(Channel::main)];
  const TaskState before = std::exchange(main_at_tick_, main);
  const bool has_stepped = std::exchange(done_at_tick_, done_step_) < done_step_;
  // The end of an epoch ends a wait too.
  const bool is_same_epoch = std::exchange(joined_at_tick_, roster_.joined()) == roster_.epoch();
  if (!has_stepped && (!is_same_epoch || before.waits == main.waits)) return;
  for (const Rank rank : needed_) {
    if (lacks(before, rank) || !lacks_in_background(tasks, rank)) peers_[rank].excused = clock_;
    if (std::min(unanswered_for(rank), clock_ - peers_[rank].excused) >= with_slack(holds_after))
      holding_.insert(rank);
  }
}

void Watch::choose_needed(const TaskStates& tasks, const std::vector<Rank>& unresponsive) {
  std::set<Rank> ranks;
  const auto add = [&](const std::vector<Rank>& more) {
    ranks.insert(more.begin(), more.begin() + std::min(more.size(), max_probed_strangers));
  };
  if (is_suspicious()) ranks.insert(roster_.neighbours().begin(), roster_.neighbours().end());
  add(unresponsive);
  for (std::size_t i = 0; i < channel_count; ++i) {
    if (clock_ - unchanged_since_[i] >= stalled_after) add(tasks[i].missing);
  }
  ranks.erase(roster_.rank());
  for (const Rank rank : needed_) {
    if (!ranks.contains(rank)) peers_[rank].unanswered_since.reset();
  }
  needed_ = std::move(ranks);
  if (!stall_) links_ = RankState::quiet;
}

// On an overloaded machine or network every peer is late, and an alarm would make that worse. Signs from
// other machines come through a lower rank of this one, which alone may see that.
void Watch::measure_slack() {
  std::vector<Duration> of_all, of_remote;
  slack_ = {};
  for (const Rank rank : needed_) {
    const Peer& peer = peers_[rank];
    if (clock_ - peer.answered >= settles_within + peer.pause) continue;
    of_all.push_back(std::max<Duration>(2 * (peer.round_trip - Pump::tick), peer.pause));
    if (!roster_.shares_machine(rank)) {
      of_remote.push_back(peer.pause);
    } else if (rank < roster_.rank()) {
      slack_ = std::max(slack_, peer.slack);
    }
  }
  slack_ = std::max({slack_, median_of(std::move(of_all)), median_of(std::move(of_remote))});
}

Duration Watch::with_slack(Duration usual) const { return usual + 4 * slack_; }

bool Watch::has_alarm_lasted() const {
  return alarmed_since_ && clock_ - *alarmed_since_ >= with_slack(missing_after);
}

Duration Watch::unanswered_for(Rank rank) const {
  const auto peer = peers_.find(rank);
  return peer == peers_.end() ? Duration() : clock_ - peer->second.unanswered_since.value_or(clock_);
}

std::optional<Rank> Watch::unreachable() const {
  const auto peer = std::ranges::find_if(needed_, [&](Rank rank) {
    return !roster_.shares_machine(rank) && unanswered_for(rank) >= with_slack(missing_after);
  });
  return silent_.empty() || peer == needed_.end() ? std::nullopt : std::optional(*peer);
}

std::vector<Rank> Watch::own_view() const {
  const std::vector<Rank> ends = signs_.in_state(RankState::cut, with_slack(missing_after));
  if (ends.empty() || silent_.empty()) return {};
  std::set<Rank> view{roster_.rank()};
  std::ranges::set_difference(silent_, ends, std::inserter(view, view.end()));
  std::ranges::copy_if(needed_, std::inserter(view, view.end()),
                       [&](Rank rank) { return unanswered_for(rank) >= with_slack(spreads_within); });
  return {view.begin(), view.end()};
}

void Watch::judge_links() {
  links_ = RankState::quiet;
  if (!stall_) return;
  for (const Rank rank : needed_) {
    const Duration unanswered = unanswered_for(rank);
    if (unanswered < probe_period + slack_) continue;
    const bool has_lived_on = unanswered - signs_.age(rank) >= with_slack(spreads_within);
    const bool is_cut = has_lived_on && clock_ - peers_[rank].missed >= settles_within;
    links_ = std::max(links_, is_cut ? RankState::cut : RankState::alarmed);
  }
  renew_signs();
}

void Watch::renew_signs() {
  RankState state = links_;
  for (std::size_t i = 0; i < channel_count && state == RankState::quiet; ++i) {
    // Stuck on an earlier channel, it may never have come to start its task on this one.
    if (clock_ < awaited_until_[i] && blocked_channels_ % (2U << i) == 0) state = RankState::slow;
  }
  signs_.renew(roster_.rank(), state, scheduler_.now());
  if (state == RankState::slow && clock_ - std::exchange(last_slow_, clock_) > settles_within)
    slow_since_ = clock_;
}

Duration Watch::has_held_up() const {
  if (clock_ - last_slow_ > settles_within) return {};
  return clock_ - std::max(slow_since_, unchanged_since_[index_of(Channel::main)]);
}

void Watch::read_signs() {
  const Duration limit = with_slack(missing_after);
  const std::vector<Rank> named = std::exchange(silent_, signs_.in_state(RankState::cut, limit));
  const std::set<Rank> reported = std::exchange(certain_, {});
  if (silent_.empty() && signs_.in_state(RankState::alarmed, limit).empty()) {
    alarmed_since_.reset();
  } else if (!alarmed_since_) {
    alarmed_since_ = clock_;
  }
  if (alarmed_since_ &&
      (has_alarm_lasted() || is_alarm_interrupted_ || !named.empty() || !reported.empty())) {
    std::vector<Rank> missing = signs_.older_than(limit);
    // This process's own pause begins the alarm anew. Those named before stay so, and a peer is named that
    // has not answered in all the time that this process or another was awake. Others' signs may yet come.
    const auto is_certain = [&](Rank rank) {
      return std::ranges::binary_search(named, rank) || reported.contains(rank) ||
             (is_alarm_interrupted_ && needed_.contains(rank) &&
              peers_[rank].unanswered_awake >= with_slack(probed_in_vain_after));
    };
    if (!has_alarm_lasted()) {
      std::erase_if(missing, std::not_fn(is_certain));
      certain_.insert(missing.begin(), missing.end());
      has_news_ |= !std::ranges::includes(named, missing);
    }
    for (const Rank rank : needed_) {
      if (std::ranges::binary_search(missing, rank)) peers_[rank].missed = clock_;
    }
    silent_.insert(silent_.end(), missing.begin(), missing.end());
    std::ranges::sort(silent_);
  }
  if (!silent_.empty()) somebody_silent_at_ = clock_;
  const bool is_somebody_slow = !signs_.in_state(RankState::slow, waited()).empty();
  has_news_ |= is_somebody_slow > std::exchange(is_somebody_slow_, is_somebody_slow);
}

void Watch::let_finds_go() {
  std::erase_if(found_, [&](Rank rank) {
    if (alarmed_since_ && unanswered_for(rank) < with_slack(find_given_up_after)) return false;
    if (needed_.contains(rank)) return true;
    peers_[rank].unanswered_since.reset();
    if (alarmed_since_) {
      roster_.hang_up(rank);
    } else {
      parting_.insert(rank);
    }
    return true;
  });
  finds_left_ = 0;
}

// The reply to a probe that crosses the hang-up would open the link again, and for good.
void Watch::close_quiet_links() {
  std::erase_if(parting_, [&](Rank rank) {
    if (needed_.contains(rank) || found_.contains(rank)) return true;
    const Peer& peer = peers_[rank];
    if (clock_ - peer.probed < spreads_within || last_tick_ - peer.stamp_came < spreads_within) return false;
    roster_.hang_up(rank);
    return true;
  });
}

// Ranks that hear of each other share the work: with one rank missing, all together send 2.5 knocks a second.
// One that hears of few has many to knock at. It is most likely the one with the fault, so it soon slows
// down, and at once if its links are slow.
void Watch::knock() {
  const Duration limit = with_slack(spreads_within);
  if (!alarmed_since_) searched_ = 0;
  if (!alarmed_since_ || clock_ - *alarmed_since_ < limit) return;
  finds_left_ = finds_in_a_tick;

  const std::vector<Rank> unheard = signs_.older_than(limit);
  if (unheard.size() > 2 * searched_) {
    searched_ = unheard.size();
    search_began_ = clock_;
    unheard_answers_ = 0;
  }
  const bool is_slow =
      slack_ > 0s || unheard_answers_ >= most_unheard_answers || clock_ - search_began_ > search_lasts;
  if (is_slow && clock_ - knocked_ < probe_period) return;
  const std::size_t heard = machines_.processes() - unheard.size();
  const std::size_t place =
      roster_.rank() - (std::ranges::lower_bound(unheard, roster_.rank()) - unheard.begin());
  const std::size_t stride = is_slow ? std::max(heard * knock_turns, unheard.size()) : heard * knock_turns;
  for (std::size_t i = (place * knock_turns + knock_turn_++) % stride; i < unheard.size(); i += stride) {
    calls_to_knock() ? send_status(unheard[i], true) : roster_.knock(unheard[i], true);
    knocked_ = clock_;
  }
}

void Watch::on_answer(Rank from, bool asks_for_call) {
  if (!roster_.shares_machine(from)) {
    do_datagrams_pass_ = true;
    lost_in_alarm_.reset();
    unheard_answers_ += unanswered_for(from) >= probe_period ? 1 : 0;
  }
  if (asks_for_call) take_up(from);
}

void Watch::take_up(Rank found) {
  if (finds_left_ == 0 || found_.size() == max_finds || signs_.age(found) < spreads_within) return;
  if (needed_.contains(found) || !found_.insert(found).second) return;
  --finds_left_;
  send_status(found, true);
}

// A firewall that lets only TCP through would hide the ranks behind a missing one. So each process knocks at
// the next machine while all is well, and if that never answers, it calls where it would knock. An alarm may
// come sooner than that, or later than the firewall, so each has a test of its own.
void Watch::test_datagrams() {
  if (machines_.count() == 1) return;
  if (alarmed_since_) return test_datagrams_in_alarm();
  lost_in_alarm_ = 0;
  if (roster_.joined() == 0) return;
  if (do_datagrams_pass_ || are_datagrams_blocked() || unanswered_tests_++ % knock_turns != 0) return;
  const auto next = machines_.ranks_on((machines_.of(roster_.rank()) + 1) % machines_.count());
  roster_.knock(next[roster_.rank() % next.size()], false);
}

// A lost test counts only while signs come quickly from there. Before the first join they may come by another
// way, and the path may just be slow to open.
void Watch::test_datagrams_in_alarm() {
  if (!lost_in_alarm_ || calls_to_knock() || slack_ > 0s) return;
  std::vector<Rank> quick;
  std::ranges::copy_if(tested_ranks_, std::back_inserter(quick), [&](Rank rank) {
    const bool is_linked = roster_.joined() != 0 || clock_ - peers_[rank].answered < probe_period;
    return is_linked && signs_.age(rank) < probe_period;
  });
  if (!quick.empty()) roster_.knock(quick[(*lost_in_alarm_)++ % quick.size()], false);
}

bool Watch::calls_to_knock() const { return are_datagrams_blocked() || lost_in_alarm_ == knock_turns; }

bool Watch::are_datagrams_blocked() const {
  return !do_datagrams_pass_ && unanswered_tests_ == datagram_tests;
}

std::vector<Rank> Watch::watched() const {
  std::vector<Rank> ranks;
  std::ranges::set_union(needed_, found_, std::back_inserter(ranks));
  return ranks;
}

void Watch::probe() {
  const bool has_news = std::exchange(has_news_, false) && is_suspicious();
  for (const Rank rank : watched()) {
    Peer& peer = peers_[rank];
    const Duration quiet = clock_ - std::max(peer.probed, peer.answered);
    const bool is_due = quiet >= std::clamp(unanswered_for(rank) / 2, probe_period, slowest_probe_period);
    const bool takes_the_lead = std::exchange(peer.has_probed, false) && rank < roster_.rank();
    const bool is_urgent = has_news || (alarmed_since_ && !peer.unanswered_since && !takes_the_lead);
    if (quiet < peer.pause || (!is_due && !is_urgent)) continue;
    if (peer.unanswered_since && peer.probed != long_ago && roster_.is_backed_up(rank)) continue;
    send_status(rank, true);
    peer.probed = clock_;
    if (!peer.unanswered_since) peer.unanswered_since = clock_;
  }
}

void Watch::send_status(Rank to, bool wants_reply) {
  const Peer& peer = peers_[to];
  const TimePoint now = scheduler_.now();
  stamp_ = std::max<std::uint64_t>(stamp_ + 1, Duration(now.time_since_epoch()).count());
  const bool awaits = stall_ && std::ranges::binary_search(awaited_, to);
  renew_signs();
  const Status status{
      .stamp = stamp_,
      .echo = peer.stamp,
      .echo_held = now - peer.stamp_came,
      .done_step = done_step_,
      .saved_step = saved_step_,
      .awaits = awaits ? std::optional(stall_->channel) : std::nullopt,
      .wants_reply = wants_reply,
      .are_signs_complete = has_alarm_lasted() && now - last_tick_ < stalled_after,
      .signs = summary_.of(signs_, {spreads_within, with_slack(missing_after), !alarmed_since_}),
      .missing = {certain_.begin(), certain_.end()},
      .slack = std::min(slack_, longest_pause)};
  roster_.post(to, Kind::status, encode(status));
}

void Watch::on_status(Rank from, const Status& status, bool of_this_epoch, std::uint8_t blocked_channels) {
  Peer& peer = peers_[from];
  if (status.stamp <= peer.stamp) return;  // late, or a duplicate
  peer.stamp = status.stamp;
  peer.stamp_came = scheduler_.now();
  peer.has_probed |= status.wants_reply;
  peer.slack = status.slack;
  blocked_channels_ = blocked_channels;
  if (status.awaits) awaited_until_[index_of(*status.awaits)] = clock_ + with_slack(missing_after);

  if (of_this_epoch && status.done_step > done_step_) {
    set_done_step(status.done_step);
    has_news_ = true;
  }
  if (done_step_ == 0 || (of_this_epoch && status.done_step > 0)) note_saved_step(status.saved_step);

  // Only a round trip counts: a peer that talks but does not hear is missing too.
  if (status.echo > peer.echo && status.echo <= stamp_) {
    const Duration echo_age = peer.stamp_came.time_since_epoch() - Duration(status.echo);
    peer.echo = status.echo;
    note_round_trip(from, std::max<Duration>(echo_age - status.echo_held, 0s));
    peer.answered = clock_;
    peer.unanswered_since.reset();
    if (calls_to_knock() && !status.wants_reply) take_up(from);
    renew_signs();
    // The echo may be left from an earlier stall, so the signs are no newer than what the peer last heard.
    signs_.merge(status.signs, std::max(peer.round_trip, echo_age - 2 * Pump::tick));
    if (is_alarm_interrupted_ && alarmed_since_ && status.are_signs_complete && echo_age < stalled_after)
      alarmed_since_ = clock_ - with_slack(missing_after);  // the peer has watched in its place
    const std::size_t known = certain_.size();
    if (echo_age < stalled_after && !has_alarm_lasted())
      certain_.insert(status.missing.begin(), status.missing.end());
    if (!alarmed_since_ || certain_.size() > known) read_signs();
  }
  if (status.wants_reply) send_status(from, false);
}

// A single long one may be the peer's pause, or a lost packet.
void Watch::note_round_trip(Rank from, Duration round_trip) {
  Peer& peer = peers_[from];
  const Duration lasting = std::min(std::exchange(peer.round_trip, round_trip), round_trip);
  peer.least_round_trip = std::min(peer.least_round_trip, round_trip);
  if (alarmed_since_step_ < yields_more_after || roster_.shares_machine(from)) {
    peer.pause = first_yielding * (lasting - Pump::tick);
  } else {
    const Duration usual = std::min<Duration>(peer.least_round_trip + usual_queue, Pump::tick);
    peer.pause = std::max<Duration>(later_yielding * (lasting - usual), peer.pause * 7 / 8 - 1ms);
  }
  peer.pause = std::clamp<Duration>(peer.pause, 0s, longest_pause);
}

void Watch::on_piece(Rank from) {
  on_receipt(from);
  owed_receipts_.insert(from);
}

void Watch::on_receipt(Rank from) {
  Peer& peer = peers_[from];
  if (peer.unanswered_since) peer.unanswered_since = clock_;
  peer.unanswered_awake = {};
}

void Watch::send_receipts() {
  std::erase_if(owed_receipts_, [&](Rank rank) {
    Duration& sent = peers_[rank].receipt_sent;
    if (clock_ - sent < probe_period / 2) return false;
    roster_.post(rank, Kind::receipt, {});
    sent = clock_;
    return true;
  });
}

void Watch::on_contact(Rank peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  found->second.probed = long_ago;
  found->second.stamp = 0;              // a new process may have another clock
  if (calls_to_knock()) take_up(peer);  // A call to a stranger was only a greeting.
}

void Watch::set_done_step(Step step) {
  if (done_step_ == 0 && step > 0) saved_step_ = 0;
  if (step > done_step_ && alarmed_since_step_ > 0s) {
    alarmed_since_step_ = {};
    for (auto& [rank, peer] : peers_) peer.pause = {};
  }
  done_step_ = step;
}

void Watch::note_saved_step(Step step) {
  has_news_ |= step > saved_step_;
  saved_step_ = std::max(saved_step_, step);
}

std::optional<Watch::Expiry> Watch::check_limits() {
  for (const Rank rank : needed_) {
    const bool may_have_left = allows_departures_ && roster_.is_vacant(rank);
    const Duration limit = may_have_left ? std::min(departed_after, timeout_) : timeout_;
    // The first probe without an answer may have left just before the peer fell silent.
    const Duration silence = unanswered_for(rank) - Pump::tick;
    if (std::min(silence, clock_ - peers_[rank].excused) >= limit)
      return Expiry{true, silent_.empty() ? std::vector{rank} : silent_, limit};
  }
  // The wait for a silent rank has its own limit, which may be the longer one.
  if (!stall_ || waited() - std::min(alarmed_in_stall_, timeout_) < progress_timeout_) return std::nullopt;
  const std::vector<Rank> ranks = culprits();
  return Expiry{false, ranks.empty() ? awaited_ : ranks, progress_timeout_};
}

std::vector<Rank> Watch::culprits() const {
  if (!silent_.empty()) return silent_;
  const Duration unexplained = std::min(waited(), clock_ - somebody_silent_at_);
  // Ranks that look slow only since an alarm may be catching up, or waiting for silent ones yet to show.
  const Duration calm = unexplained - (clock_ - alarmed_since_.value_or(clock_));
  // Where answers are slow, silent ones take longer to show.
  const bool is_deadlocked =
      unexplained >= (alarmed_since_ ? with_slack(deadlocked_after) : deadlocked_after);
  if (calm < settles_within && !is_deadlocked) return {};
  const std::vector<Rank> slow = signs_.in_state(RankState::slow, unexplained);
  return slow.empty() && is_deadlocked ? awaited_ : slow;
}

}  // namespace spikemux::group
