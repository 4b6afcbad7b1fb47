#include "checkpoint/recovery/first_mending.hpp"

#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {

bool add_missing_copies(const Context& context, const CheckpointId& id, PartSurvey parts) {
  if (id.parts != context.communicator.size()) return false;
  const CopyLayout& layout = context.ring.whole();
  std::vector<Transfer> transfers;
  for (Rank part = 0; part < id.parts; ++part) {
    const auto& [sites, supplier] = parts.places[part];
    const SiteSet wanted = layout.sites_for(part, context.sites);
    if (!std::ranges::includes(wanted.all(), sites.all())) return false;
    std::vector<Rank> holders = {part};
    std::ranges::copy(layout.holders_for(part), std::back_inserter(holders));
    for (const Rank holder : holders) {
      if (!sites.contains(context.sites.of(holder))) transfers.push_back({part, supplier, holder});
    }
  }
  return offer_parts(context, {id}, parts, std::move(transfers)).empty();
}

}  // namespace spikemux::checkpoint
