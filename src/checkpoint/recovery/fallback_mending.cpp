#include "checkpoint/recovery/fallback_mending.hpp"

#include "checkpoint/recovery/missing_copies.hpp"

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
