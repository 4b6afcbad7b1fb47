#include "checkpoint/recovery/chain_spreading.hpp"

#include "checkpoint/recovery/apart_notes.hpp"
#include "checkpoint/recovery/chain_stock.hpp"
#include "checkpoint/recovery/obstacles.hpp"
#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {
namespace {

/// Each may move many files there and back, which a recovery has to wait for.
constexpr int most_attempts = 2;
/// These are the last resort, and each rules out at least one site.
constexpr int most_attempts_to_add = 8;

std::vector<Link> close_links(const Context& context, const Chain& chain, std::span<const PartSurvey> links) {
  const auto is_apart = [&](const PartPlace& place) { return context.ring.are_apart(place.sites.all()); };
  std::vector<Link> close;
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    if (!std::ranges::all_of(links[nth].places, is_apart)) close.push_back(chain.links[nth]);
  }
  return close;
}

struct Plan {
  std::vector<Places> before;
  std::vector<Places> after;
};

Plan plan_moves(const Context& context, const Stock& stock) {
  const auto& [room, placed] = stock;
  const auto pairs = choose_pairs(context.ring, room, placed);
  Plan plan{std::vector<Places>(placed.size()), std::vector<Places>(placed.size())};
  for (std::size_t nth = 0; nth < placed.size(); ++nth) {
    for (std::size_t part = 0; part < placed[nth].size(); ++part) {
      const PlacedPart& old = placed[nth][part];
      plan.before[nth].push_back(old.sites);
      plan.after[nth].push_back(pairs[nth][part].value_or(old.sites));
    }
  }
  return plan;
}

/// Each part that is close keeps its files, and gets further ones on any sites that make it apart.
Plan plan_additions(const Context& context, Stock stock) {
  Plan plan;
  // Each file takes its share of the room to go on.
  const auto room_for = [](const PlacedPart& part) { return part.bytes + 2 * working_room(part.bytes); };
  for (const std::vector<PlacedPart>& parts : stock.placed) {
    Places& before = plan.before.emplace_back();
    Places& after = plan.after.emplace_back();
    for (const PlacedPart& part : parts) {
      before.push_back(part.sites);
      after.push_back(part.sites);
      if (context.ring.are_apart(part.sites.all())) continue;
      const std::vector<Machine> added =
          substitutes_for(context.ring, part.sites, stock.room, room_for(part));
      if (part.sites.all().size() + added.size() > SiteSet::capacity) continue;
      for (const Machine site : added) {
        after.back().add(site);
        stock.room[site] -= room_for(part);
      }
    }
  }
  return plan;
}

/// Collective. If the files meet obstacles on any sites, the link stays where it is, and those are returned.
std::vector<Machine> move_link(const Context& context, const Link& link, PartSurvey& parts, Places wanted) {
  std::vector<Transfer> transfers;
  Places held;
  for (Rank part = 0; part < wanted.size(); ++part) {
    const auto& [sites, supplier] = parts.places[part];
    held.push_back(sites);
    // A part that gets no new file keeps its supplier, and so all of its files.
    if (std::ranges::includes(sites.all(), wanted[part].all())) wanted[part] = sites;
    for (const Machine site : wanted[part].all()) {
      if (!sites.contains(site))
        transfers.push_back({part, supplier, examiner_of(context.sites.ranks_on(site), part)});
    }
  }
  if (transfers.empty()) return {};
  PartSurvey moved = parts;
  if (std::vector<Machine> full = offer_parts(context, link, moved, std::move(transfers)); !full.empty()) {
    vacate(context, link, wanted, held);
    return full;
  }
  vacate(context, link, held, wanted);  // all new files are durable
  parts = std::move(moved);
  for (Rank part = 0; part < wanted.size(); ++part) parts.places[part].sites = wanted[part];
  return {};
}

/// Collective. Likewise for all links. Those that have moved go back, since their places were planned with
/// the others' gone.
std::vector<Machine> move_chain(const Context& context, const Chain& chain, std::span<PartSurvey> links,
                                const Plan& plan) {
  std::vector<Machine> full;
  std::size_t nth = 0;
  for (; nth < links.size() && full.empty(); ++nth)
    full = move_link(context, chain.links[nth], links[nth], plan.after[nth]);
  // In this order, no disk holds more than it did on the way here.
  while (!full.empty() && nth-- > 0) move_link(context, chain.links[nth], links[nth], plan.before[nth]);
  return full;
}

/// Only once the files are there, since a run goes on without them after a changed list. A site that refuses
/// a note leaves that to the part's other sites.
void note_additions(const Context& context, const Chain& chain, const Plan& plan) {
  for (std::size_t nth = 0; context.leads() && nth < plan.after.size(); ++nth) {
    std::vector<Rank> grown;
    for (Rank part = 0; part < plan.after[nth].size(); ++part) {
      const SiteSet& sites = plan.after[nth][part];
      if (sites != plan.before[nth][part] && sites.contains(context.site())) grown.push_back(part);
    }
    Obstacles().attempt([&] { note_as_apart(context, chain.links[nth], grown); });
  }
}

/// Collective. For the parts that no pair of opposite sites could take. It removes no file that was there.
void add_copies(const Context& context, const Chain& chain, std::vector<PartSurvey>& links) {
  std::vector<Machine> full;  // A site that has refused the moves may still take these fewer files.
  for (int attempt = 0; attempt < most_attempts_to_add; ++attempt) {
    const Plan plan = plan_additions(context, take_stock(context, chain, links, full));
    if (plan.after == plan.before) return;
    std::vector<PartSurvey> grown = links;
    const std::vector<Machine> found = move_chain(context, chain, grown, plan);
    if (found.empty()) {
      links = std::move(grown);
      return note_additions(context, chain, plan);
    }
    for (std::size_t nth = 0; nth < links.size(); ++nth)
      vacate(context, chain.links[nth], plan.after[nth], plan.before[nth]);
    full.insert(full.end(), found.begin(), found.end());
  }
}

/// Collective. Removes the files that a mending has replaced with a pair.
void leave_to_pairs(const Context& context, const Link& link, PartSurvey& parts, const Places& pairs) {
  Places held;
  for (Rank part = 0; part < pairs.size(); ++part) {
    auto& [sites, supplier] = parts.places[part];
    held.push_back(sites);
    if (std::ranges::includes(sites.all(), pairs[part].all()) &&
        pairs[part].contains(context.sites.of(supplier)))
      sites = pairs[part];
  }
  Places kept;
  for (const PartPlace& place : parts.places) kept.push_back(place.sites);
  if (!pairs.empty() && kept != held) vacate(context, link, held, kept);
}

}  // namespace

std::vector<Link> spread_chain(const Context& context, const Chain& chain, MendedChain mended,
                               RunObserver& observer) {
  std::vector<PartSurvey>& links = mended.links;
  for (std::size_t nth = 0; nth < mended.pairs.size(); ++nth)
    leave_to_pairs(context, chain.links[nth], links[nth], mended.pairs[nth]);
  if (context.sites.count() == 1 || close_links(context, chain, links).empty()) return {};
  std::vector<Machine> full;
  for (int attempt = 0; attempt < most_attempts; ++attempt) {
    const std::vector<Machine> found =
        move_chain(context, chain, links, plan_moves(context, take_stock(context, chain, links, full)));
    if (found.empty()) break;
    full.insert(full.end(), found.begin(), found.end());
  }
  if (!close_links(context, chain, links).empty()) add_copies(context, chain, links);
  std::vector<Link> close = close_links(context, chain, links);
  if (close.empty()) return {};
  require_noted_parts_apart(context, chain, links);
  if (is_first_on_machine(context.communicator)) {
    observer.on_notice(
        "the disks lack the room to move the two copies of what was learned apart; until it is stored anew, "
        "losing neighbours in the list can cost the run");
  }
  return close;
}

}  // namespace spikemux::checkpoint
