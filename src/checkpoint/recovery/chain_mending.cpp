#include "checkpoint/recovery/chain_mending.hpp"

#include <algorithm>
#include <atomic>
#include <deque>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/recovery/apart_notes.hpp"
#include "checkpoint/recovery/copy_plan.hpp"
#include "checkpoint/recovery/obstacles.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

/// Those that go to the process which wrote them come first, since its replay waits for them.
enum class Way { home, elsewhere };

class Mending {
 public:
  Mending(const Context& context, SideJobs& jobs, const Chain& chain, std::span<const PartSurvey> links,
          Machine former_sites)
      : context_(context),
        jobs_(jobs),
        chain_(chain),
        links_(links),
        former_sites_(former_sites),
        mended_links_(links.begin(), links.end()),
        has_come_home_(links.size()) {}

  MendedChain run(const std::function<void(const LinkFiles&)>& replay,
                  const std::function<void()>& meanwhile) {
    if (!links_.empty()) {
      jobs_.spawn([&] { copy_files(); });
      jobs_.spawn([&] { check_files(); });
    }
    jobs_.attempt([&] {
      replay({std::bind_front(&Mending::await_link, this), std::bind_front(&Mending::begin_fetch, this),
              std::bind_front(&Mending::await_fetch, this)});
    });
    has_replayed_ = true;
    replay_news_->notify();
    jobs_.attempt(meanwhile);
    jobs_.join();
    jobs_.rethrow_error();
    return {std::move(mended_links_), std::move(plan_.pairs)};
  }

 private:
  void copy_files() {
    context_.communicator.barrier(checkpoint_channel);  // every folder now has a mark
    if (context_.sites.count() == 1) return copy_on_one_site();
    make_plan();
    fetch_for_replay();
    for (std::size_t nth = 0; nth < links_.size(); ++nth) {
      copy_where_room_is(nth, Way::home);
      has_come_home_[nth] = !has_parts_away(nth, mended_links_[nth]);
      ++mended_;
      jobs_.notify();
    }
    if (full_.empty()) copy_all_at_once();
    for (std::size_t nth = 0; nth < links_.size(); ++nth) copy_where_room_is(nth, Way::elsewhere);
    pass_files_on();
  }

  /// What meets an obstacle is left to spread_chain().
  void pass_files_on() {
    std::vector<LinkTransfers> all;
    for (std::size_t nth = 0; nth < plan_.pairs.size(); ++nth) {
      all.push_back({chain_.links[nth], &mended_links_[nth], {}});
      for (Rank part = 0; part < plan_.pairs[nth].size(); ++part) {
        const auto& [sites, supplier] = mended_links_[nth].places[part];
        for (const Machine site : plan_.pairs[nth][part].all()) {
          if (!sites.contains(site))
            all.back().transfers.push_back(
                {part, supplier, examiner_of(context_.sites.ranks_on(site), part)});
        }
      }
    }
    offer_parts(context_, std::move(all), jobs_.pace());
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
        found = offer_parts(context_, {{link, &parts, transfers}}, jobs_.pace());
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
    const std::vector<Machine> found = offer_parts(context_, all, jobs_.pace());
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
    jobs_.rethrow_error();
  }

  /// The shards that have moved come first, since the replay waits for them and they lie on the same disks.
  void fetch_for_replay() {
    while (!has_replayed_ && !has_begun_) replay_news_->wait(std::chrono::hours(1));
    jobs_.rethrow_error();
    if (!fetch_) return;
    std::exchange(fetch_, {})(checkpoint_channel, [&](std::size_t links, std::size_t least_wanted) {
      if (fetched_.exchange(links) != links) jobs_.notify();
      while (!has_replayed_ && wanted_ < least_wanted) replay_news_->wait(std::chrono::hours(1));
      jobs_.rethrow_error();
      return std::max<std::size_t>(wanted_, least_wanted);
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
    wanted_ = links;
    replay_news_->notify();
    jobs_.await([&] { return fetched_ >= links; });
  }

  /// A peer that goes on into a call of the application's could shut out the task that sends.
  bool can_be_shut_out() const { return context_.communicator.impl().member.can_be_shut_out(); }

  void check_files() {
    for (const PartSurvey& parts : links_) {
      for (const Path& file : parts.unchecked) {
        jobs_.rethrow_error();
        verify_and_sync(context_.disk, file);
      }
    }
  }

  PartSurvey await_link(std::size_t nth) {
    if (!has_begun_.exchange(true)) replay_news_->notify();
    PartSurvey parts = links_[nth];
    if (!parts.can_come_home || can_be_shut_out()) return parts;
    if (has_parts_away(nth, parts)) {
      jobs_.await([&] { return mended_ > nth; });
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
  SideJobs& jobs_;
  const Chain& chain_;
  std::span<const PartSurvey> links_;
  Machine former_sites_;
  std::vector<PartSurvey> mended_links_;  // the copying task's
  std::vector<Machine> full_;             // likewise
  CopyPlan plan_;                         // likewise
  std::deque<bool> has_come_home_;        // by link, for the first `mended_`
  std::atomic<std::size_t> mended_ = 0;
  std::unique_ptr<Signal> replay_news_ = context_.communicator.scheduler().make_signal();
  LinkFiles::Fetch fetch_;               // the replay's, until it has begun
  std::atomic<bool> has_begun_ = false;  // the replay, with a link or a fetch
  std::atomic<std::size_t> fetched_ = 0;
  std::atomic<std::size_t> wanted_ = 0;  // by the replay, of that fetch's links
  std::atomic<bool> has_replayed_ = false;
};

}  // namespace

MendedChain mend_chain(const Context& context, SideJobs& jobs, const Chain& chain,
                       std::span<const PartSurvey> links, Machine former_sites,
                       const std::function<void(const LinkFiles&)>& replay,
                       const std::function<void()>& meanwhile) {
  return Mending(context, jobs, chain, links, former_sites).run(replay, meanwhile);
}

}  // namespace spikemux::checkpoint
