#include "checkpoint/recovery/first_mending.hpp"

#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {
namespace {

/// The `held` sites and as few others as make them enough, with the least `load` first. None if a part would
/// get more files than a survey can tell of.
std::optional<SiteSet> with_enough_sites(const Ring& ring, const SiteSet& held,
                                         std::span<const std::size_t> load) {
  std::vector<Machine> others;
  for (Machine site = 0; site < load.size(); ++site) {
    if (!held.contains(site)) others.push_back(site);
  }
  std::ranges::stable_sort(others, {}, [&](Machine site) { return load[site]; });
  const auto suffice = [&] {
    std::vector<Machine> all = others;
    std::ranges::copy(held.all(), std::back_inserter(all));
    return ring.are_enough(all);
  };
  if (!suffice()) return {};
  for (auto nth = std::ssize(others); nth-- > 0;) {
    const Machine site = others[nth];
    others.erase(others.begin() + nth);
    if (!suffice()) others.insert(others.begin() + nth, site);
  }
  if (held.all().size() + others.size() > SiteSet::capacity) return {};
  std::ranges::copy(held.all(), std::back_inserter(others));
  return SiteSet(others);
}

}  // namespace

bool add_missing_copies(const Context& context, const CheckpointId& id, PartSurvey parts) {
  std::vector<std::size_t> load(context.sites.count());
  for (const PartPlace& place : parts.places) {
    for (const Machine site : place.sites.all()) ++load[site];
  }
  std::vector<Transfer> transfers;
  for (Rank part = 0; part < id.parts; ++part) {
    const auto& [held, supplier] = parts.places[part];
    std::optional<SiteSet> wanted;
    if (id.parts == context.communicator.size()) wanted = context.ring.whole().sites_for(part, context.sites);
    if (!wanted || !std::ranges::includes(wanted->all(), held.all()))
      wanted = with_enough_sites(context.ring, held, load);
    if (!wanted) return false;
    for (const Machine site : wanted->all()) {
      if (held.contains(site)) continue;
      transfers.push_back({part, supplier, examiner_of(context.sites.ranks_on(site), part)});
      ++load[site];
    }
  }
  return offer_parts(context, {id}, parts, std::move(transfers)).empty();
}

}  // namespace spikemux::checkpoint
