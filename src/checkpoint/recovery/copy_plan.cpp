#include "checkpoint/recovery/copy_plan.hpp"

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/second_sites.hpp"
#include "checkpoint/recovery/chain_stock.hpp"

namespace spikemux::checkpoint {
namespace {

/// Where a save would put the missing file. Nowhere for a link of other ranks.
std::vector<Rank> usual_holder(const Context& context, const Link& link, const PartSurvey& parts, Rank part) {
  if (!has_same_ranks(context, link)) return {};
  if (belongs_at_home(context, link, parts, part)) return {part};
  return {context.ring.layout_for(link).holders_for(part).front()};
}

struct MissingFile {
  std::size_t link = 0;
  LonePart lone;
  SiteSet held;
  std::uint64_t bytes = 0;
  std::vector<Rank> to;

  SiteSet sites_afterwards(const Context& context) const {
    SiteSet sites = held;
    for (const Rank rank : to) sites.add(context.sites.of(rank));
    return sites;
  }
};

/// Gives each file of other ranks the roomiest site that is apart from its own, whether or not it fits there.
/// So the rule for a usual holder applies to it. False if there is no such file.
bool choose_holders_apart(const Context& context, std::span<MissingFile> files,
                          std::vector<std::uint64_t> room) {
  bool has_chosen = false;
  // Disks that could take all count as equally roomy, so that they share the receiving.
  std::uint64_t all_bytes = 0;
  for (const MissingFile& file : files) all_bytes += file.bytes;
  for (std::uint64_t& each : room) each = std::min(each, 2 * all_bytes);
  for (MissingFile& file : files) {
    if (!file.to.empty()) continue;
    const std::vector<Machine> apart = substitutes_for(context.ring, file.held, room, 0);
    if (apart.size() != 1) continue;
    file.to = {examiner_of(context.sites.ranks_on(apart[0]), file.lone.part)};
    room[apart[0]] -= std::min(room[apart[0]], file.bytes);
    has_chosen = true;
  }
  return has_chosen;
}

/// Sends the `files` that have no place yet where there is most room. Those that would fill their disk go
/// elsewhere only if that is as safe. Takes each from the `room` of its site. False if all kept their places.
bool place_files(const Context& context, std::span<MissingFile> files, std::span<std::uint64_t> room) {
  const Machines& sites = context.sites;
  const auto take = [&](const MissingFile& file) {
    for (const Rank to : file.to) room[sites.of(to)] -= std::min(room[sites.of(to)], file.bytes);
  };
  std::vector<std::uint64_t> load(room.size());
  for (const MissingFile& file : files) {
    for (const Rank to : file.to) load[sites.of(to)] += file.bytes;
  }
  // A disk of the planned size never counts as too small.
  std::vector<std::uint64_t> spared(room.size());
  for (Machine site = 0; site < sites.count(); ++site) {
    if (load[site] + working_room(load[site]) / 2 > room[site]) spared[site] = 2 * working_room(load[site]);
  }
  std::vector<MissingFile*> homeless;
  for (MissingFile& file : files) {
    const auto has_room = [&](Rank to) {
      return spared[sites.of(to)] == 0 || room[sites.of(to)] >= file.bytes + spared[sites.of(to)];
    };
    std::ranges::any_of(file.to, has_room) ? take(file) : homeless.push_back(&file);
  }
  bool has_placed = false;
  for (MissingFile* file : homeless) {
    const Rank from = file->lone.supplier;
    std::vector<Rank> others;
    if (file->to.empty()) {  // spread_chain() then moves these apart
      others = {rank_at(sites, from, SecondSites(room).choose_distance(sites.of(from), file->bytes))};
    } else {
      const std::uint64_t least_room = file->bytes + spared[sites.of(file->to.front())];
      for (const Machine site : substitutes_for(context.ring, file->held, room, least_room))
        others.push_back(examiner_of(sites.ranks_on(site), file->lone.part));
    }
    has_placed = has_placed || !others.empty();
    if (!others.empty()) file->to = std::move(others);
    take(*file);
  }
  return has_placed;
}

/// Whether it goes into the rack of the part's other file, though one site would be apart from that. So it is
/// with a usual holder, if the other file has gone to a substitute.
bool lands_close(const Context& context, const MissingFile& file, std::span<const std::uint64_t> room) {
  return !context.ring.are_apart(file.sites_afterwards(context).all()) &&
         substitutes_for(context.ring, file.held, room, 0).size() == 1;
}

/// Whether only the lost files keep the chain from being apart, and no new disk is to take them back.
bool has_lost_a_machine(const Context& context, std::span<const PartSurvey> links) {
  const auto is_sound = [&](const PartPlace& place) {
    return place.sites.all().size() == 1 || context.ring.are_apart(place.sites.all());
  };
  return std::ranges::all_of(links, [&](const PartSurvey& parts) {
    return (parts.lone.empty() || !parts.can_come_home) && std::ranges::all_of(parts.places, is_sound);
  });
}

/// Collective. The machine opposite a lost one has all lone files, and each needs two new ones. So each goes
/// straight to one of its last places, and leaves that busy machine only once. Nothing unless all fit beside
/// the old files, which must stay until the marks name today's machines.
std::optional<std::vector<Places>> send_to_pairs(const Context& context, const Chain& chain,
                                                 std::span<const PartSurvey> links,
                                                 std::span<MissingFile> files,
                                                 std::span<std::uint64_t> room) {
  Stock stock = take_stock(context, chain, links, {}, checkpoint_channel);
  std::vector<Places> pairs;
  for (std::vector<PlacedPart>& parts : stock.placed) {
    Places& places = pairs.emplace_back();
    for (PlacedPart& part : parts) {
      part.usual.reset();  // The lost rank's number is now another machine's.
      places.push_back(part.sites);
    }
  }
  const auto chosen = choose_pairs(context.ring, stock.room, stock.placed);
  std::vector<std::uint64_t> arriving(room.size());
  std::vector<std::uint64_t> passed_on(room.size());
  std::vector<Rank> firsts;
  for (const MissingFile& file : files) {
    const std::optional<SiteSet>& pair = chosen[file.link][file.lone.part];
    if (!pair) return std::nullopt;
    pairs[file.link][file.lone.part] = *pair;
    std::vector<Machine> added;
    std::ranges::set_difference(pair->all(), file.held.all(), std::back_inserter(added));
    for (const Machine site : added) arriving[site] += file.bytes;
    const Machine first = std::ranges::min(added, {}, [&](Machine site) { return passed_on[site]; });
    passed_on[first] += file.bytes;
    firsts.push_back(examiner_of(context.sites.ranks_on(first), file.lone.part));
  }
  for (Machine site = 0; site < room.size(); ++site) {
    if (arriving[site] + working_room(arriving[site]) > stock.room[site]) return std::nullopt;
  }
  for (Machine site = 0; site < room.size(); ++site) room[site] = stock.room[site] - arriving[site];
  for (std::size_t nth = 0; nth < files.size(); ++nth) files[nth].to = {firsts[nth]};
  return pairs;
}

}  // namespace

bool has_same_ranks(const Context& context, const Link& link) {
  return link.id.parts == context.communicator.size();
}

bool belongs_at_home(const Context& context, const Link& link, const PartSurvey& parts, Rank part) {
  return context.sites.count() > 1 && has_same_ranks(context, link) &&
         !parts.places[part].sites.contains(context.sites.of(part));
}

bool is_on_any(const Context& context, Rank rank, std::span<const Machine> sites) {
  return std::ranges::count(sites, context.sites.of(rank)) > 0;
}

CopyPlan plan_copies(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                     std::span<const Machine> full, Machine former_sites) {
  const Machine sites = context.sites.count();
  CopyPlan plan{std::vector<std::vector<Transfer>>(links.size()),
                std::vector<std::vector<Rank>>(links.size())};
  std::vector<MissingFile> files;
  std::vector<std::uint64_t> bytes(
      sites);  // each site's free room, the size of each file, and the former sites
  for (std::size_t nth = 0; nth < links.size(); ++nth) {
    for (const LonePart lone : links[nth].lone) {
      files.push_back({.link = nth,
                       .lone = lone,
                       .held = links[nth].places[lone.part].sites,
                       .to = usual_holder(context, chain.links[nth], links[nth], lone.part)});
      bytes.push_back(lone.supplier == context.rank() ? supplied_bytes(context.disk, links[nth], lone.part)
                                                      : 0);
    }
  }
  if (files.empty()) return plan;

  if (context.leads() && !is_on_any(context, context.rank(), full))
    bytes[context.site()] = context.disk.free_bytes(context.folder);
  bytes.push_back(former_sites);
  bytes = all_reduce(context.communicator, checkpoint_channel, bytes, Reduction::max);
  for (std::size_t nth = 0; nth < files.size(); ++nth) files[nth].bytes = bytes[sites + nth];
  const std::span<std::uint64_t> room = std::span(bytes).first(sites);
  // With another number of sites and no choice of partners, the files are paired anew. If send_to_pairs()
  // cannot do that, these places are a stopover for spread_chain().
  const bool has_same_sites = bytes.back() == sites;
  const bool has_chosen = (has_same_sites || context.ring.scatters()) &&
                          choose_holders_apart(context, files, {room.begin(), room.end()});
  bool needs_scratch = place_files(context, files, room) || has_chosen;
  const auto stays_close = [&](const MissingFile& file) {
    return !context.ring.are_apart(file.sites_afterwards(context).all());
  };
  if (full.empty() && std::ranges::any_of(files, stays_close) && has_lost_a_machine(context, links)) {
    plan.pairs = send_to_pairs(context, chain, links, files, room).value_or(std::vector<Places>());
    needs_scratch = needs_scratch || !plan.pairs.empty();
  }
  for (const MissingFile& file : files) {
    bool is_here = file.held.contains(context.site());
    for (const Rank to : file.to) {
      plan.transfers[file.link].push_back({file.lone.part, file.lone.supplier, to});
      is_here = is_here || context.sites.of(to) == context.site();
    }
    const bool is_tripled = file.held.all().size() + file.to.size() > 2;
    if (is_here && (is_tripled || (has_same_sites && lands_close(context, file, room))))
      plan.noted[file.link].push_back(file.lone.part);
  }
  // A replay holds two links at a time. The third allows for uneven shares.
  const Link& most_split =
      *std::ranges::max_element(chain.links, {}, [](const Link& link) { return link.id.parts; });
  const std::uint64_t link_bytes =
      std::ranges::max(files, {}, &MissingFile::bytes).bytes * most_split.id.parts;
  const std::uint64_t scratch_bytes = 3 * link_bytes / sites;
  plan.waits_for_replay = needs_scratch && SecondSites(room).least_room() < scratch_bytes;
  return plan;
}

}  // namespace spikemux::checkpoint
