#include "checkpoint/epoch/ring.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <set>

#include "checkpoint/epoch/hosts.hpp"
#include "checkpoint/epoch/share_choice.hpp"

namespace spikemux::checkpoint {
namespace {

/// Of slices. With one, the neighbours of an evicted machine would each take a further share whole.
constexpr std::size_t turns_after_eviction = 8;

/// Among fewer disks, scattering would gain little.
constexpr Machine least_scattered_disks = 8;

/// The process of the `other` group that stands for `rank`.
Rank counterpart(const Machines& groups, Rank rank, Machine other) {
  const std::span<const Rank> here = groups.ranks_on(groups.of(rank));
  const std::span<const Rank> there = groups.ranks_on(other);
  return there[(std::ranges::lower_bound(here, rank) - here.begin()) % there.size()];
}

/// If one rack of the full list holds all that is left, no placing outlasts it. Then today's list counts.
FullList list_of_racks(const Machines& hosts, const Machines& list, const FullList& full_list) {
  std::vector<Machine> all(hosts.count());
  std::iota(all.begin(), all.end(), 0);
  if (full_list.left_out > 0 && Racks(hosts, full_list.length, full_list.places).leave_one_of(all))
    return full_list;
  FullList today{list.count()};
  for (Rank rank = 0; rank < list.processes(); ++rank) today.places.push_back(list.of(rank));
  return today;
}

Machines hosts_of(const Machines& sites, const Machines& list) {
  return joined_by(sites, [&](Machine site) { return list.of(sites.ranks_on(site).front()); });
}

Racks racks_of(const Machines& hosts, const FullList& list) { return {hosts, list.length, list.places}; }

}  // namespace

CopyLayout::CopyLayout(const Machines& machines, std::span<const Share> shares)
    : holders_(machines.processes()) {
  for (Rank rank = 0; !shares.empty() && rank < machines.processes(); ++rank) {
    const std::span<const Machine> others = std::span(shares[machines.of(rank)]).subspan(1);
    for (std::size_t nth = 0; nth < others.size(); ++nth) {
      if (nth == senders_.size()) senders_.emplace_back(machines.processes());
      holders_[rank].push_back(counterpart(machines, rank, others[nth]));
      senders_[nth][holders_[rank].back()].push_back(rank);
    }
  }
}

std::vector<Rank> CopyLayout::copied_to(Rank rank) const {
  std::vector<Rank> all;
  for (const auto& senders : senders_) all.insert(all.end(), senders[rank].begin(), senders[rank].end());
  return all;
}

SiteSet CopyLayout::sites_for(Rank rank, const Machines& sites) const {
  SiteSet set(std::array{sites.of(rank)});
  for (const Rank holder : holders_[rank]) set.add(sites.of(holder));
  return set;
}

std::vector<Holders> CopyLayout::holders(const Machines& sites) const {
  std::vector<Holders> holders;
  for (Rank rank = 0; copy_count() > 0 && rank < holders_.size(); ++rank) {
    const Machine own = sites.of(rank);
    const Machine other = sites.of(holders_[rank].front());
    holders.push_back({std::min(own, other), std::max(own, other)});
  }
  return holders;
}

Ring::Ring(const Machines& machines, const Machines& sites, const Machines& list, const FullList& full_list)
    : sites_(sites),
      hosts_(hosts_of(sites, list)),
      racks_(racks_of(hosts_, list_of_racks(hosts_, list, full_list))),
      scatters_(hosts_.count() < sites.count() &&
                sites.count() + full_list.left_out >= least_scattered_disks) {
  if (sites.count() == 1) {
    layouts_.assign(2, CopyLayout(machines, {}));
    return;
  }
  const std::vector<Machine> places = list_of_racks(hosts_, list, full_list).places;
  std::vector<Seat> seats;
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    const Rank rank = machines.ranks_on(machine).front();
    const auto machine_at = [&](Machine distance) { return machines.of(rank_at(list, rank, distance)); };
    seats.push_back({sites.of(rank),
                     hosts_.of(rank),
                     places[rank],
                     {machine, machine_at(list.count() / 2), machine_at(list.count() / 2 + 1)}});
  }
  const Racks today = racks_of(hosts_, list_of_racks(hosts_, list, {}));
  const ShareChoice choice(std::move(seats), racks_, today);
  const bool has_third_file = sites.count() > 2 && sites.count() + full_list.left_out >= 4;
  layouts_.emplace_back(machines, has_third_file ? choice.with_three_files() : choice.in_turns({}));

  ShareChoice::Turns turns{scatters_ ? ShareChoice::turns_to_scatter(machines.count()) : 1, scatters_};
  if (full_list.left_out > 0) turns = {turns_after_eviction, scatters_, true};
  const std::vector<Share> shares = choice.in_turns(turns);
  const Machine opposite = (scatters_ ? choice.in_turns({}) : shares)[0][1];
  opposite_of_first_ = sites.of(machines.ranks_on(opposite).front());
  for (std::size_t first = 0; first < shares.size(); first += machines.count())
    layouts_.emplace_back(machines, std::span(shares).subspan(first, machines.count()));
}

const CopyLayout& Ring::layout_for(const Link& link) const {
  const auto first_slice =
      static_cast<std::size_t>(std::countr_zero(link.slices & ~std::rotl(link.slices, 1)));
  return sliced()[first_slice % slice_count * sliced().size() / slice_count];
}

const CopyLayout& Ring::layout_for(const Chain& chain) const {
  return chain.empty() ? whole() : layout_for(chain.links.back());
}

bool Ring::are_apart(std::span<const Machine> sites) const {
  std::vector<Machine> hosts;
  for (const Machine site : sites) hosts.push_back(hosts_.of(sites_.ranks_on(site).front()));
  const std::size_t count = std::set(hosts.begin(), hosts.end()).size();
  return count < 2 ? count == hosts_.count() : racks_.leave_one_of(hosts);
}

bool Ring::are_enough(std::span<const Machine> sites) const {
  return std::set(sites.begin(), sites.end()).size() > whole().copy_count() && are_apart(sites);
}

Rank rank_at(const Machines& groups, Rank rank, Machine distance) {
  return counterpart(groups, rank, (groups.of(rank) + distance) % groups.count());
}

}  // namespace spikemux::checkpoint
