#include "exchange/group/watch.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace spikemux::group {
namespace {

using namespace std::chrono_literals;

constexpr Duration longest_tick = 200ms;
constexpr Duration stalled_after = 200ms;
constexpr Duration late_after = 250ms;
constexpr Duration silent_after = 600ms;
/// Well short of that, so that a peer that has stopped hearing is no longer believed when it starts accusing.
constexpr Duration fresh_for = 400ms;
constexpr Duration slow_named_after = 1s;
/// If nobody is silent or slow by then, processes wait for each other, and name those they wait for.
constexpr Duration deadlocked_after = 3s;
/// Bounds the links that one process opens to look behind late peers.
constexpr std::size_t max_extra_peers = 64;
/// Of the peers that a direct exchange waits for. The rest have neighbours to watch them.
constexpr std::size_t max_probed_strangers = 16;
/// Up to here a process may as well probe all others.
constexpr Rank small_run = 64;
/// A new link's first round trip can take two ticks on an idle machine.
constexpr Duration usual_delay = 100ms;
constexpr Duration longest_slack = 5s;
constexpr std::size_t max_silent = 4096;
constexpr std::size_t max_slow = 64;

/// A renewal takes up to one period for each stage that it crosses.
Duration accusation_lifetime(const Layout& layout) {
  return Watch::probe_period * static_cast<int>(layout.routed(0).size() + 3);
}

bool has(const std::vector<Rank>& ranks, Rank rank) {
  return std::find(ranks.begin(), ranks.end(), rank) != ranks.end();
}

void sort_unique(std::vector<Rank>& ranks) {
  std::sort(ranks.begin(), ranks.end());
  ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
}

}  // namespace

Watch::Watch(Roster& roster, const Layout& layout, const Machines& machines,
             const CommunicatorOptions& options)
    : roster_(roster),
      layout_(layout),
      machines_(machines),
      timeout_(options.timeout),
      progress_timeout_(options.progress_timeout),
      silent_(accusation_lifetime(layout), max_silent),
      slow_(accusation_lifetime(layout), max_slow) {}

std::optional<Watch::Expiry> Watch::on_tick(Duration elapsed, const Activities& activities,
                                            const std::vector<Rank>& unresponsive) {
  clock_ += std::min(elapsed, longest_tick);
  find_stall(activities);
  measure_slack();
  choose_watched(activities, unresponsive);
  accuse();

  std::uint8_t blocked_channels = 0;
  for (std::size_t i = 0; i < channel_count; ++i) blocked_channels |= activities[i].blocked << i;
  probe(blocked_channels);
  return check_limits();
}

// A background channel's wait holds the run up only while the main channel stands still too.
void Watch::find_stall(const Activities& activities) {
  const bool was_stalled = std::exchange(stall_, std::nullopt).has_value();
  for (std::size_t i = 0; i < channel_count; ++i) {
    if (std::exchange(waits_seen_[i], activities[i].waits) != activities[i].waits) {
      unchanged_since_[i] = clock_;
    }
    const Duration since = std::max(unchanged_since_[i], unchanged_since_[index_of(Channel::main)]);
    if (!stall_ && activities[i].blocked && clock_ - since >= stalled_after) {
      stall_ = Stall{static_cast<Channel>(i), activities[i].waits, since};
      missing_ = activities[i].missing;
      sort_unique(missing_);
    }
  }
  if (was_stalled && !stall_) {
    silent_.clear();
    slow_.clear();
  }
}

void Watch::choose_watched(const Activities& activities, const std::vector<Rank>& unresponsive) {
  std::vector<Rank> ranks;
  const auto add = [&](const std::vector<Rank>& more) {
    ranks.insert(ranks.end(), more.begin(), more.begin() + std::min(more.size(), max_probed_strangers));
  };
  for (std::size_t i = 0; i < channel_count; ++i) {
    if (clock_ - unchanged_since_[i] >= stalled_after) add(activities[i].missing);
  }
  if (stall_) {
    ranks.insert(ranks.end(), roster_.neighbours().begin(), roster_.neighbours().end());
    add(unresponsive);
    sort_unique(ranks);
    look_behind_late_peers(ranks);
  }
  ranks.erase(std::remove(ranks.begin(), ranks.end(), roster_.rank()), ranks.end());
  sort_unique(ranks);
  for (const Rank rank : watched_) {
    if (!std::binary_search(ranks.begin(), ranks.end(), rank)) peers_[rank].unanswered_since.reset();
  }
  watched_ = std::move(ranks);
}

// On an overloaded machine or network every peer is late, and more links and probes would make that worse.
void Watch::measure_slack() {
  std::vector<Duration> delays;
  for (const Rank rank : watched_) {
    const Peer& peer = peers_[rank];
    if (stall_ && peer.answered && *peer.answered > stall_->since) delays.push_back(peer.last_delay);
  }
  const auto median = delays.begin() + (std::max<std::size_t>(delays.size(), 1) - 1) / 2;
  std::nth_element(delays.begin(), median, delays.end());
  slack_ = delays.empty() ? Duration{} : std::clamp(2 * (*median - usual_delay), Duration{}, longest_slack);
}

// The neighbours of a late peer form a ring, and each probes the next few that might answer. In a small run
// they probe everybody.
void Watch::look_behind_late_peers(std::vector<Rank>& ranks) {
  const bool is_small = layout_.size() <= small_run;
  const bool is_starting = !is_small && roster_.joined() == 0;  // so most peers are late
  const Duration patience = is_starting ? longest_slack : late_after + slack_;
  const auto is_late = [&](Rank rank) { return unanswered_for(rank) >= patience; };
  const std::size_t limit = ranks.size() + max_extra_peers;
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    const Rank late = ranks[i];
    if (!is_late(late)) continue;
    const std::vector<Rank>& ring = ring_around(late);
    std::size_t reach = is_small ? ring.size() : 2;
    for (std::size_t j = 0; j < std::min(reach, ring.size()) && ranks.size() < limit; ++j) {
      const bool is_near = machines_.of(ring[j]) == machines_.of(late);
      if (is_late(ring[j])) reach += 4;
      if (is_near && machines_.of(late) != machines_.of(roster_.rank())) ++reach;  // machines fail whole
      if ((is_near || !is_starting) && !has(ranks, ring[j])) ranks.push_back(ring[j]);
    }
  }
}

const std::vector<Rank>& Watch::ring_around(Rank rank) {
  std::vector<Rank>& ring = peers_[rank].ring;
  if (ring.empty()) {
    ring.resize(layout_.size() <= small_run ? layout_.size() : 0);
    std::iota(ring.begin(), ring.end(), 0);
    if (ring.empty()) ring = layout_.neighbours(rank);
    std::rotate(ring.begin(), std::upper_bound(ring.begin(), ring.end(), roster_.rank()), ring.end());
  }
  return ring;
}

Duration Watch::unanswered_for(Rank rank) { return clock_ - peers_[rank].unanswered_since.value_or(clock_); }

void Watch::accuse() {
  std::vector<Rank> silent;
  for (const Rank rank : watched_) {
    const Duration limit = stall_ ? std::min(silent_after + slack_, timeout_) : timeout_;
    if (unanswered_for(rank) >= limit) silent.push_back(rank);
  }
  silent_.renew(std::move(silent), clock_);

  std::vector<Rank> slow;
  for (const Rank rank : missing_) {
    if (stall_ && is_slow(rank)) slow.push_back(rank);
  }
  slow_.renew(std::move(slow), clock_);
}

bool Watch::is_slow(Rank rank) const {
  const auto found = peers_.find(rank);
  if (found == peers_.end()) return false;
  const Peer& peer = found->second;
  const bool answers = peer.answered > stall_->since && clock_ - *peer.answered < 2 * (silent_after + slack_);
  // Stuck on an earlier channel, it may never have come to start its task on this one.
  return answers && peer.blocked_channels % (2U << index_of(stall_->channel)) == 0;
}

Status Watch::make_status(std::uint8_t blocked_channels, bool wants_reply) {
  stamp_ = std::max<std::uint64_t>(stamp_ + 1, clock_.count());
  return {
      stamp_, 0, done_step(), blocked_channels, wants_reply, silent_.to_send(clock_), slow_.to_send(clock_)};
}

void Watch::probe(std::uint8_t blocked_channels) {
  // In a large run the slow ranks change all the time while it builds or loads. That is not worth messages.
  has_news_ |= silent_.take_news() ||
               (slow_.take_news() && (layout_.size() <= small_run || slow_.ranks().size() == 1));
  const bool has_news = std::exchange(has_news_, false) && stall_;
  std::optional<Status> status;
  for (const Rank rank : watched_) {
    Peer& peer = peers_[rank];
    const auto is_recent = [&](std::optional<Duration> time) {
      return time && clock_ - *time < probe_period;
    };
    if (!has_news && (is_recent(peer.probed) || is_recent(peer.answered))) continue;
    if (!status) status = make_status(blocked_channels, true);
    status->echo = peer.stamp;
    roster_.post(rank, Kind::status, encode(*status));
    peer.probed = clock_;
    if (!peer.unanswered_since) peer.unanswered_since = clock_;
  }
}

void Watch::on_contact(Rank peer) {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  found->second.probed.reset();
  found->second.stamp = 0;  // a new process starts its clock anew
}

void Watch::on_status(Rank from, const Status& status, bool of_this_epoch, std::uint8_t blocked_channels) {
  Peer& peer = peers_[from];
  if (status.stamp <= peer.stamp) return;  // late, or a duplicate
  peer.stamp = status.stamp;
  const Duration echo_age = clock_ - Duration(std::min(status.echo, stamp_));
  if (status.echo > peer.echo && status.echo <= stamp_) {
    peer.echo = status.echo;
    peer.last_delay = status.wants_reply ? unanswered_for(from) : echo_age;
    peer.answered = clock_;
    peer.unanswered_since.reset();
  }
  if (of_this_epoch && status.done_step > done_step()) {
    set_done_step(status.done_step);
    has_news_ = true;
  }
  // Without a fresh echo it was long under way, or its sender hears nobody and so accuses everybody.
  if (status.echo != 0 && echo_age < fresh_for + slack_ / 2) {
    peer.blocked_channels = status.blocked_channels;
    silent_.merge(status.silent, clock_);
    slow_.merge(status.slow, clock_);
  }
  if (status.wants_reply) {
    Status reply = make_status(blocked_channels, false);
    reply.echo = status.stamp;
    roster_.post(from, Kind::status, encode(reply));
  }
}

std::optional<Watch::Expiry> Watch::check_limits() {
  for (const Rank rank : watched_) {
    if (unanswered_for(rank) >= timeout_ && !silent().empty()) return Expiry{true, silent()};
  }
  if (!stall_ || waited() < progress_timeout_) return std::nullopt;
  const std::vector<Rank> ranks = culprits();
  return Expiry{false, ranks.empty() ? missing_ : ranks};
}

std::vector<Rank> Watch::culprits() const {
  std::vector<Rank> ranks = silent();
  // Those that look slow may only be waiting for silent ones, which take a while to show.
  if (ranks.empty() && waited() >= slow_named_after) ranks = slow_.ranks();
  return ranks.empty() && waited() >= deadlocked_after ? missing_ : ranks;
}

}  // namespace spikemux::group
