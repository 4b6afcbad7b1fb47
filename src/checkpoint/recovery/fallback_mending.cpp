#include "checkpoint/recovery/fallback_mending.hpp"

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {
namespace {

std::vector<Transfer> plan_transfers(const Context& context, const Link& state, const PartSurvey& parts) {
  std::vector<Transfer> transfers;
  for (const auto [part, from] : parts.lone) {
    const Rank home = part % context.communicator.size();
    const bool is_at_home = context.sites.of(home) == context.sites.of(from);
    transfers.push_back(
        {part, from, is_at_home ? context.ring.layout_for(state).holders_for(home).front() : home});
  }
  return transfers;
}

/// Collective. The files must leave as much room as they take.
bool have_room(const Context& context, const PartSurvey& parts, std::span<const Transfer> transfers) {
  std::vector<std::uint64_t> bytes(context.sites.count());
  for (const auto [part, from, to] : transfers) {
    if (from == context.rank()) bytes[context.sites.of(to)] += supplied_bytes(context.disk, parts, part);
  }
  bytes = all_reduce(context.communicator, Channel::main, bytes, Reduction::sum);
  const bool is_short =
      context.leads() && context.disk.free_bytes(context.folder) < 2 * bytes[context.site()];
  return !holds_anywhere(context.communicator, Channel::main, is_short);
}

/// All that has files, and the checkpoint itself last.
std::vector<Link> states_of(const SavedCheckpoint& saved) {
  std::vector<Link> states = saved.chain.links;
  std::erase_if(states, [](const Link& link) { return link.id.step == 0; });
  if (saved.anchor) states.push_back({*saved.anchor});
  states.push_back({saved.id});
  return states;
}

}  // namespace

void mend_fallback(const Context& context, const SavedCheckpoint& older, const std::set<Path>& distrusted) {
  if (context.sites.count() == 1) return;
  const SearchPath folders = search_path(context, false);
  RunObserver unheard;
  for (const Link& state : states_of(older)) {
    PartSurvey parts = survey_parts(context, folders, state.id, distrusted, unheard, state.kind());
    if (!parts.missing.empty()) return;
    const std::vector<Transfer> transfers = plan_transfers(context, state, parts);
    if (transfers.empty()) continue;
    if (!have_room(context, parts, transfers) || !offer_parts(context, state, parts, transfers).empty())
      return;
  }
}

}  // namespace spikemux::checkpoint
