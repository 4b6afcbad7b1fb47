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
/// Longer than a launcher takes to start a rank again.
constexpr Duration departed_after = 2s;
constexpr Duration links_heal_within = 1s;
/// This bounds the links that one process of a large run opens to look behind late peers.
constexpr std::size_t extra_peers = 16;
/// After the first accusation, witnesses have this long to be heard.
constexpr Duration witnesses_heard_after = 500ms;
/// Of the peers that a direct exchange waits for. The rest have neighbours to watch them.
constexpr std::size_t max_probed_strangers = 16;
/// Up to here a process with a late peer may as well probe all others.
constexpr Rank small_run = 64;
/// A new link's first round trip can take two ticks on an idle machine.
constexpr Duration usual_delay = 100ms;
constexpr Duration longest_slack = 5s;
constexpr Duration whole_lists_period = 200ms;
constexpr std::size_t max_slow = 64;

/// A renewal takes up to one period for each stage that it crosses.
Duration accusation_lifetime(const Layout& layout) {
  return Watch::probe_period * static_cast<int>(layout.routed(0).size() + 3);
}

bool has(const std::vector<Rank>& ranks, Rank rank) {
  return std::find(ranks.begin(), ranks.end(), rank) != ranks.end();
}

bool names(const std::vector<Accusation>& words, Rank rank) {
  return std::any_of(words.begin(), words.end(),
                     [&](const Accusation& word) { return word.rank == rank && !word.is_withdrawn; });
}

void sort_unique(std::vector<Rank>& ranks) {
  std::sort(ranks.begin(), ranks.end());
  ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
}

}  // namespace

std::uint8_t blocked_channels(const Activities& activities) {
  std::uint8_t bits = 0;
  for (std::size_t i = 0; i < channel_count; ++i) bits |= !activities[i].missing.empty() << i;
  return bits;
}

Watch::Watch(Roster& roster, const Layout& layout, const Machines& machines,
             const CommunicatorOptions& options)
    : roster_(roster),
      layout_(layout),
      machines_(machines),
      timeout_(options.timeout),
      progress_timeout_(options.progress_timeout),
      search_(machines, roster.rank()),
      silent_(accusation_lifetime(layout), layout.size()),
      slow_(accusation_lifetime(layout), max_slow),
      witnesses_(accusation_lifetime(layout), layout.size()) {}

std::optional<Watch::Expiry> Watch::on_tick(Duration elapsed, const Activities& activities,
                                            const std::vector<Rank>& unresponsive) {
  clock_ += std::min(elapsed, longest_tick);
  if (roster_.joined() == 0) starting_at_ = clock_;
  find_stall(activities);
  measure_slack();
  choose_watched(activities, unresponsive);
  accuse();
  bear_witness();
  if (2 * silent().size() >= layout_.size()) outnumbered_until_ = clock_ + links_heal_within;

  probe(blocked_channels(activities));
  search(blocked_channels(activities));
  return check_limits();
}

// A background channel's wait holds the run up only while the main channel stands still too.
void Watch::find_stall(const Activities& activities) {
  const bool persists = stall_persists();
  const bool was_stalled = std::exchange(stall_, std::nullopt).has_value();
  for (std::size_t i = 0; i < channel_count; ++i) {
    if (!persists && std::exchange(waits_seen_[i], activities[i].waits) != activities[i].waits) {
      unchanged_since_[i] = clock_;
    }
    const Duration since = std::max(unchanged_since_[i], unchanged_since_[index_of(Channel::main)]);
    if (!stall_ && activities[i].blocked && clock_ - since >= stalled_after) {
      stall_ = Stall{static_cast<Channel>(i), waits_seen_[i], since, done_step()};
      missing_ = activities[i].missing;
      sort_unique(missing_);
    }
  }
  if ((was_stalled && !stall_) || unchanged_since_[index_of(Channel::main)] == clock_) {  // all that is over
    silent_.clear();
    slow_.clear();
    witnesses_.clear();
  }
}

void Watch::choose_watched(const Activities& activities, const std::vector<Rank>& unresponsive) {
  std::vector<Rank> ranks;
  const auto add = [&](const std::vector<Rank>& more) {
    ranks.insert(ranks.end(), more.begin(), more.begin() + std::min(more.size(), max_probed_strangers));
  };
  if (stall_) {
    ranks = roster_.neighbours();
    if (!is_small()) look_behind_late_peers(ranks);  // strangers have their own neighbours for that
    add(unresponsive);
    // To let go of one would lose a way around, or withdraw everybody's word that it is silent.
    if (looks_behind(roster_.neighbours())) ranks.insert(ranks.end(), watched_.begin(), watched_.end());
  }
  for (std::size_t i = 0; i < channel_count; ++i) {
    if (clock_ - unchanged_since_[i] >= stalled_after) add(activities[i].missing);
  }
  const auto is_late_peer = [&](Rank rank) { return is_late(rank); };
  if (stall_ && is_small() && std::any_of(ranks.begin(), ranks.end(), is_late_peer)) {
    ranks.resize(layout_.size());
    std::iota(ranks.begin(), ranks.end(), 0);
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

// The neighbours of a late peer form a ring, and each probes the next few that might answer.
void Watch::look_behind_late_peers(std::vector<Rank>& ranks) {
  const auto is_remote = [&](Rank rank) { return machines_.of(rank) != machines_.of(roster_.rank()); };
  const auto is_lost = [&](Rank rank) { return is_remote(rank) && is_late(rank); };
  const bool is_cut_off = 2 * std::count_if(ranks.begin(), ranks.end(), is_lost) >
                          std::count_if(ranks.begin(), ranks.end(), is_remote);
  const std::size_t limit = ranks.size() + extra_peers;
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    if (!is_worth_looking_behind(ranks[i])) continue;
    const std::vector<Rank>& ring = ring_around(ranks[i]);
    std::size_t span = is_cut_off ? ring.size() : 2;
    for (std::size_t j = 0; j < std::min(span, ring.size()) && ranks.size() < limit; ++j) {
      if (is_late(ring[j])) span += 4;
      if (!has(ranks, ring[j])) ranks.push_back(ring[j]);
    }
    if (is_remote(ranks[i])) continue;
    // Those behind a local peer may have no other link, and a word must get round the ring before it fades.
    for (std::size_t j = 3; j < ring.size() && ranks.size() < limit; j = 2 * j + 1) {
      if (!has(ranks, ring[j])) ranks.push_back(ring[j]);
    }
  }
}

// While a large run starts, most peers can be late. Calling yet other machines would not help, and on a
// crowded machine it would take time from those that are starting. The last to start need a while to answer.
bool Watch::is_worth_looking_behind(Rank rank) {
  if (clock_ - starting_at_ >= late_after) return is_late(rank);
  const Machine here = machines_.of(roster_.rank());
  const Duration patience = machines_.ranks_on(here).size() > small_run ? silent_after : late_after;
  return machines_.of(rank) == here && unanswered_for(rank) >= patience + slack_;
}

bool Watch::looks_behind(const std::vector<Rank>& ranks) {
  return !is_small() &&
         std::any_of(ranks.begin(), ranks.end(), [&](Rank rank) { return is_worth_looking_behind(rank); });
}

const std::vector<Rank>& Watch::ring_around(Rank rank) {
  std::vector<Rank>& ring = peers_[rank].ring;
  if (ring.empty()) {
    ring = layout_.neighbours(rank);
    // Machines mostly fail whole. If another machine's leader has failed alone, those behind it will call.
    const Machine machine = machines_.of(rank);
    if (machine != machines_.of(roster_.rank()) && machines_.ranks_on(machine).front() == rank) {
      std::erase_if(ring, [&](Rank other) { return machines_.of(other) == machine; });
    }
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

void Watch::bear_witness() {
  (silent_.is_empty() ? nobody_silent_at_ : somebody_silent_at_) = clock_;
  if (is_small()) return;
  const bool is_accused_relay = silent_.has(roster_.rank()) && roster_.neighbours().size() > 1;
  const bool is_witness = looks_behind(watched_) || clock_ < witness_until_ || is_accused_relay;
  witnesses_.renew(std::vector<Rank>(is_witness ? 1 : 0, roster_.rank()), clock_);
}

// A knock accuses nobody. Half of the run can also seem missing while it starts, or when new links are slow
// to open, so a process searches only if it has lost a neighbour that it once had.
void Watch::search(std::uint8_t blocked_channels) {
  const bool leads = machines_.ranks_on(machines_.of(roster_.rank())).front() == roster_.rank();
  const bool may_search =
      leads && stall_ && roster_.joined() != 0 && !silent_.is_empty() && looks_behind(roster_.neighbours());
  const std::vector<Rank> ranks = search_.choose(may_search ? out_of_reach() : std::vector<Rank>(), clock_);
  for (const Rank rank : std::exchange(knocked_, ranks)) {
    if (!has(ranks, rank) && !has(watched_, rank)) roster_.stop_calling(rank);
  }
  for (const Rank rank : ranks) {
    std::optional<Duration>& probed = peers_[rank].probed;
    if (has(watched_, rank) || (probed && clock_ - *probed < probe_period)) continue;
    send_status(rank, blocked_channels, true);
    probed = clock_;
  }
}

// Whoever is heard during a search may be the only way to another part of this side.
void Watch::keep_in_touch(Rank peer) {
  if (knocked_.empty() || has(watched_, peer)) return;
  watched_.insert(std::lower_bound(watched_.begin(), watched_.end(), peer), peer);
}

bool Watch::is_small() const { return layout_.size() <= small_run; }

// One on the other side would accuse the witnesses on this one. Its word on itself shows that the lists are
// whole.
bool Watch::is_from_this_side(Rank from, const Status& status) const {
  bool accuses = false;
  for (const Accusation& word : status.silent) {
    if (witnesses_.has(word.rank)) return false;
    accuses |= !word.is_withdrawn;
  }
  return accuses && names(status.witnesses, from);
}

bool Watch::is_late(Rank rank) { return unanswered_for(rank) >= late_after + slack_; }

bool Watch::is_slow(Rank rank) const {
  const auto found = peers_.find(rank);
  if (found == peers_.end()) return false;
  const Peer& peer = found->second;
  const bool answers = peer.answered > stall_->since && clock_ - *peer.answered < 2 * (silent_after + slack_);
  // Stuck on an earlier channel, it may never have come to start its task on this one.
  return answers && peer.blocked_channels % (2U << index_of(stall_->channel)) == 0;
}

// News can come in every tick. While the lists are long, they go out whole only about once a probe period.
void Watch::send_status(Rank to, std::uint8_t blocked_channels, bool wants_reply) {
  Peer& peer = peers_[to];
  const bool is_long = silent_.words() + witnesses_.words() > small_run;
  const bool tells_all = !is_long || peer.echo == 0 || clock_ - peer.told_all >= whole_lists_period;
  const Duration since = tells_all ? Duration{} : peer.told;
  peer.told = clock_;
  if (tells_all) peer.told_all = clock_;

  const bool is_spared = clock_ < peer.spared_until;
  stamp_ = std::max<std::uint64_t>(stamp_ + 1, clock_.count());
  const Status status{.stamp = stamp_,
                      .echo = peer.stamp,
                      .done_step = done_step(),
                      .saved_step = saved_step_,
                      .blocked_channels = blocked_channels,
                      .wants_reply = wants_reply,
                      .silent = is_spared ? std::vector<Accusation>() : silent_.to_send(clock_, since),
                      .slow = slow_.to_send(clock_, since),
                      .witnesses = is_spared ? std::vector<Accusation>() : witnesses_.to_send(clock_, since)};
  roster_.post(to, Kind::status, encode(status));
}

void Watch::probe(std::uint8_t blocked_channels) {
  // In a large run the slow ranks change all the time while it builds or loads. That is not worth messages.
  has_news_ |= silent_.take_news() || (slow_.take_news() && (is_small() || slow_.ranks().size() == 1));
  has_news_ |= !silent_.is_empty() && witnesses_.take_news();
  const bool has_news = std::exchange(has_news_, false) && stall_;
  for (const Rank rank : watched_) {
    Peer& peer = peers_[rank];
    const auto is_recent = [&](std::optional<Duration> time) {
      return time && clock_ - *time < probe_period;
    };
    if (!has_news && (is_recent(peer.probed) || is_recent(peer.answered))) continue;
    send_status(rank, blocked_channels, true);
    peer.probed = clock_;
    if (!peer.unanswered_since) peer.unanswered_since = clock_;
  }
}

void Watch::note_saved_step(Step step) {
  has_news_ |= step > saved_step_;
  saved_step_ = std::max(saved_step_, step);
}

void Watch::on_contact(Rank peer) {
  keep_in_touch(peer);
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return;
  found->second.probed.reset();
  found->second.stamp = 0;  // a new process starts its clock anew
}

void Watch::on_status(Rank from, const Status& status, bool of_this_epoch, std::uint8_t blocked_channels) {
  Peer& peer = peers_[from];
  if (status.stamp <= peer.stamp) return;  // late, or a duplicate
  peer.stamp = status.stamp;
  keep_in_touch(from);
  if (clock_ - std::exchange(peer.heard, clock_) >= silent_after) {
    peer.told_all = {};  // without a fresh echo, that was not believed
    // On the smaller side of a cut that heals, the others that it accuses are about to answer too.
    if (clock_ < outnumbered_until_) peer.spared_until = clock_ + links_heal_within;
  }
  if (!knocked_.empty() && is_from_this_side(from, status)) peer.spared_until = {};  // a find, not a heal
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
  note_saved_step(status.saved_step);
  // Without a fresh echo it was long under way, or its sender hears nobody and so accuses everybody.
  if (status.echo != 0 && echo_age < fresh_for + slack_ / 2) {
    peer.blocked_channels = status.blocked_channels;
    silent_.merge(status.silent, clock_);
    slow_.merge(status.slow, clock_);
    witnesses_.merge(status.witnesses, clock_);
  }
  if (!roster_.is_neighbour(from) && names(status.witnesses, from)) {
    const bool was_witness = std::exchange(witness_until_, clock_ + silent_after + slack_) > clock_;
    if (!was_witness) bear_witness();  // in time for the reply
  }
  if (status.wants_reply) send_status(from, blocked_channels, false);
}

std::optional<Watch::Expiry> Watch::check_limits() {
  for (const Rank rank : watched_) {
    const bool may_have_left = allows_departures_ && roster_.is_vacant(rank);
    const Duration limit = may_have_left ? std::min(departed_after, timeout_) : timeout_;
    if (unanswered_for(rank) >= limit && !silent_.is_empty()) return Expiry{true, silent(), limit};
  }
  if (!stall_ || waited() < progress_timeout_) return std::nullopt;
  const std::vector<Rank> ranks = culprits();
  return Expiry{false, ranks.empty() ? missing_ : ranks, progress_timeout_};
}

std::vector<Rank> Watch::silent() const {
  const bool infers =
      !is_small() && !silent_.is_empty() && clock_ - nobody_silent_at_ >= witnesses_heard_after;
  return infers ? out_of_reach() : silent_.ranks();
}

std::vector<Rank> Watch::out_of_reach() const {
  if (!reach_) reach_.emplace(layout_);
  std::vector<Rank> witnesses = witnesses_.ranks();
  witnesses.push_back(roster_.rank());
  return reach_->missing(silent_.ranks(), std::move(witnesses));
}

std::vector<Rank> Watch::culprits() const {
  std::vector<Rank> ranks = silent();
  if (ranks.empty() && clock_ - somebody_silent_at_ < probe_period) return ranks;  // all are catching up
  // Those that look slow may only be waiting for silent ones, which take a while to show.
  if (ranks.empty() && waited() >= slow_named_after) ranks = slow_.ranks();
  return ranks.empty() && waited() >= deadlocked_after ? missing_ : ranks;
}

}  // namespace spikemux::group
