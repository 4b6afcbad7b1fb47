#include "checkpoint/recovery/chain_mending.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/second_sites.hpp"
#include "checkpoint/recovery/part_transfer.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

/// Those that go to the process which wrote them come first, since its replay waits for them.
enum class Way { home, elsewhere };

struct CopyPlan {
  /// By link, and then in the order of its lone parts: how many places after its supplier a part of other
  /// ranks is copied.
  std::vector<std::vector<Machine>> distances;
  /// Some disk has no room for the copies beside the replay's scratch files.
  bool waits_for_replay = false;
};

bool has_same_ranks(const Context& context, const Link& link) {
  return link.id.parts == context.communicator.size();
}

std::vector<Transfer> plan_transfers(const Context& context, const Link& link, std::span<const LonePart> lone,
                                     std::span<const Machine> distances, Way way) {
  const Machines& sites = context.sites;
  std::vector<Transfer> transfers;
  for (std::size_t nth = 0; nth < lone.size(); ++nth) {
    const auto [part, from] = lone[nth];
    const bool goes_home = has_same_ranks(context, link) && sites.of(part) != sites.of(from);
    if (goes_home != (way == Way::home)) continue;
    const Rank elsewhere = has_same_ranks(context, link) ? context.ring.holder_for(part, Spacing::opposite)
                                                         : rank_at(sites, from, distances[nth]);
    transfers.push_back({part, from, goes_home ? part : elsewhere});
  }
  return transfers;
}

/// Collective. The parts of today's ranks go where a save would put them, and the others where there is room.
/// The `full` sites have none, whatever their disks say.
CopyPlan plan_copies(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                     std::span<const Machine> full) {
  const Machine sites = context.sites.count();
  CopyPlan plan;
  auto& distances = plan.distances;
  std::vector<std::size_t> of_other_ranks;
  std::vector<std::uint64_t> bytes(sites);  // each site's free room, and then the size of each such file
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    distances.emplace_back(links[nth].lone.size());
    if (sites == 1 || has_same_ranks(context, chain.links[nth])) continue;
    of_other_ranks.push_back(nth);
    for (const auto [part, supplier] : links[nth].lone)
      bytes.push_back(supplier == context.rank() ? supplied_bytes(context.disk, links[nth], part) : 0);
  }
  if (bytes.size() == sites) return plan;

  if (context.leads() && std::ranges::count(full, context.site()) == 0)
    bytes[context.site()] = context.disk.free_bytes(context.folder);
  bytes = all_reduce(context.communicator, checkpoint_channel, bytes, Reduction::max);
  SecondSites second_sites{std::span(bytes).first(sites)};
  std::size_t next = sites;
  for (const std::size_t nth : of_other_ranks) {
    for (std::size_t i = 0; i < distances[nth].size(); ++i)
      distances[nth][i] =
          second_sites.choose_distance(context.sites.of(links[nth].lone[i].supplier), bytes[next++]);
  }
  // A replay holds two links at a time. The third allows for uneven shares.
  const Link& most_split =
      *std::ranges::max_element(chain.links, {}, [](const Link& link) { return link.id.parts; });
  const std::uint64_t link_bytes = std::ranges::max(std::span(bytes).subspan(sites)) * most_split.id.parts;
  plan.waits_for_replay = second_sites.least_room() < 3 * link_bytes / sites;
  return plan;
}

void mend_link(const Context& context, const Link& link, PartSurvey& parts,
               std::span<const Machine> distances, Way way) {
  if (context.sites.count() > 1) {
    transfer_parts(context, link, parts, plan_transfers(context, link, parts.lone, distances, way));
  } else if (way == Way::elsewhere) {
    for (const auto [part, supplier] : parts.lone) {
      if (supplier == context.rank()) keep_anchor_twice(context, link.id, part, link.kind());
    }
  }
}

/// The jobs that go on side by side. An error of one ends the others, which may be waiting for peers.
class Mending {
 public:
  Mending(const Context& context, const Chain& chain, std::span<const PartSurvey> links)
      : context_(context), chain_(chain), links_(links), mended_links_(links.begin(), links.end()) {}

  std::vector<PartSurvey> run(const std::function<void(const LinkFiles&)>& replay) {
    Scheduler& scheduler = context_.communicator.scheduler();
    std::array tasks{scheduler.spawn([&] { attempt([&] { copy_files(); }); }),
                     scheduler.spawn([&] { attempt([&] { check_files(); }); })};
    attempt([&] { replay(std::bind_front(&Mending::await_link, this)); });
    has_replayed_ = true;
    end_of_replay_->notify();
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
    CopyPlan plan = plan_copies(context_, chain_, links_, full_);
    for (const Way way : {Way::home, Way::elsewhere}) {
      if (way == Way::elsewhere && plan.waits_for_replay) await_replay();
      for (std::size_t nth = 0; nth < links_.size(); ++nth) {
        if (way == Way::elsewhere && context_.sites.count() > 1 &&
            !has_same_ranks(context_, chain_.links[nth])) {
          copy_where_room_is(nth, plan);
        } else {
          mend_link(context_, chain_.links[nth], mended_links_[nth], plan.distances[nth], way);
        }
        ++mended_;
        news_->notify();
      }
    }
  }

  /// What a quota refuses goes to another site, until only those are left that have refused.
  void copy_where_room_is(std::size_t nth, CopyPlan& plan) {
    const Link& link = chain_.links[nth];
    PartSurvey& parts = mended_links_[nth];
    const auto is_to_full_site = [&](const Transfer& each) {
      return std::ranges::count(full_, context_.sites.of(each.to)) > 0;
    };
    for (;;) {
      const auto transfers = plan_transfers(context_, link, parts.lone, plan.distances[nth], Way::elsewhere);
      if (std::ranges::any_of(transfers, is_to_full_site)) {
        transfer_parts(context_, link, parts, transfers);
        break;
      }
      const std::vector<Machine> found = offer_parts(context_, link, parts, transfers);
      if (found.empty()) break;
      full_.insert(full_.end(), found.begin(), found.end());
      std::erase_if(parts.lone,
                    [&](LonePart each) { return parts.places[each.part].sites.all().size() > 1; });
      plan = plan_copies(context_, chain_, mended_links_, full_);
    }
    parts.lone.clear();
  }

  void await_replay() {
    while (!has_replayed_) end_of_replay_->wait(std::chrono::hours(1));
    rethrow_error();
  }

  void check_files() {
    for (const PartSurvey& parts : links_) {
      for (const Path& file : parts.unchecked) {
        rethrow_error();
        verify_and_sync(context_.disk, file);
      }
    }
  }

  PartSurvey await_link(std::size_t nth) {
    PartSurvey parts = links_[nth];
    // A peer that goes on into a call of the application's could shut out the task that sends the file.
    if (!parts.can_come_home || context_.communicator.impl().member.can_be_shut_out()) return parts;
    if (!parts.own) {
      for (; mended_ <= nth; news_->wait(std::chrono::hours(1))) rethrow_error();
      const Link& link = chain_.links[nth];
      parts.own = context_.folder_of(link.id, link.kind()) / PartName{context_.rank()}.name();
    }
    parts.supplied = {*parts.own};
    return parts;
  }

  const Context& context_;
  const Chain& chain_;
  std::span<const PartSurvey> links_;
  std::vector<PartSurvey> mended_links_;  // the copying task's
  std::vector<Machine> full_;             // likewise
  std::unique_ptr<Signal> news_ = context_.communicator.scheduler().make_signal();
  std::atomic<std::size_t> mended_ = 0;
  std::unique_ptr<Signal> end_of_replay_ = context_.communicator.scheduler().make_signal();
  std::atomic<bool> has_replayed_ = false;
  std::mutex mutex_;
  std::exception_ptr first_error_;
};

}  // namespace

std::vector<PartSurvey> mend_chain(const Context& context, const Chain& chain,
                                   std::span<const PartSurvey> links,
                                   const std::function<void(const LinkFiles&)>& replay) {
  if (!links.empty()) return Mending(context, chain, links).run(replay);
  replay({});
  return {};
}

}  // namespace spikemux::checkpoint
