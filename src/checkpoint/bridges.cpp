#include "checkpoint/bridges.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "checkpoint/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

bool takes_part(const Machines& machines, const std::string& name) {
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    if (machines.name(machine) == name) return true;
  }
  return false;
}

/// Names the pairs that have left with the `missing` parts. Empty if any is missing for another reason.
std::string name_leavers(const Context& context, std::vector<Rank> missing, Epoch epoch) {
  std::vector<std::string> pairs;
  for (const Bridge& bridge : bridges_in(context.disk, context.folder, epoch)) {
    const auto is_here = [&](const std::string& site) {
      return takes_part(context.communicator.machines(), site);
    };
    if (std::ranges::any_of(bridge.sites, is_here)) continue;
    if (std::erase_if(missing, [&](Rank part) { return std::ranges::binary_search(bridge.parts, part); }) > 0)
      pairs.push_back(fmt::to_string(fmt::join(bridge.sites, " and ")));
  }
  return missing.empty() ? fmt::to_string(fmt::join(pairs, ", and ")) : std::string();
}

}  // namespace

std::vector<Bridge> bridges_of(const Context& context) {
  const Machines& sites = context.sites;
  std::vector<Bridge> bridges;
  if (sites.count() == 1) return bridges;
  for (const Machine machine : context.before_gaps) {
    const Machine site = sites.of(context.communicator.machines().ranks_on(machine).front());
    const std::span<const Rank> ranks = sites.ranks_on(site);
    bridges.push_back(
        {{ranks.begin(), ranks.end()}, {sites.name(site), sites.name(context.next_site(site))}});
  }
  return bridges;
}

void refuse_loss_by_bridges(const Context& context, const CheckpointChoice& choice, const Mark& mark) {
  const auto saved = std::ranges::find_if(choice.incomplete, [&](const IncompleteCheckpoint& each) {
    return each.id.step == mark.saved && each.id.epoch <= mark.epoch;
  });
  if (saved == choice.incomplete.end()) return;
  const std::string own = context.leads() ? name_leavers(context, saved->missing, mark.epoch) : std::string();
  const ByteView text = text_bytes(own);
  const Bytes leavers = any_of_all(context.communicator, Bytes(text.begin(), text.end()));
  if (leavers.empty()) return;
  throw InputError(fmt::format(
      "the checkpoint of step {} needs machines that have left: {} became neighbours in an eviction; keep "
      "one of two "
      "neighbours, or copy its folder into one that stays; if both are lost, start the run anew in another "
      "folder",
      mark.saved, std::string_view(reinterpret_cast<const char*>(leavers.data()), leavers.size())));
}

}  // namespace spikemux::checkpoint
