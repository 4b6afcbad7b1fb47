// Finds out whom the run is waiting for. It is silent until a task has been blocked for a while.
//
// A blocked process probes its neighbours and those it waits for. One that completes no round trip is silent,
// and its own neighbours are then probed too: that finds the ranks behind it, and a way around it. One that
// is waited for and answers, but is not blocked itself, is slow. Probes and replies spread these accusations,
// and the highest done and saved steps. In a large run only a few ranks are probed, and Reach tells the rest.
// The smaller side of a cut also needs a Search.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "exchange/group/accusations.hpp"
#include "exchange/group/plan.hpp"
#include "exchange/group/reach.hpp"
#include "exchange/group/roster.hpp"
#include "exchange/group/search.hpp"

namespace spikemux::group {

/// What one channel's task is doing.
struct Activity {
  std::uint64_t waits = 0;  ///< Begun so far.
  bool blocked = false;
  std::vector<Rank> missing;
};

using Activities = std::array<Activity, channel_count>;

/// A bit for each task that lacks something. One that has it all, but is still at the work that it began
/// while it waited, holds the others up itself.
std::uint8_t blocked_channels(const Activities& activities);

class Watch {
 public:
  static constexpr Duration probe_period = std::chrono::milliseconds(250);

  /// A limit has passed.
  struct Expiry {
    bool silent = false;  ///< Otherwise there was no progress.
    std::vector<Rank> ranks;
    Duration limit{};
  };

  Watch(Roster& roster, const Layout& layout, const Machines& machines, const CommunicatorOptions& options);

  /// `unresponsive` are peers that do not acknowledge what they were sent.
  std::optional<Expiry> on_tick(Duration elapsed, const Activities& activities,
                                const std::vector<Rank>& unresponsive);
  void on_status(Rank from, const Status& status, bool of_this_epoch, std::uint8_t blocked_channels);
  void on_contact(Rank peer);
  void allow_departures() { allows_departures_ = true; }

  /// These two need no lock.
  Step done_step() const { return done_step_.load(std::memory_order_relaxed); }
  void set_done_step(Step step) { done_step_.store(step, std::memory_order_relaxed); }
  /// Unlike the done step, it outlasts an epoch.
  Step saved_step() const { return saved_step_; }
  void note_saved_step(Step step);

  /// The channel whose wait holds the run up, and which of its waits that is.
  struct Stall {
    Channel channel = Channel::main;
    std::uint64_t wait = 0;
    Duration since{};
    Step done_step = 0;
  };
  const std::optional<Stall>& stall() const { return stall_; }
  /// Whether the stall outlasts its wait: a late message can end that while the silent ranks stay silent.
  bool stall_persists() const { return stall_ && !silent_.is_empty() && done_step() == stall_->done_step; }
  Duration waited() const { return stall_ ? clock_ - stall_->since : Duration{}; }
  std::vector<Rank> culprits() const;
  /// With the ranks beyond them.
  std::vector<Rank> silent() const;
  const std::vector<Rank>& watched() const { return watched_; }

 private:
  struct Peer {
    std::uint64_t stamp = 0;  // its last
    std::uint64_t echo = 0;   // the newest of ours that came back
    std::uint8_t blocked_channels = 0;
    std::optional<Duration> answered;
    std::optional<Duration> probed;
    std::optional<Duration> unanswered_since;
    Duration last_delay{};
    Duration heard{};
    Duration spared_until{};  // from accusations
    Duration told{};
    Duration told_all{};
    std::vector<Rank> ring;  // whom to probe if it is late, from the one after this process on
  };

  void find_stall(const Activities& activities);
  void choose_watched(const Activities& activities, const std::vector<Rank>& unresponsive);
  void measure_slack();
  void look_behind_late_peers(std::vector<Rank>& ranks);
  const std::vector<Rank>& ring_around(Rank rank);
  void accuse();
  void bear_witness();
  void search(std::uint8_t blocked_channels);
  void keep_in_touch(Rank peer);
  std::vector<Rank> out_of_reach() const;
  bool is_small() const;
  bool is_worth_looking_behind(Rank rank);
  bool is_from_this_side(Rank from, const Status& status) const;
  bool looks_behind(const std::vector<Rank>& ranks);
  bool is_late(Rank rank);
  bool is_slow(Rank rank) const;
  void probe(std::uint8_t blocked_channels);
  void send_status(Rank to, std::uint8_t blocked_channels, bool wants_reply);
  std::optional<Expiry> check_limits();
  Duration unanswered_for(Rank rank);

  Roster& roster_;
  const Layout& layout_;
  const Machines& machines_;
  Duration timeout_;
  Duration progress_timeout_;
  bool allows_departures_ = false;

  std::atomic<Step> done_step_{0};
  Step saved_step_ = 0;

  Duration clock_{};  // stands nearly still while this process is paused, so it blames nobody for that time
  std::array<std::uint64_t, channel_count> waits_seen_{};
  std::array<Duration, channel_count> unchanged_since_{};
  std::optional<Stall> stall_;
  Duration slack_{};           // added to the patience with each peer
  std::vector<Rank> missing_;  // in the stall
  std::vector<Rank> watched_;  // ascending
  std::vector<Rank> knocked_;  // at present, ascending
  Search search_;
  std::map<Rank, Peer> peers_;
  Accusations silent_;
  Accusations slow_;
  Accusations witnesses_;               // each speaks only of itself
  Duration witness_until_{};            // as a witness from afar is in touch
  Duration starting_at_{};              // last, before the first join
  Duration nobody_silent_at_{};         // last
  Duration outnumbered_until_{};        // a while after it last missed most ranks
  Duration somebody_silent_at_{};       // last
  mutable std::optional<Reach> reach_;  // made when first needed
  std::uint64_t stamp_ = 0;
  bool has_news_ = false;
};

}  // namespace spikemux::group
