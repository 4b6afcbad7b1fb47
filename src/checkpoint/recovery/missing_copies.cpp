#include "checkpoint/recovery/missing_copies.hpp"

#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/further_sites.hpp"

namespace spikemux::checkpoint {
namespace {

/// As few further sites as pass the `rule`, with the least `load` first, and the `held` ones that they need.
std::optional<SiteSet> with_enough_sites(const SiteSet& held, std::span<const std::size_t> load,
                                         const SitesRule& rule) {
  std::vector<Machine> others;
  for (Machine site = 0; site < load.size(); ++site) {
    if (!held.contains(site)) others.push_back(site);
  }
  std::ranges::stable_sort(others, {}, [&](Machine site) { return load[site]; });
  std::optional<std::vector<Machine>> all = further_sites(held.all(), std::move(others), rule);
  if (!all) return std::nullopt;
  std::ranges::copy(further_sites(*all, {held.all().begin(), held.all().end()}, rule).value(),
                    std::back_inserter(*all));
  return all->size() <= SiteSet::capacity ? std::optional(SiteSet(*all)) : std::nullopt;
}

}  // namespace

std::optional<MissingCopies> plan_missing_copies(const Context& context, const PartSurvey& parts,
                                                 const CopyLayout& usual) {
  const Ring& ring = context.ring;
  const SitesRule suffice = [&](std::span<const Machine> sites) {
    return &usual == &ring.whole() ? ring.are_enough(sites) : ring.are_apart(sites);
  };
  std::vector<std::size_t> load(context.sites.count());
  for (const PartPlace& place : parts.places) {
    for (const Machine site : place.sites.all()) ++load[site];
  }
  MissingCopies plan;
  for (Rank part = 0; part < parts.places.size(); ++part) {
    const auto& [held, supplier] = parts.places[part];
    plan.before.push_back(held);
    plan.after.push_back(held);
    if (suffice(held.all())) continue;
    std::optional<SiteSet> wanted;
    if (parts.places.size() == context.communicator.size()) wanted = usual.sites_for(part, context.sites);
    if (!wanted || !std::ranges::includes(wanted->all(), held.all()))
      wanted = with_enough_sites(held, load, suffice);
    if (!wanted) return std::nullopt;
    plan.after.back() = *wanted;
    for (const Machine site : wanted->all()) {
      if (held.contains(site)) continue;
      plan.transfers.push_back({part, supplier, examiner_of(context.sites.ranks_on(site), part)});
      ++load[site];
    }
  }
  return plan;
}

bool add_missing_copies(const Context& context, const CheckpointId& id, PartSurvey parts) {
  std::optional<MissingCopies> plan = plan_missing_copies(context, parts, context.ring.whole());
  if (!plan) return false;
  std::vector<std::size_t> files;
  for (const SiteSet& held : plan->before) files.push_back(held.all().size());
  for (const Transfer& each : plan->transfers) {
    if (++files[each.part] > SiteSet::capacity) return false;  // A survey could not tell of all.
  }
  return offer_parts(context, {id}, parts, std::move(plan->transfers)).empty();
}

std::uint64_t arriving_bytes(const Context& context, const PartSurvey& parts,
                             std::span<const Transfer> transfers) {
  std::vector<std::uint64_t> bytes(context.sites.count());
  for (const auto [part, from, to] : transfers) {
    if (from == context.rank()) bytes[context.sites.of(to)] += supplied_bytes(context.disk, parts, part);
  }
  return all_reduce(context.communicator, context.channel, bytes, Reduction::sum)[context.site()];
}

bool have_room(const Context& context, const PartSurvey& parts, std::span<const Transfer> transfers) {
  const std::uint64_t own = arriving_bytes(context, parts, transfers);
  const bool is_short = context.leads() && own > 0 && context.disk.free_bytes(context.folder) < 2 * own;
  return !holds_anywhere(context.communicator, context.channel, is_short);
}

}  // namespace spikemux::checkpoint
