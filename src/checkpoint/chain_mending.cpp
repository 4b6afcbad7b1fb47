#include "checkpoint/chain_mending.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>

#include "checkpoint/anchor_copy.hpp"
#include "checkpoint/collectives.hpp"
#include "checkpoint/failure.hpp"
#include "checkpoint/part.hpp"
#include "checkpoint/streaming.hpp"

namespace spikemux::checkpoint {
namespace {

struct Transfer {
  Rank part = 0;
  Rank from = 0;
  Rank to = 0;
};

/// In each round, a process sends at most one file.
std::vector<std::vector<Transfer>> plan_rounds(const Context& context, const CheckpointId& id,
                                               std::span<const LonePart> lone, std::size_t nth_link) {
  const Machines& sites = context.sites;
  const bool has_same_ranks = id.parts == context.communicator.size();
  std::vector<std::vector<Transfer>> rounds;
  std::map<Rank, std::size_t> sent;
  for (const auto [part, from] : lone) {
    // What a machine has left behind goes to several, since one disk may lack the room.
    const auto nearer = static_cast<Machine>(has_same_ranks ? 0 : nth_link % (1 + sites.count() / 8));
    const bool goes_home = has_same_ranks && sites.of(part) != sites.of(from);
    const std::size_t round = sent[from]++;
    if (round == rounds.size()) rounds.emplace_back();
    rounds[round].push_back(
        {part, from, goes_home ? part : rank_at(sites, from, sites.count() / 2 - nearer)});
  }
  return rounds;
}

std::unique_ptr<File> open_supplied(Disk& disk, const PartSurvey& parts, Rank part) {
  const Path& path = *std::ranges::find(parts.supplied, part, [](const Path& each) {
    return PartName::parse(each.filename().native()).value().part;
  });
  std::unique_ptr<File> file = disk.open(path);
  if (!file) throw Damage(path, "it is missing");
  return file;
}

void transfer(const Context& context, const Path& folder, const PartSurvey& parts,
              std::span<const Transfer> round) {
  std::unique_ptr<File> sent;
  std::optional<Outflow> outflow;
  std::deque<NewFile> copies;
  std::vector<Inflow> inflows;
  for (const auto [part, from, to] : round) {
    if (from == context.rank()) {
      sent = open_supplied(context.disk, parts, part);
      outflow = Outflow{to, chunks_of(*sent)};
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
    copy.publish();
  }
  for (const Path& each : {folder, folder.parent_path(), checkpoints_in(context.folder)})
    context.disk.sync_folder(each);
}

void mend_links(const Context& context, const Chain& chain, std::span<const PartSurvey> links) {
  context.communicator.barrier(checkpoint_channel);  // every folder now has a mark
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    const CheckpointId& id = chain.links[nth].id;
    const StateKind kind = chain.links[nth].kind();
    if (context.sites.count() > 1) {
      for (const std::vector<Transfer>& round : plan_rounds(context, id, links[nth].lone, nth))
        transfer(context, context.folder_of(id, kind), links[nth], round);
      continue;
    }
    for (const auto [part, supplier] : links[nth].lone) {
      if (supplier == context.rank()) keep_anchor_twice(context, id, part, kind);
    }
  }
}

}  // namespace

void mend_chain(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                const std::function<void()>& meanwhile) {
  if (std::ranges::all_of(links, [](const PartSurvey& parts) { return parts.lone.empty(); }))
    return meanwhile();
  std::mutex mutex;
  std::exception_ptr first_error;
  // An error of one job must end the other, which may be waiting for peers.
  const auto attempt = [&](const std::function<void()>& job) {
    std::exception_ptr error;
    try {
      return job();
    } catch (...) {
      error = std::current_exception();
    }
    error = unless_overtaken(context, error);
    if (const std::lock_guard lock(mutex); !first_error) first_error = error;
    spread_failure(context.communicator, error);
  };
  auto task =
      context.communicator.scheduler().spawn([&] { attempt([&] { mend_links(context, chain, links); }); });
  attempt(meanwhile);
  task.reset();
  if (first_error) std::rethrow_exception(first_error);
}

}  // namespace spikemux::checkpoint
