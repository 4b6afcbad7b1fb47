// Finds out whom the run is waiting for. It sends nothing until a task has been blocked for a while.
//
// A blocked process probes the peers that it waits for, and each probe and reply carries all ranks'
// LifeSigns. A peer that is late to answer raises the alarm. That spreads with the signs, and makes all probe
// their neighbours in every tick, so a sign reaches everybody while it is young. A rank whose sign is old is
// then missing. If it only lies behind a missing one, a knock finds it first, and the knocker probes it too.
//
// Trouble must not add to the load that may have caused it. A peer that answers slowly is probed less often,
// and so is one that does not answer.
//
// On a slow link, a probe or its reply queues behind a long message. So the pieces of one count as an answer,
// and their receiver sends receipts, which do too. Each end thus judges the direction that leads to it.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "exchange/group/roster.hpp"
#include "exchange/group/sign_summary.hpp"

namespace spikemux::group {

/// What one channel's task is doing.
struct TaskState {
  std::uint64_t waits = 0;  ///< Begun so far.
  bool blocked = false;
  std::vector<Rank> missing;
};

using TaskStates = std::array<TaskState, channel_count>;

/// A bit for each task that lacks something. One that has it all, but is still at the work that it began
/// while it waited, holds the others up itself.
std::uint8_t blocked_channels(const TaskStates& tasks);

class Watch {
 public:
  static constexpr Duration probe_period = std::chrono::milliseconds(250);

  /// A limit has passed.
  struct Expiry {
    bool silent = false;  ///< Otherwise there was no progress.
    std::vector<Rank> ranks;
    Duration limit{};
  };

  /// The channel whose wait holds the run up, and which of its waits that is.
  struct Stall {
    Channel channel = Channel::main;
    std::uint64_t wait = 0;
    Duration since{};
    Step done_step = 0;
  };

  Watch(Roster& roster, Scheduler& scheduler, const Machines& machines, const CommunicatorOptions& options);

  /// `unresponsive` are peers that do not acknowledge what they were sent.
  std::optional<Expiry> on_tick(Duration elapsed, const TaskStates& tasks,
                                const std::vector<Rank>& unresponsive);
  void on_status(Rank from, const Status& status, bool of_this_epoch, std::uint8_t blocked_channels);
  void on_answer(Rank from, bool asks_for_call);
  void on_piece(Rank from);
  void on_receipt(Rank from);
  void on_contact(Rank peer);
  void allow_departures() { allows_departures_ = true; }

  Step done_step() const { return done_step_; }
  void set_done_step(Step step);
  /// The saved step outlasts its epoch until the next has a done step, as a recovery may have gone back
  /// behind it.
  Step saved_step() const { return saved_step_; }
  void note_saved_step(Step step);

  const std::optional<Stall>& stall() const { return stall_; }
  /// Whether the stall outlasts its wait: a late message can end that while the silent ranks stay silent.
  bool stall_persists() const;
  /// Whether the main channel must wait, since it has gone on while a background channel lacks a silent peer.
  /// That makes a stall of a cut link that no spikes take, and spares work that could not be saved.
  bool holds_main_channel() const { return !holding_.empty(); }
  Duration waited() const { return stall_ ? clock_ - stall_->since : Duration{}; }
  /// For how long this process has been slow for others, without coming to a further wait.
  Duration has_held_up() const;
  /// Whether more is wrong than a slow interval. Until then only the peers that it waits for are troubled.
  bool is_suspicious() const;
  std::vector<Rank> culprits() const;
  /// The missing ranks and the ends of cut links, ascending.
  const std::vector<Rank>& silent() const { return silent_; }
  /// See Liveness.
  std::optional<Rank> unreachable() const;
  std::vector<Rank> own_view() const;
  /// The ranks that this process probes.
  std::vector<Rank> watched() const;
  bool are_datagrams_blocked() const;

 private:
  struct Peer {
    std::uint64_t stamp = 0;  // its last
    TimePoint stamp_came;
    std::uint64_t echo = 0;  // the newest of ours that came back
    Duration round_trip{};
    Duration least_round_trip = std::chrono::hours(1);
    Duration slack{};  // its own
    Duration pause{};  // between an answer and the next probe
    Duration answered = long_ago;
    Duration probed = long_ago;
    Duration receipt_sent = long_ago;
    Duration missed = long_ago;  // when it last counted as missing
    Duration excused{};          // when a step last began its timeout anew
    std::optional<Duration> unanswered_since;
    Duration unanswered_awake{};  // of that, in ticks that came in time
    bool has_probed = false;      // since the last tick
  };

  static constexpr Duration long_ago = -std::chrono::hours(1);

  void find_stall(const TaskStates& tasks);
  void judge_progress(const TaskStates& tasks);
  void choose_needed(const TaskStates& tasks, const std::vector<Rank>& unresponsive);
  void note_round_trip(Rank from, Duration round_trip);
  void measure_slack();
  void judge_links();
  void renew_signs();
  void read_signs();
  void let_finds_go();
  void close_quiet_links();
  void knock();
  void take_up(Rank found);
  void test_datagrams();
  void test_datagrams_in_alarm();
  bool calls_to_knock() const;
  void probe();
  void send_receipts();
  void send_status(Rank to, bool wants_reply);
  std::optional<Expiry> check_limits();
  bool has_alarm_lasted() const;
  Duration unanswered_for(Rank rank) const;
  /// How long signs may take to get round.
  Duration with_slack(Duration usual) const;

  Roster& roster_;
  Scheduler& scheduler_;
  const Machines& machines_;
  Duration timeout_;
  Duration progress_timeout_;
  bool allows_departures_ = false;

  Step done_step_ = 0;
  Step saved_step_ = 0;
  bool has_news_ = false;  // that is not to wait for the next probe

  Duration clock_{};  // stands nearly still while this process is paused, so it blames nobody for that time
  std::array<std::uint64_t, channel_count> waits_seen_{};
  std::array<Duration, channel_count> unchanged_since_{};
  std::uint8_t blocked_channels_ = 0;
  TaskState main_at_tick_;
  Step done_at_tick_ = 0;
  Epoch joined_at_tick_ = 0;
  std::optional<Stall> stall_;
  Duration alarmed_in_stall_{};
  Duration alarmed_since_step_{};
  std::vector<Rank> awaited_;  // in the stall, ascending

  std::map<Rank, Peer> peers_;
  std::set<Rank> needed_;   // the peers that the run itself needs
  std::set<Rank> holding_;  // those of them for which the main channel is held
  std::set<Rank> found_;    // by a knock, and probed while the alarm lasts
  std::set<Rank> parting_;  // found ones whose links close once they are quiet
  std::set<Rank> owed_receipts_;
  Duration slack_{};  // added to the patience with each peer
  std::uint64_t stamp_ = 0;

  LifeSigns signs_;
  SignSummary summary_;
  RankState links_ = RankState::quiet;                   // what this process has to say of them
  std::array<Duration, channel_count> awaited_until_{};  // by a peer
  Duration slow_since_{};
  Duration last_slow_ = long_ago;
  std::optional<Duration> alarmed_since_;
  bool is_alarm_interrupted_ = false;  // by this process's own pause, and it has not lasted since
  TimePoint last_tick_;
  std::vector<Rank> silent_;
  std::set<Rank> certain_;         // missing before the alarm has lasted, as this process or a peer has found
  Duration somebody_silent_at_{};  // last
  bool is_somebody_slow_ = false;

  unsigned knock_turn_ = 0;
  Duration knocked_ = long_ago;
  Duration search_began_{};
  std::size_t searched_ = 0;       // how many ranks were unheard then
  unsigned unheard_answers_ = 0;   // since then, from other machines
  unsigned finds_left_ = 0;        // in this tick
  unsigned unanswered_tests_ = 0;  // of datagrams
  bool do_datagrams_pass_ = false;
  std::vector<Rank> tested_ranks_;             // on the machines that this one has links to
  std::optional<unsigned> lost_in_alarm_ = 0;  // tests of datagrams, unless one was answered
};

}  // namespace spikemux::group
