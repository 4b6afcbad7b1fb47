#include "checkpoint/recovery/chain_spreading.hpp"

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/epoch/site_pairs.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {
namespace {

std::vector<Link> close_links(const Context& context, const Chain& chain, std::span<const PartSurvey> links) {
  const auto is_apart = [&](const PartPlace& place) { return context.ring.are_apart(place.sites.all()); };
  std::vector<Link> close;
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    if (!std::ranges::all_of(links[nth].places, is_apart)) close.push_back(chain.links[nth]);
  }
  return close;
}

/// Collective.
auto plan_moves(const Context& context, std::span<const PartSurvey> links) {
  const Machine sites = context.sites.count();
  std::vector<std::uint64_t> bytes(sites);  // each site's free room, and then the size of each part
  if (context.leads()) bytes[context.site()] = context.disk.free_bytes(context.folder);
  for (const PartSurvey& parts : links) {
    for (Rank part = 0; part < parts.places.size(); ++part)
      bytes.push_back(
          parts.places[part].supplier == context.rank() ? supplied_bytes(context.disk, parts, part) : 0);
  }
  bytes = all_reduce(context.communicator, Channel::main, bytes, Reduction::max);

  const std::vector<Holders> usual = context.ring.holders();
  std::vector<std::vector<PlacedPart>> placed;
  std::size_t next = sites;
  for (const PartSurvey& parts : links) {
    std::vector<PlacedPart>& link = placed.emplace_back();
    for (Rank part = 0; part < parts.places.size(); ++part) {
      link.push_back({parts.places[part].sites, bytes[next++]});
      if (parts.places.size() == usual.size()) link.back().usual = usual[part];
    }
  }
  return choose_pairs(context.ring, std::span(bytes).first(sites), placed);
}

void move_link(const Context& context, const Link& link, PartSurvey& parts,
               std::span<const std::optional<Holders>> pairs) {
  std::vector<Transfer> transfers;
  std::vector<Rank> needless;  // on this site
  for (Rank part = 0; part < pairs.size(); ++part) {
    const std::optional<Holders>& pair = pairs[part];
    if (!pair) continue;
    const auto& [held, supplier] = parts.places[part];
    for (const Machine site : *pair) {
      if (!held.contains(site))
        transfers.push_back({part, supplier, examiner_of(context.sites.ranks_on(site), part)});
    }
    if (held.contains(context.site()) && std::ranges::count(*pair, context.site()) == 0)
      needless.push_back(part);
  }
  if (transfers.empty()) return;
  transfer_parts(context, link, parts, transfers);
  context.communicator.barrier(Channel::main);  // all new files are durable
  if (context.leads() && !needless.empty()) {
    throw_if_overtaken(context);
    for (const Path& states : states_and_copies_in(context.folder, link.kind())) {
      const Path folder = states / link.id.name();
      for (const Rank part : needless) {
        for (const bool copy : {false, true}) discard(context.disk, folder / PartName{part, copy}.name());
      }
      discard(context.disk, folder);  // if it is empty
    }
  }
  context.communicator.barrier(Channel::main);  // the next link needs that room
  for (Rank part = 0; part < pairs.size(); ++part) {
    if (const std::optional<Holders>& pair = pairs[part]) parts.places[part].sites = SiteSet(*pair);
  }
}

}  // namespace

std::vector<Link> spread_chain(const Context& context, const Chain& chain, std::vector<PartSurvey> links,
                               RunObserver& observer) {
  if (context.sites.count() == 1 || close_links(context, chain, links).empty()) return {};
  const auto pairs = plan_moves(context, links);
  for (std::size_t nth = 0; nth < links.size(); ++nth)
    move_link(context, chain.links[nth], links[nth], pairs[nth]);
  std::vector<Link> close = close_links(context, chain, links);
  if (!close.empty() && is_first_on_machine(context.communicator)) {
    observer.on_notice(
        "the disks lack the room to move the two copies of what was learned apart; until it is stored anew, "
        "losing neighbours in the list can cost the run");
  }
  return close;
}

}  // namespace spikemux::checkpoint
