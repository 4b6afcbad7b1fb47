#include "checkpoint/recovery/chain_mending.hpp"

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/second_sites.hpp"
#include "checkpoint/epoch/streaming.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

struct Transfer {
  Rank part = 0;
  Rank from = 0;
  Rank to = 0;
};

/// Those that go to the process which wrote them come first, since its replay waits for them.
enum class Way { home, elsewhere };

struct CopyPlan {
  /// By link, and then in the order of its lone parts: how many places after its supplier a part is copied.
  std::vector<std::vector<Machine>> distances;
  /// Some disk has no room for the copies beside the replay's scratch files.
  bool waits_for_replay = false;
};

bool has_same_ranks(const Context& context, const Link& link) {
  return link.id.parts == context.communicator.size();
}

/// In each round, a process sends at most one file.
std::vector<std::vector<Transfer>> plan_rounds(const Context& context, const Link& link,
                                               std::span<const LonePart> lone,
                                               std::span<const Machine> distances, Way way) {
  const Machines& sites = context.sites;
  std::vector<std::vector<Transfer>> rounds;
  std::map<Rank, std::size_t> sent;
  for (std::size_t nth = 0; nth < lone.size(); ++nth) {
    const auto [part, from] = lone[nth];
    const bool goes_home = has_same_ranks(context, link) && sites.of(part) != sites.of(from);
    if (goes_home != (way == Way::home)) continue;
    const std::size_t round = sent[from]++;
    if (round == rounds.size()) rounds.emplace_back();
    rounds[round].push_back({part, from, goes_home ? part : rank_at(sites, from, distances[nth])});
  }
  return rounds;
}

/// A file that this process sends. Only its header may have been read so far, so it can turn out to be
/// damaged.
class SuppliedFile {
 public:
  SuppliedFile(Disk& disk, const PartSurvey& parts, Rank part)
      : path_(*std::ranges::find(parts.supplied, part, part_in)),
        file_(damage_if_broken(path_, [&] { return disk.open(path_); })) {
    if (!file_) throw Damage(path_, "it is missing");
  }

  std::uint64_t size() const {
    return damage_if_broken(path_, [&] { return file_->size(); });
  }

  Outflow outflow_to(Rank to) const {
    auto next = damage_if_broken(path_, [&] { return chunks_of(*file_); });
    return {to, [this, next](Bytes& chunk) { damage_if_broken(path_, [&] { next(chunk); }); }};
  }

 private:
  static Rank part_in(const Path& file) { return PartName::parse(file.filename().native()).value().part; }

  Path path_;
  std::unique_ptr<File> file_;
};

/// Collective. The parts of today's ranks go where a save would put them, and the others where there is room.
CopyPlan plan_copies(const Context& context, const Chain& chain, std::span<const PartSurvey> links) {
  const Machine sites = context.sites.count();
  CopyPlan plan;
  auto& distances = plan.distances;
  std::vector<std::size_t> of_other_ranks;
  std::vector<std::uint64_t> bytes(sites);  // each site's free room, and then the size of each such file
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    distances.emplace_back(links[nth].lone.size(), distance_of(Spacing::far, sites));
    if (sites == 1 || has_same_ranks(context, chain.links[nth])) continue;
    of_other_ranks.push_back(nth);
    for (const auto [part, supplier] : links[nth].lone)
      bytes.push_back(supplier == context.rank() ? SuppliedFile(context.disk, links[nth], part).size() : 0);
  }
  if (bytes.size() == sites) return plan;

  if (context.leads()) bytes[context.site()] = context.disk.free_bytes(context.folder);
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

void transfer(const Context& context, const Path& folder, const PartSurvey& parts,
              std::span<const Transfer> round) {
  std::optional<SuppliedFile> sent;
  std::optional<Outflow> outflow;
  std::deque<NewFile> copies;
  std::vector<Inflow> inflows;
  for (const auto [part, from, to] : round) {
    if (from == context.rank()) {
      outflow = sent.emplace(context.disk, parts, part).outflow_to(to);
    } else if (to == context.rank()) {
      context.disk.make_folder(folder);
      copies.emplace_back(context.disk, folder / PartName{part, part != to}.name(),
                          writer_tag(context.epoch));
      inflows.push_back(inflow_to(copies.back().file(), from));
    }
  }
  stream(context.communicator, checkpoint_channel, std::move(outflow), std::move(inflows));
  if (copies.empty()) return;
  for (NewFile& copy : copies) {
    PartReader(context.disk, copy.unfinished_path()).verify();
    copy.replace();
  }
  for (const Path& each : {folder, folder.parent_path(), checkpoints_in(context.folder)})
    context.disk.sync_folder(each);
}

void mend_link(const Context& context, const Link& link, const PartSurvey& parts,
               std::span<const Machine> distances, Way way) {
  if (context.sites.count() > 1) {
    for (const std::vector<Transfer>& round : plan_rounds(context, link, parts.lone, distances, way))
      transfer(context, context.folder_of(link.id, link.kind()), parts, round);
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
      : context_(context), chain_(chain), links_(links) {}

  void run(const std::function<void(const LinkFiles&)>& replay) {
    Scheduler& scheduler = context_.communicator.scheduler();
    std::array tasks{scheduler.spawn([&] { attempt([&] { copy_files(); }); }),
                     scheduler.spawn([&] { attempt([&] { check_files(); }); })};
    attempt([&] { replay(std::bind_front(&Mending::await_link, this)); });
    has_replayed_ = true;
    end_of_replay_->notify();
    tasks = {};
    rethrow_error();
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
    const CopyPlan plan = plan_copies(context_, chain_, links_);
    for (const Way way : {Way::home, Way::elsewhere}) {
      if (way == Way::elsewhere && plan.waits_for_replay) await_replay();
      for (std::size_t nth = 0; nth < links_.size(); ++nth) {
        mend_link(context_, chain_.links[nth], links_[nth], plan.distances[nth], way);
        ++mended_;
        news_->notify();
      }
    }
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
  std::unique_ptr<Signal> news_ = context_.communicator.scheduler().make_signal();
  std::atomic<std::size_t> mended_ = 0;
  std::unique_ptr<Signal> end_of_replay_ = context_.communicator.scheduler().make_signal();
  std::atomic<bool> has_replayed_ = false;
  std::mutex mutex_;
  std::exception_ptr first_error_;
};

}  // namespace

void mend_chain(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                const std::function<void(const LinkFiles&)>& replay) {
  links.empty() ? replay({}) : Mending(context, chain, links).run(replay);
}

}  // namespace spikemux::checkpoint
