#include "checkpoint/recovery/chain_mending.hpp"

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/second_sites.hpp"
#include "checkpoint/epoch/site_pairs.hpp"
#include "checkpoint/recovery/apart_notes.hpp"
#include "checkpoint/recovery/obstacles.hpp"
#include "checkpoint/recovery/part_transfer.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

/// Those that go to the process which wrote them come first, since its replay waits for them.
enum class Way { home, elsewhere };

struct CopyPlan {
  std::vector<std::vector<Transfer>> transfers;  ///< By link, at least one for each of its lone parts.
  /// By link, the parts that need a note, and of which this site has or gets a file.
  std::vector<std::vector<Rank>> noted;
  /// Some disk has no room for the copies beside the replay's scratch files.
  bool waits_for_replay = false;
};

bool has_same_ranks(const Context& context, const Link& link) {
  return link.id.parts == context.communicator.size();
}

bool belongs_at_home(const Context& context, const Link& link, const PartSurvey& parts, Rank part) {
  return context.sites.count() > 1 && has_same_ranks(context, link) &&
         !parts.places[part].sites.contains(context.sites.of(part));
}

bool is_on_any(const Context& context, Rank rank, std::span<const Machine> sites) {
  return std::ranges::count(sites, context.sites.of(rank)) > 0;
}

/// Where a save would put the missing file. Nowhere for a link of other ranks.
std::vector<Rank> usual_holder(const Context& context, const Link& link, const PartSurvey& parts, Rank part) {
  if (!has_same_ranks(context, link)) return {};
  if (belongs_at_home(context, link, parts, part)) return {part};
  return {context.ring.layout_for(link).holders_for(part).front()};
}

struct MissingFile {
  std::size_t link = 0;
  LonePart lone;
  SiteSet held;
  std::uint64_t bytes = 0;
  std::vector<Rank> to;
};

/// Gives each file of other ranks the roomiest site that is apart from its own, whether or not it fits there.
/// So the rule for a usual holder applies to it. False if there is no such file.
bool choose_holders_apart(const Context& context, std::span<MissingFile> files,
                          std::vector<std::uint64_t> room) {
  bool has_chosen = false;
  // Disks that could take all count as equally roomy, so that they share the receiving.
  std::uint64_t all_bytes = 0;
  for (const MissingFile& file : files) all_bytes += file.bytes;
  for (std::uint64_t& each : room) each = std::min(each, 2 * all_bytes);
  for (MissingFile& file : files) {
    if (!file.to.empty()) continue;
    const std::vector<Machine> apart = substitutes_for(context.ring, file.held, room, 0);
    if (apart.size() != 1) continue;
    file.to = {examiner_of(context.sites.ranks_on(apart[0]), file.lone.part)};
    room[apart[0]] -= std::min(room[apart[0]], file.bytes);
    has_chosen = true;
  }
  return has_chosen;
}

/// Sends the `files` that have no place yet where there is most room. Those that would fill their disk go
/// elsewhere only if that is as safe. Takes each from the `room` of its site. False if all kept their places.
bool place_files(const Context& context, std::span<MissingFile> files, std::span<std::uint64_t> room) {
  const Machines& sites = context.sites;
  const auto take = [&](const MissingFile& file) {
    for (const Rank to : file.to) room[sites.of(to)] -= std::min(room[sites.of(to)], file.bytes);
  };
  std::vector<std::uint64_t> load(room.size());
  for (const MissingFile& file : files) {
    for (const Rank to : file.to) load[sites.of(to)] += file.bytes;
  }
  // A disk of the planned size never counts as too small.
  std::vector<std::uint64_t> spared(room.size());
  for (Machine site = 0; site < sites.count(); ++site) {
    if (load[site] + working_room(load[site]) / 2 > room[site]) spared[site] = 2 * working_room(load[site]);
  }
  std::vector<MissingFile*> homeless;
  for (MissingFile& file : files) {
    const auto has_room = [&](Rank to) {
      return spared[sites.of(to)] == 0 || room[sites.of(to)] >= file.bytes + spared[sites.of(to)];
    };
    std::ranges::any_of(file.to, has_room) ? take(file) : homeless.push_back(&file);
  }
  bool has_placed = false;
  for (MissingFile* file : homeless) {
    const Rank from = file->lone.supplier;
    std::vector<Rank> others;
    if (file->to.empty()) {  // spread_chain() then moves these apart
      others = {rank_at(sites, from, SecondSites(room).choose_distance(sites.of(from), file->bytes))};
    } else {
      const std::uint64_t least_room = file->bytes + spared[sites.of(file->to.front())];
      for (const Machine site : substitutes_for(context.ring, file->held, room, least_room))
        others.push_back(examiner_of(sites.ranks_on(site), file->lone.part));
    }
    has_placed = has_placed || !others.empty();
    if (!others.empty()) file->to = std::move(others);
    take(*file);
  }
  return has_placed;
}

/// Whether it goes into the rack of the part's other file, though one site would be apart from that. So it is
/// with a usual holder, if the other file has gone to a substitute.
bool lands_close(const Context& context, const MissingFile& file, std::span<const std::uint64_t> room) {
  SiteSet sites = file.held;
  for (const Rank to : file.to) sites.add(context.sites.of(to));
  return !context.ring.are_apart(sites.all()) &&
         substitutes_for(context.ring, file.held, room, 0).size() == 1;
}

/// Collective, on several sites. The parts of today's ranks go where a save would put them, and the others
/// where there is room. The `full` sites have none, whatever their disks say.
CopyPlan plan_copies(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                     std::span<const Machine> full, Machine former_sites) {
  const Machine sites = context.sites.count();
  CopyPlan plan{std::vector<std::vector<Transfer>>(links.size()),
                std::vector<std::vector<Rank>>(links.size())};
  std::vector<MissingFile> files;
  std::vector<std::uint64_t> bytes(
      sites);  // each site's free room, the size of each file, and the former sites
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    for (const LonePart lone : links[nth].lone) {
      files.push_back({.link = nth,
                       .lone = lone,
                       .held = links[nth].places[lone.part].sites,
                       .to = usual_holder(context, chain.links[nth], links[nth], lone.part)});
      bytes.push_back(lone.supplier == context.rank() ? supplied_bytes(context.disk, links[nth], lone.part)
                                                      : 0);
    }
  }
  if (files.empty()) return plan;

  if (context.leads() && !is_on_any(context, context.rank(), full))
    bytes[context.site()] = context.disk.free_bytes(context.folder);
  bytes.push_back(former_sites);
  bytes = all_reduce(context.communicator, checkpoint_channel, bytes, Reduction::max);
  for (std::size_t nth = 0; nth < files.size(); ++nth) files[nth].bytes = bytes[sites + nth];
  const std::span<std::uint64_t> room = std::span(bytes).first(sites);
  // With another number of sites and no choice of partners, spread_chain() pairs the files anew, and these
  // places are only a stopover.
  const bool has_same_sites = bytes.back() == sites;
  const bool has_chosen = (has_same_sites || context.ring.scatters()) &&
                          choose_holders_apart(context, files, {room.begin(), room.end()});
  const bool needs_scratch = place_files(context, files, room) || has_chosen;
  for (const MissingFile& file : files) {
    bool is_here = file.held.contains(context.site());
    for (const Rank to : file.to) {
      plan.transfers[file.link].push_back({file.lone.part, file.lone.supplier, to});
      is_here = is_here || context.sites.of(to) == context.site();
    }
    const bool is_tripled = file.held.all().size() + file.to.size() > 2;
    if (is_here && (is_tripled || (has_same_sites && lands_close(context, file, room))))
      plan.noted[file.link].push_back(file.lone.part);
  }
  // A replay holds two links at a time. The third allows for uneven shares.
  const Link& most_split =
      *std::ranges::max_element(chain.links, {}, [](const Link& link) { return link.id.parts; });
  const std::uint64_t link_bytes =
      std::ranges::max(files, {}, &MissingFile::bytes).bytes * most_split.id.parts;
  const std::uint64_t scratch_bytes = 3 * link_bytes / sites;
  plan.waits_for_replay = needs_scratch && SecondSites(room).least_room() < scratch_bytes;
  return plan;
}

/// The jobs that go on side by side. An error of one ends the others, which may be waiting for peers.
class Mending {
 public:
  Mending(const Context& context, const Chain& chain, std::span<const PartSurvey> links, Machine former_sites)
      : context_(context),
        chain_(chain),
        links_(links),
        former_sites_(former_sites),
        mended_links_(links.begin(), links.end()),
        has_come_home_(links.size()) {}

  std::vector<PartSurvey> run(const std::function<void(const LinkFiles&)>& replay) {
    Scheduler& scheduler = context_.communicator.scheduler();
    std::array tasks{scheduler.spawn([&] { attempt([&] { copy_files(); }); }),
                     scheduler.spawn([&] { attempt([&] { check_files(); }); })};
    attempt([&] {
      replay({std::bind_front(&Mending::await_link, this), std::bind_front(&Mending::begin_fetch, this),
              std::bind_front(&Mending::await_fetch, this)});
    });
    has_replayed_ = true;
    replay_news_->notify();
    tasks = {};
    rethrow_error();
    return std::move(mended_links_);
  }

 private:
  void attempt(const std::function<void()>& job) {
    std::exception_ptr error;
    try {
      return job();
    } catch (...) {
      error = std::current_exception();
    }
    error = unless_overtaken(context_, error);
    if (const std::lock_guard lock(mutex_); !first_error_) first_error_ = error;
    news_->notify();
    spread_failure(context_.communicator, error);
  }

  void rethrow_error() {
    if (const std::lock_guard lock(mutex_); first_error_) std::rethrow_exception(first_error_);
  }

  void copy_files() {
    context_.communicator.barrier(checkpoint_channel);  // every folder now has a mark
    if (context_.sites.count() == 1) return copy_on_one_site();
    make_plan();
    fetch_for_replay();
    for (std::size_t nth = 0; nth < links_.size(); ++nth) {
      copy_where_room_is(nth, Way::home);
      has_come_home_[nth] = !has_parts_away(nth, mended_links_[nth]);
      ++mended_;
      news_->notify();
    }
    if (full_.empty()) copy_all_at_once();
    for (std::size_t nth = 0; nth < links_.size(); ++nth) copy_where_room_is(nth, Way::elsewhere);
  }

  void copy_on_one_site() {
    for (std::size_t nth = 0; nth < links_.size(); ++nth) {
      const Link& link = chain_.links[nth];
      for (const auto [part, supplier] : links_[nth].lone) {
        if (supplier == context_.rank()) keep_anchor_twice(context_, link.id, part, link.kind());
      }
    }
  }

  void make_plan() {
    for (;;) {
      plan_ = plan_copies(context_, chain_, mended_links_, full_, former_sites_);
      if (std::ranges::all_of(plan_.transfers, &std::vector<Transfer>::empty)) return;
      Obstacles obstacles;
      if (context_.leads() && !is_on_any(context_, context_.rank(), full_)) {
        for (std::size_t nth = 0; nth < links_.size(); ++nth)
          obstacles.attempt([&] { note_as_apart(context_, chain_.links[nth], plan_.noted[nth]); });
      }
      const std::vector<Machine> found = obstacles.sites(context_);
      if (found.empty()) return;
      full_.insert(full_.end(), found.begin(), found.end());
    }
  }

  /// A file that meets an obstacle goes to other sites. If only such sites would do, a failure stops the run.
  void copy_where_room_is(std::size_t nth, Way way) {
    const Link& link = chain_.links[nth];
    PartSurvey& parts = mended_links_[nth];
    const auto is_to_full_site = [&](const Transfer& each) { return is_on_any(context_, each.to, full_); };
    const auto has_to_wait = [&](const Transfer& each) {
      const bool goes_home = each.to == each.part && has_same_ranks(context_, link);
      return way == Way::home && (!goes_home || is_to_full_site(each));
    };
    for (;;) {
      std::vector<Transfer> transfers = plan_.transfers[nth];
      std::erase_if(transfers, has_to_wait);
      if (transfers.empty()) return;
      if (way == Way::elsewhere && plan_.waits_for_replay) await_replay();
      std::vector<Machine> found;
      if (std::ranges::any_of(transfers, is_to_full_site)) {
        transfer_parts(context_, link, parts, transfers);
      } else {
        found = offer_parts(context_, link, parts, transfers);
      }
      note_copies(nth, transfers, found);
      if (found.empty()) return;
      plan_without(found);
    }
  }

  /// Each link's lone files lie on other disks. What meets an obstacle is left to copy_where_room_is().
  void copy_all_at_once() {
    std::vector<LinkTransfers> all;
    for (std::size_t nth = 0; nth < links_.size(); ++nth)
      all.push_back({chain_.links[nth], &mended_links_[nth], plan_.transfers[nth]});
    if (std::ranges::all_of(plan_.transfers, &std::vector<Transfer>::empty)) return;
    if (plan_.waits_for_replay) await_replay();
    const std::vector<Machine> found = offer_parts(context_, all);
    for (std::size_t nth = 0; nth < links_.size(); ++nth) note_copies(nth, all[nth].transfers, found);
    if (!found.empty()) plan_without(found);
  }

  void note_copies(std::size_t nth, std::span<const Transfer> transfers, std::span<const Machine> refusing) {
    PartSurvey& parts = mended_links_[nth];
    const auto is_done = [&](const auto& missing) {
      const auto is_its = [&](const Transfer& each) { return each.part == missing.part; };
      const auto is_refused = [&](const Transfer& each) {
        return is_its(each) && is_on_any(context_, each.to, refusing);
      };
      return std::ranges::any_of(transfers, is_its) && std::ranges::none_of(transfers, is_refused);
    };
    std::erase_if(parts.lone, is_done);
    std::erase_if(plan_.transfers[nth], is_done);
    // Of a part's two transfers, one may have arrived.
    for (LonePart& lone : parts.lone) lone.supplier = parts.places[lone.part].supplier;
  }

  void plan_without(std::span<const Machine> sites) {
    full_.insert(full_.end(), sites.begin(), sites.end());
    make_plan();
  }

  bool has_parts_away(std::size_t nth, const PartSurvey& parts) const {
    return std::ranges::any_of(parts.lone, [&](LonePart each) {
      return belongs_at_home(context_, chain_.links[nth], parts, each.part);
    });
  }

  void await_replay() {
    while (!has_replayed_) replay_news_->wait(std::chrono::hours(1));
    rethrow_error();
  }

  /// The shards that have moved come first, since the replay waits for them and they lie on the same disks.
  void fetch_for_replay() {
    while (!has_replayed_ && !has_begun_) replay_news_->wait(std::chrono::hours(1));
    rethrow_error();
    if (!fetch_) return;
    std::exchange(fetch_, {})(checkpoint_channel, [&](std::size_t links) {
      fetched_ = links;
      news_->notify();
    });
  }

  bool begin_fetch(LinkFiles::Fetch fetch) {
    if (has_begun_ || context_.sites.count() == 1 || can_be_shut_out()) return false;
    fetch_ = std::move(fetch);
    has_begun_ = true;
    replay_news_->notify();
    return true;
  }

  void await_fetch(std::size_t links) {
    for (; fetched_ < links; news_->wait(std::chrono::hours(1))) rethrow_error();
  }

  /// A peer that goes on into a call of the application's could shut out the task that sends.
  bool can_be_shut_out() const { return context_.communicator.impl().member.can_be_shut_out(); }

  void check_files() {
    for (const PartSurvey& parts : links_) {
      for (const Path& file : parts.unchecked) {
        rethrow_error();
        verify_and_sync(context_.disk, file);
      }
    }
  }

  PartSurvey await_link(std::size_t nth) {
    if (!has_begun_.exchange(true)) replay_news_->notify();
    PartSurvey parts = links_[nth];
    if (!parts.can_come_home || can_be_shut_out()) return parts;
    if (has_parts_away(nth, parts)) {
      for (; mended_ <= nth; news_->wait(std::chrono::hours(1))) rethrow_error();
      if (!has_come_home_[nth]) return parts;
    }
    if (!parts.own) {
      const Link& link = chain_.links[nth];
      parts.own = context_.folder_of(link.id, link.kind()) / PartName{context_.rank()}.name();
    }
    parts.supplied = {*parts.own};
    return parts;
  }

  const Context& context_;
  const Chain& chain_;
  std::span<const PartSurvey> links_;
  Machine former_sites_;
  std::vector<PartSurvey> mended_links_;  // the copying task's
  std::vector<Machine> full_;             // likewise
  CopyPlan plan_;                         // likewise
  std::deque<bool> has_come_home_;        // by link, for the first `mended_`
  std::unique_ptr<Signal> news_ = context_.communicator.scheduler().make_signal();
  std::atomic<std::size_t> mended_ = 0;
  std::unique_ptr<Signal> replay_news_ = context_.communicator.scheduler().make_signal();
  LinkFiles::Fetch fetch_;               // the replay's, until it has begun
  std::atomic<bool> has_begun_ = false;  // the replay, with a link or a fetch
  std::atomic<std::size_t> fetched_ = 0;
  std::atomic<bool> has_replayed_ = false;
  std::mutex mutex_;
  std::exception_ptr first_error_;
};

}  // namespace

std::vector<PartSurvey> mend_chain(const Context& context, const Chain& chain,
                                   std::span<const PartSurvey> links, Machine former_sites,
                                   const std::function<void(const LinkFiles&)>& replay) {
  if (!links.empty()) return Mending(context, chain, links, former_sites).run(replay);
  replay({});
  return {};
}

}  // namespace spikemux::checkpoint
