#include "checkpoint/saving/form_choice.hpp"

#include <bit>
#include <cmath>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

using Replayable = CheckpointPolicy::Replayable;

/// Less replayable state than this for each process is copied in a moment, however the machine is loaded.
constexpr std::uint64_t least_replayable_bytes = 16 << 20;
/// A whole checkpoint's cost counts as this until it has been measured.
constexpr Duration cost_per_byte = std::chrono::nanoseconds(2);
/// Likewise, the time to copy a link.
constexpr Duration copying_time_per_byte = std::chrono::nanoseconds(10);
/// Fewer would make the chain long, and each link costs a recovery its rounds.
constexpr int least_width = 4;
/// Beside what it needs, room for so many slices lets a chain go on although its size was only estimated.
constexpr int spare_margin = 2 * least_width;
/// Automatic checkpoints catch up no faster, as after a pause, so that none stalls or fills the disk.
constexpr int most_owed_width = 12;
/// A save without a sent link makes up for fresh slices that are so much older than they should be.
constexpr double tolerated_age = 1.1;
/// More machines share a lost one's replay no better, since shards are coarse and all rows are passed.
constexpr Machine most_adopters = 7;
/// Every brief checkpoint repeats the log. A whole one begins it anew once it has this part of what it stands
/// for ...
constexpr std::uint64_t replayable_per_log_byte = 16;
/// ... and so many bytes a process.
constexpr std::uint64_t least_long_log_bytes = 1 << 20;

/// More slices than are owed shorten the replay, and may take this part of the time. Whoever allows a longer
/// recovery wants less written.
double cheap_share(const CheckpointPolicy& policy) { return 0.02 / patience_of(policy); }

/// The slices that can wait in memory beside the rest of a save. Any number, if they are too small to need
/// that.
double held_width(std::uint64_t replayable_bytes) {
  const std::uint64_t held = held_item_bytes(replayable_bytes);
  return held == 0
             ? 2 * slice_count
             : std::floor(slice_count * static_cast<double>(held) / static_cast<double>(replayable_bytes));
}

/// A recovery may have replayed a brief checkpoint and stored it as a whole one.
bool is_whole(const std::optional<SavedCheckpoint>& checkpoint) {
  return checkpoint && !checkpoint->is_brief;
}

Chain chain_after(const std::optional<SavedCheckpoint>& checkpoint) {
  if (!checkpoint) return {{Link()}};
  if (!checkpoint->chain.empty()) return checkpoint->chain;
  return {{Link{checkpoint->is_brief ? checkpoint->anchor.value_or(CheckpointId()) : checkpoint->id}}};
}

/// A whole checkpoint does not count, since it frees no room until all slices are stored again.
double slices_in(const Chain& chain, const SliceSizes& sizes) {
  double width = 0;
  for (const Link& link : chain.links)
    width += link.kind() == StateKind::slices ? sizes.width_of(link.slices) : 0;
  return width;
}

std::vector<std::uint64_t> bytes_by_slice(Replayer& host) {
  std::vector<std::uint64_t> bytes = host.slice_bytes();
  bytes.resize(slice_count);
  return bytes;
}

/// Collective.
SliceSizes sizes_of_slices(const Context& context, const std::vector<std::uint64_t>& bytes) {
  return SliceSizes(all_reduce(context.communicator, Channel::main, bytes, Reduction::sum));
}

/// Of how many sources this disk stores files, in the mean over the layouts.
double sources_on_disk(const Context& context, std::span<const CopyLayout> layouts) {
  double own_sources = 0;
  double copied_sources = 0;
  for (const Rank own : context.sites.ranks_on(context.site())) {
    own_sources += context.placement.count_on(own);
    for (const CopyLayout& layout : layouts) {
      for (const Rank rank : layout.copied_to(own)) copied_sources += context.placement.count_on(rank);
    }
  }
  return own_sources + copied_sources / std::max<double>(1, layouts.size());
}

/// A single disk has its slices twice.
double sources_in_slices(const Context& context) {
  return (context.ring.sites().count() == 1 ? 2 : 1) * sources_on_disk(context, context.ring.sliced());
}

/// How many processes like this one its disk stores, with the copies.
double shares_on_disk(const Context& context) {
  return sources_in_slices(context) / std::max<double>(1, context.placement.count_on(context.rank()));
}

/// Whether the others share out a lost machine's neurons. Otherwise one new machine gets them all.
bool shares_out(const CheckpointPolicy& policy) { return policy.may_evict && !policy.has_spares; }

/// What the run waits for after a lost disk, in times a machine's slices: the lost neurons' own, and two more
/// for the copies unless it simulates ahead of those. A new disk gets two in all. In an eviction, the holders
/// share out the sending.
double shares_on_busiest_link(const Context& context, const CheckpointPolicy& policy) {
  const bool waits_for_copies = !policy.longest_wait_for_copies;
  if (!policy.may_evict || context.sites.count() < 3) return waits_for_copies ? 2 : 1;
  const double fetched = shares_out(policy) ? 1 - 1.0 / (context.sites.count() - 1) : 1;
  const std::span<const CopyLayout> turns = context.ring.sliced();
  const auto holder_in = [&](const CopyLayout& turn) { return turn.holders_for(context.rank()).front(); };
  std::ptrdiff_t most = 0;
  for (const CopyLayout& turn : turns)
    most = std::max(most, std::ranges::count(turns, holder_in(turn), holder_in));
  return (fetched + (waits_for_copies ? 2 : 0)) * static_cast<double>(most) /
         static_cast<double>(turns.size());
}

/// Its room, in slices with their copies. A single disk gets its copy only once slices build on it.
int width_of_whole(const Context& context) {
  const double sources = sources_on_disk(context, std::span(&context.ring.whole(), 1));
  return static_cast<int>(std::ceil(slice_count * sources / std::max(1.0, sources_in_slices(context))));
}

}  // namespace

bool needs_log(const Context& context, const CheckpointPolicy& policy, const Replayer* host) {
  if (host == nullptr || !host->can_replay() || policy.when == CheckpointPolicy::When::never) return false;
  if (policy.replayable != Replayable::automatic) return policy.replayable == Replayable::replayed;
  return holds_anywhere(context.communicator, Channel::main,
                        host->replayable_bytes() >= least_replayable_bytes);
}

bool bounds_recovery(const CheckpointPolicy& policy) {
  return policy.replayable == Replayable::automatic || policy.base_period == 0;
}

FormChoice::FormChoice(const Context& context, const CheckpointPolicy& policy, Replayer& host,
                       const StartingPoint& start, Duration build)
    : context_(context),
      policy_(policy),
      replayable_bytes_(host.replayable_bytes()),
      takes_slices_(host.has_slices()),
      takes_shortcuts_(host.takes_shortcuts()),
      own_bytes_(takes_slices_ ? bytes_by_slice(host) : std::vector<std::uint64_t>()),
      sizes_(takes_slices_ ? sizes_of_slices(context, own_bytes_) : SliceSizes({})),
      least_width_(std::clamp(static_cast<int>(std::lround(sizes_.widest())), least_width, slice_count / 2)),
      longest_replay_(longest_replay_on(policy, context.communicator.machines().count(), build)),
      build_(build),
      whole_cost_(replayable_bytes_ * cost_per_byte),
      last_copying_time_(replayable_bytes_ * copying_time_per_byte),
      timed_replay_time_(host.replay_time().value_or(Duration())),
      timed_step_(start.step),
      stored_(chain_after(start.checkpoint)),
      chain_(start.checkpoint ? start.checkpoint->chain : Chain()),
      kept_checkpoints_(start.checkpoint ? 2 : 0),
      kept_wholes_(is_whole(start.checkpoint) ? 2 : 0),
      kept_slices_(slices_in(stored_, sizes_)) {}

std::uint64_t FormChoice::own_bytes_in(Slices slices) const {
  const double width = SliceSizes(own_bytes_).width_of(slices);
  return static_cast<std::uint64_t>(static_cast<double>(replayable_bytes_) * width / slice_count);
}

FormChoice::CostShares FormChoice::cost_shares(std::uint64_t brief_bytes) const {
  const std::uint64_t weights = chosen_bytes() + (fresh_ != 0 ? own_bytes_in(fresh_) : 0);
  if (weights == 0) return {};
  const auto all = static_cast<double>(brief_bytes + weights);
  return {static_cast<double>(brief_bytes) / all, static_cast<double>(chosen_bytes()) / all};
}

bool FormChoice::builds_on_origin() const {
  return context_.origin && stored_.links.front().id.step <= context_.origin_step();
}

double FormChoice::bytes_of_a_slice() const {
  return shares_on_disk(context_) * static_cast<double>(replayable_bytes_) / slice_count;
}

void FormChoice::decide_on_laying(std::uint64_t intervals, std::uint64_t brief_bytes) {
  if (!heeds_room() || !builds_on_origin()) return;
  bool lacks_room_for_whole = false;
  bool lacks_room_for_chain = false;
  if (context_.leads() && replayable_bytes_ > 0) {
    const double link = std::max(given_count(0), least_width_);
    const double link_state =
        shares_on_disk(context_) * static_cast<double>(brief_bytes) / bytes_of_a_slice();
    const double chain = slice_count + (slice_count / link + 3) * link_state;
    const double free = static_cast<double>(context_.disk.free_bytes(context_.folder)) / bytes_of_a_slice();
    const int whole = width_of_whole(context_);
    lacks_room_for_chain = free < chain && free >= whole;  // else the chain is the only chance
    lacks_room_for_whole = free < std::max(whole, slice_count) + chain + 2 * link + spare_margin;
  }
  const std::vector<std::uint64_t> lacks =
      all_reduce(context_.communicator, Channel::main,
                 {lacks_room_for_whole ? 1U : 0U, lacks_room_for_chain ? 1U : 0U}, Reduction::max);
  const std::uint64_t fewest =
      all_reduce(context_.communicator, Channel::main, {intervals}, Reduction::min)[0];
  if (lacks[0] == 0 || lacks[1] != 0 || fewest < 2) return;  // A link never has all slices.
  intervals_to_lay_ = fewest;
  kept_checkpoints_ = kept_wholes_ = 0;  // The first checkpoint never gives its room back.
}

int FormChoice::count_to_lay() const {
  const int first = stored_.next_slice();
  const int missing = std::popcount(stored_.needed_from(0));
  const int usual = given_count(first) > 0 ? given_count(first) : sizes_.count_for_width(first, least_width_);
  const int least = 1 + static_cast<int>(static_cast<std::uint64_t>(missing - 1) / intervals_to_lay_);
  return std::clamp(usual, least, missing);
}

bool FormChoice::lays_last_link() const {
  return is_laying() && count_to_lay() == std::popcount(stored_.needed_from(0));
}

const Chain& FormChoice::lay(Step step) {
  stored_.extend(context_.id_at(step), count_to_lay());
  --intervals_to_lay_;
  kept_slices_ = slices_in(stored_, sizes_);
  restart_timing(step);
  return stored_;
}

void FormChoice::restart_timing(Step step) {
  simulated_ = {};
  timed_replay_time_ = replay_time_.value_or(Duration());
  timed_step_ = step;
}

FormChoice::Form FormChoice::choose(Step step, const SpikeLog& log, bool ends_run,
                                    std::uint64_t brief_bytes) {
  const Room room = find_room(brief_bytes, log.bytes());
  const Votes votes = vote(step, log, room);
  // A branch's first checkpoint was saved under other parameters, which a branch of the branch would not
  // know.
  const bool has_own_anchor = !context_.origin || (log.anchor() > context_.origin_step() && !is_laying());
  const bool leaves_chain = !takes_slices_ && !chain_.empty();
  count_ = has_own_anchor && !leaves_chain ? count_for(votes, width_for_period(log.anchor(), step), ends_run)
                                           : slice_count;
  if (sending_) count_ = 0;
  const bool must_wait = ends_run || is_laying();
  if (lays_last_link()) count_ = count_to_lay();
  intervals_to_lay_ = 0;
  fresh_ = 0;
  is_behind_ = false;
  width_ = count_ == slice_count ? slice_count : sizes_.width_of(slices_from(stored_.next_slice(), count_));
  kept_checkpoints_ = std::min(kept_checkpoints_ + 1, 2);
  kept_wholes_ = count_ == slice_count ? std::min(kept_wholes_ + 1, 2) : 0;
  kept_slices_ = slices_in(stored_, sizes_) + (count_ == slice_count ? 0 : width_) +
                 std::exchange(dropped_slices_, 0) +
                 (sending_ ? sizes_.width_of(sending_->links.back().slices) : 0);
  if (count_ == slice_count) {
    chain_ = {};
    stored_ = {{Link{context_.id_at(step)}}};
  } else if (takes_slices_) {
    if (count_ > 0) {
      Chain& extended =
          !must_wait && is_sent_apart(width_, votes.copying_time) ? sending_.emplace(stored_) : stored_;
      extended.extend(context_.id_at(step), count_);
    }
    choose_fresh(step, votes, room, ends_run);
    chain_ = stored_;
  }
  last_period_ = std::exchange(unsaved_, {});
  expected_replay_ =
      std::chrono::duration_cast<Duration>(replay_of(mean_age(chain_, sizes_, step, false), step));
  if (count_ > 0) restart_timing(step);
  return count_ == slice_count ? Form::whole : Form::brief;
}

/// A single disk sends nothing, so a second level would only make it write more.
bool FormChoice::may_keep_fresh() const {
  const bool is_free = policy_.replayable == Replayable::automatic && given_count(0) == 0;
  return takes_slices_ && context_.sites.count() > 1 && (is_free || policy_.fresh_at_once > 0);
}

Step FormChoice::fresh_age(Step step) const {
  const Duration left = quick_replay(build_, unsaved_);
  const std::chrono::duration<double> each = replay_of(1, step);
  return each * max_step > left ? static_cast<Step>(left / each) : max_step;
}

void FormChoice::choose_fresh(Step step, const Votes& votes, const Room& room, bool ends_run) {
  keeps_all_fresh_ = may_keep_fresh() && votes.fresh_room.fits_all != 0;
  if (!may_keep_fresh()) return stored_.fresh.clear();
  drop_fresh_links(stored_, sizes_, -votes.fresh_room.free_width);
  const double given = policy_.fresh_at_once;
  FreshLimits limits = given > 0 ? FreshLimits{0, given, given}
                                 : FreshLimits{1.0 * votes.fresh_age, 1.0 * least_width_,
                                               1.0 * std::max(most_owed_width, least_width_)};
  // The sent link comes first, also while its copies are still to arrive.
  const double sent = sending_ ? sizes_.width_of(sending_->links.back().slices) : width_;
  const double left = (room.for_both_links - sent) / std::max(1e-6, room_of_fresh(1));
  const std::uint64_t fitting =
      all_reduce(context_.communicator, Channel::main,
                 {static_cast<std::uint64_t>(std::clamp<double>(left, 0, slice_count))}, Reduction::min)[0];
  limits.most_width =
      std::min({limits.most_width, 1.0 * votes.fresh_room.free_width, static_cast<double>(fitting)});
  if (ends_run || limits.most_width < limits.least_width) return;
  // What cannot wait in memory is written in the pause, by one worker at a time. An early save costs less.
  const double held = std::max(limits.least_width,
                               held_width(votes.replayable_bytes / context_.communicator.size()) - width_);
  const bool is_narrowed = policy_.when == CheckpointPolicy::When::automatic && given == 0 &&
                           votes.period > shortest_period(policy_) * 5 / 4 && held < limits.most_width;
  if (is_narrowed) limits.most_width = held;
  fresh_ = choose_fresh_slices(stored_, sizes_, step, limits);
  if (fresh_ != 0) stored_.add_fresh({context_.id_at(step), fresh_});
  is_behind_ = is_narrowed && mean_age(stored_, sizes_, step, true) > tolerated_age * limits.mean_age;
}

/// With fresh links, only a lost disk has this replay, and it goes on while the new disk is filled.
Duration FormChoice::allowed_replay() const {
  if (!keeps_all_fresh_) return longest_replay_;
  Duration allowed = (policy_.may_evict || !policy_.longest_wait_for_copies ? 2 : 1) * copying_time_.value();
  if (policy_.may_evict) {
    if (!takes_shortcuts_ || !shares_out(policy_)) return longest_replay_;
    // All others share the lost machine's replay, and each adds that of its own fresh links.
    const Machine adopters = std::min(context_.sites.count() - 1, most_adopters);
    allowed =
        std::min(allowed, (longest_replay_ - quick_replay(build_, longest_period(policy_) / 2)) * adopters);
  }
  return std::clamp(allowed, longest_replay_, 4 * longest_replay_);
}

void FormChoice::on_link_stored(Duration time) {
  if (chosen_slices() != 0) note_copying(time, width_);
}

void FormChoice::note_copying(Duration time, double width) {
  if (width < 1) return;
  has_stored_slices_ = true;
  last_copying_time_ = std::chrono::duration_cast<Duration>(time * (slice_count / width));
  copying_time_.add(last_copying_time_);
}

bool FormChoice::is_sent_apart(double width, Duration copying_time) const {
  const Duration longest = policy_.longest_wait_for_slices;
  return context_.sites.count() > 1 && (given_count(0) == 0 || longest == Duration()) &&
         copying_time * width / slice_count >= longest;
}

void FormChoice::on_link_sent(Duration time) {
  const Link link = sending_.value().links.back();
  sending_.reset();
  const double width = sizes_.width_of(link.slices);
  const double before = slices_in(stored_, sizes_);
  stored_.extend(link.id, std::popcount(link.slices));
  dropped_slices_ = before + width - slices_in(stored_, sizes_);
  note_copying(time, width);
  // No checkpoint's cost shows it, and a whole one would wait for its copy.
  if (width >= 1) whole_cost_.add(last_copying_time_);
}

/// The replay goes on beside the fetching. Its work grows with each slice that has come, so its last part is
/// left when all are there.
Duration FormChoice::excessive_recovery_of_a_disk() const {
  const auto fetching =
      std::chrono::duration_cast<Duration>(shares_on_busiest_link(context_, policy_) * copying_time_.value());
  const Duration replay =
      shares_out(policy_) ? std::min(expected_replay_, longest_replay_) : expected_replay_;
  const Duration both =
      policy_.longest_wait_for_copies && fetching < 2 * replay
          ? replay + std::chrono::duration_cast<Duration>(fetching * (0.25 * fetching / replay))
          : fetching;
  const Duration recovery = time_to_notice + build_ + both + last_period_;
  const bool is_by_fetching = fetching > longest_replay_on(policy_, 1, build_);
  return is_by_fetching && recovery > policy_.longest_recovery ? recovery : Duration();
}

std::chrono::duration<double> FormChoice::replay_of(double steps, Step now) const {
  const Duration timed =
      replay_time_ > timed_replay_time_ ? replay_time_.value() - timed_replay_time_ : simulated_;
  return timed * (steps / std::max<Step>(1, now - timed_step_));
}

/// Beside all slices, a disk holds the link that only the older checkpoint needs, and the new one. So a cycle
/// that could not be completed is not begun, and leaves the room to the record.
FormChoice::Room FormChoice::find_room(std::uint64_t brief_bytes, std::uint64_t log_bytes) {
  if (!heeds_room() || !context_.leads() || replayable_bytes_ == 0) return {};
  const double shares = shares_on_disk(context_);
  const double slice_bytes = bytes_of_a_slice();
  const std::uint64_t free_bytes = context_.disk.free_bytes(context_.folder);
  // One slice is held back, since a link also has spikes, and its slices may be larger than the mean.
  const double free = static_cast<double>(free_bytes) - slice_bytes -
                      (3 - kept_checkpoints_) * shares * static_cast<double>(brief_bytes);
  const Machine sites = context_.sites.count();
  // From here on, room is counted in slices.
  const int whole = width_of_whole(context_);
  const double beside_chain = free / slice_bytes + kept_slices_ - slice_count;
  const double beside_chain_and_whole = beside_chain + kept_wholes_ * whole - std::max(whole, slice_count);
  const double spare = kept_wholes_ > 0 ? beside_chain_and_whole : beside_chain;
  const double kept_fresh = room_of_fresh(width_of_fresh(stored_, sizes_));
  // What a disk holds after one is evicted. Of an even number, the opposite one can then take no copies.
  const double growth = sites > 2 ? 1 + 2.0 / (sites % 2 == 0 ? sites - 2 : sites) : 1;
  // Once a checkpoint is kept, its links stay beside the next cycle's.
  const double for_keeping = policy_.keep_period > 0 ? slice_count + 2 * least_width_ : 0;
  const FreshRoom for_fresh = room_for_fresh(spare - for_keeping, growth);
  // Beside its slices, each of the two links holds a brief checkpoint's items. All three may hold the log.
  const double beside_slices = shares * static_cast<double>(2 * brief_bytes + 3 * log_bytes);
  const double for_both = (free - beside_slices) / slice_bytes - for_keeping;
  if (given_count(0) > 0) {
    Room room = room_for_given_counts(free / slice_bytes + 1, spare + 1, slice_bytes);
    room.for_fresh_links = for_fresh;
    room.for_both_links = for_both;
    return room;
  }
  // A wide link can wait for one more save, which frees the link that only the older checkpoint needs.
  const double needed = std::max<double>(2 * least_width, std::ceil(sizes_.widest()));
  // Each link also holds the neurons' own state, so the least room by this count may not last for a cycle.
  lacking_bytes_ =
      spare < needed ? static_cast<std::uint64_t>((needed + spare_margin - spare) * slice_bytes) : 0;
  // A long log outgrows the slice that is held back.
  const double for_link = free - std::max(0.0, shares * static_cast<double>(log_bytes) - slice_bytes);
  const double utmost = for_link < least_width * slice_bytes ? 0 : std::min(spare, for_link / slice_bytes);
  // Wider links leave half of the spare room to a recovery on fewer machines.
  const double width =
      spare < needed ? 0 : std::max<double>(least_width_, std::min((spare + kept_fresh) / 4, utmost));
  // Unless they are owed, they leave all that it takes to go on without one disk.
  const double unowed = std::max<double>(least_width_, ((spare + slice_count) / growth - slice_count) / 2);
  const auto in_slices = [](double count) {
    return static_cast<int>(std::clamp<double>(count, 0, slice_count));
  };
  // Whole checkpoints may become dear, or the record may take their room. So they end while slices still fit.
  return {in_slices(width),
          in_slices(std::min(width, unowed)),
          free >= (3 - kept_wholes_) * whole * slice_bytes &&
              beside_chain_and_whole >= 2 * least_width_ + spare_margin,
          in_slices(utmost),
          for_fresh,
          for_both};
}

double FormChoice::room_of_fresh(double width) const {
  return width * sources_on_disk(context_, {}) / std::max(1.0, sources_in_slices(context_));
}

/// They leave the chain its own room. An eviction gains from them only if its copies fit beside them too.
FreshRoom FormChoice::room_for_fresh(double spare, double growth) const {
  double others = 2 * least_width_ + spare_margin;
  if (policy_.may_evict && takes_shortcuts_) others += (growth - 1) * (slice_count + 2 * least_width_);
  const double free = (spare - others) / std::max(1e-6, room_of_fresh(1));
  const double widest = std::max({most_owed_width, least_width_, given_count(0), policy_.fresh_at_once});
  return {static_cast<int>(std::floor(std::clamp<double>(free, -4 * slice_count, slice_count))),
          free + width_of_fresh(stored_, sizes_) >= slice_count + 2 * widest ? 1 : 0};
}

/// Narrower links would break what the policy says, so it is all or nothing.
FormChoice::Room FormChoice::room_for_given_counts(double free, double spare, double slice_bytes) {
  const int first = stored_.next_slice();
  const int second = (first + given_count(first)) % slice_count;
  const double next = sizes_.width_of(slices_from(first, given_count(first)));
  const double both = next + sizes_.width_of(slices_from(second, given_count(second)));
  const double lack = std::max(next - free, both - spare);
  lacking_bytes_ = lack > 0 ? static_cast<std::uint64_t>((lack + spare_margin) * slice_bytes) : 0;
  return {.width = lack > 0 ? 0 : slice_count};
}

int FormChoice::given_count(int first) const {
  const int links = std::min(policy_.checkpoints_per_cycle, slice_count);
  if (links <= 0) return std::min(policy_.slices_at_once, slice_count);
  return links == 1 ? slice_count : sizes_.count_in_cycle(first, links);
}

FormChoice::Votes FormChoice::vote(Step step, const SpikeLog& log, Room room) const {
  const auto width_of = [](double share) {
    return static_cast<int>(std::lround(std::min(share, 1.0) * slice_count));
  };
  const Duration cost = whole_cost_.value();
  const double owed = replay_of(step - log.anchor(), step) / (2 * allowed_replay());  // the oldest slice's
  const Votes own{
      .log_bytes = log.bytes(),
      .replayable_bytes = replayable_bytes_,
      .owed_width = bounds_recovery(policy_) && !goes_on_ ? width_of(owed) : 0,
      .cheap_width = cost <= Cadence::harmless_cost && room.for_whole_checkpoints
                         ? slice_count
                         : std::min(room.unowed_width, width_of(simulated_ * cheap_share(policy_) / cost)),
      .fitting_width = room.width,
      .utmost_width = room.utmost_width,
      .fresh_age = fresh_age(step),
      .fresh_room = room.for_fresh_links,
      .copying_time = std::max(copying_time_.value(), last_copying_time_),
      .period = unsaved_};
  return reduce_lists(context_.communicator, Channel::main, std::vector{own},
                      [](auto& total, const auto& other) {
                        const Votes& a = total.at(0);
                        const Votes& b = other.at(0);
                        total[0] = {a.log_bytes + b.log_bytes,
                                    a.replayable_bytes + b.replayable_bytes,
                                    std::max(a.owed_width, b.owed_width),
                                    std::min(a.cheap_width, b.cheap_width),
                                    std::min(a.fitting_width, b.fitting_width),
                                    std::min(a.utmost_width, b.utmost_width),
                                    std::min(a.fresh_age, b.fresh_age),
                                    {std::min(a.fresh_room.free_width, b.fresh_room.free_width),
                                     std::min(a.fresh_room.fits_all, b.fresh_room.fits_all)},
                                    std::max(a.copying_time, b.copying_time),
                                    std::max(a.period, b.period)};
                      })[0];
}

int FormChoice::width_for_period(Step anchor, Step step) const {
  if (policy_.base_period == 0) return 0;
  // Without slices, all of the state is due at each multiple.
  const std::uint64_t pieces = takes_slices_ ? slice_count : 1;
  const std::uint64_t due = pieces * step / policy_.base_period - pieces * anchor / policy_.base_period;
  return static_cast<int>(std::min(due, pieces) * slice_count / pieces);
}

int FormChoice::count_for(const Votes& votes, int asked_width, bool ends_run) const {
  if (const int given = given_count(stored_.next_slice()); takes_slices_ && given > 0)
    return votes.fitting_width > 0 ? given : 0;
  const bool is_free = policy_.replayable == Replayable::automatic;
  if (is_free && votes.cheap_width == slice_count) return slice_count;
  const std::uint64_t long_log = std::max(votes.replayable_bytes / replayable_per_log_byte,
                                          least_long_log_bytes * context_.communicator.size());
  if (votes.log_bytes > long_log && !ends_run && !(takes_slices_ && bounds_recovery(policy_)))
    asked_width = slice_count;
  if (!takes_slices_)
    return votes.owed_width >= slice_count / 2 || (asked_width > 0 && !ends_run) ? slice_count : 0;
  // All wait for the last save, so it takes slices only where short commands would otherwise never store any.
  const int left_over = std::max(has_stored_slices_ ? 0 : votes.owed_width, asked_width);
  if (ends_run && std::min(left_over, votes.fitting_width) <= most_owed_width) return 0;
  int width = votes.owed_width;
  if (policy_.when == CheckpointPolicy::When::automatic)
    width = std::min(width, std::max(most_owed_width, least_width_));
  width = std::max(width, asked_width);
  // What a link costs that is sent apart shows in no checkpoint's cost.
  if (is_free && !ends_run && !is_sent_apart(std::max(width, votes.cheap_width), votes.copying_time))
    width = std::max(width, votes.cheap_width);
  width = std::min(width, votes.fitting_width);
  if (width < least_width_) return 0;
  if (std::min(width, asked_width) == slice_count) return slice_count;
  const int first = stored_.next_slice();
  int count = sizes_.count_for_width(first, width);
  while (sizes_.width_of(slices_from(first, count)) > votes.utmost_width) --count;
  return count;
}

}  // namespace spikemux::checkpoint
