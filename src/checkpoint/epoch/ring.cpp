#include "checkpoint/epoch/ring.hpp"

#include <algorithm>

#include "checkpoint/epoch/hosts.hpp"

namespace spikemux::checkpoint {
namespace {

void sort_without_repeats(std::vector<Machine>& numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
}

std::size_t position_in_group(const Machines& groups, Rank rank) {
  const std::span<const Rank> ranks = groups.ranks_on(groups.of(rank));
  return std::ranges::lower_bound(ranks, rank) - ranks.begin();
}

}  // namespace

Ring::Ring(const Machines& sites, const Machines& list)
    : sites_(sites),
      hosts_(joined_by(sites, [&](Machine site) { return list.of(sites.ranks_on(site).front()); })),
      list_length_(list.count()),
      places_(hosts_.count()) {
  for (Machine host = 0; host < hosts_.count(); ++host) {
    std::vector<Machine>& places = places_[host];
    for (const Rank rank : hosts_.ranks_on(host)) places.push_back(list.of(rank));
    sort_without_repeats(places);
    const Machine opposite = hosts_.of(list.ranks_on((places[0] + list_length_ / 2) % list_length_).front());
    // A folder that reaches so far is apart from any other.
    opposites_.push_back(opposite != host ? opposite : (host + hosts_.count() / 2) % hosts_.count());
  }
}

std::span<const Spacing> Ring::spacings() const {
  static constexpr std::array all = {Spacing::opposite, Spacing::beyond};
  return std::span(all).first(std::min<std::size_t>(all.size(), hosts_.count() / 2));
}

Machine Ring::distance_of(Machine host, Spacing spacing) const {
  const Machine opposite = (opposites_[host] + hosts_.count() - host) % hosts_.count();
  return spacing == Spacing::opposite ? opposite : std::max<Machine>(1, (opposite + 1) % hosts_.count());
}

Rank Ring::holder_for(Rank rank, Spacing spacing) const {
  return rank_at(hosts_, rank, distance_of(hosts_.of(rank), spacing));
}

Machine Ring::site_for(Machine site, Spacing spacing) const {
  return sites_.of(holder_for(sites_.ranks_on(site).front(), spacing));
}

std::vector<Rank> Ring::copied_to(Rank rank, Spacing spacing) const {
  const Machine host = hosts_.of(rank);
  std::vector<Rank> ranks;
  for (Machine other = 0; other < hosts_.count(); ++other) {
    if ((other + distance_of(other, spacing)) % hosts_.count() != host) continue;
    const std::span<const Rank> senders = hosts_.ranks_on(other);
    for (std::size_t i = position_in_group(hosts_, rank); i < senders.size();
         i += hosts_.ranks_on(host).size())
      ranks.push_back(senders[i]);
  }
  return ranks;
}

std::vector<Holders> Ring::holders() const {
  std::vector<Holders> holders;
  for (Rank rank = 0; sites_.count() > 1 && rank < sites_.processes(); ++rank) {
    const Machine own = sites_.of(rank);
    const Machine other = sites_.of(holder_for(rank, Spacing::opposite));
    holders.push_back({std::min(own, other), std::max(own, other)});
  }
  return holders;
}

std::vector<Machine> Ring::hosts_among(std::span<const Machine> sites) const {
  std::vector<Machine> hosts;
  for (const Machine site : sites) hosts.push_back(hosts_.of(sites_.ranks_on(site).front()));
  sort_without_repeats(hosts);
  return hosts;
}

bool Ring::are_apart(std::span<const Machine> sites) const {
  const std::vector<Machine> hosts = hosts_among(sites);
  if (hosts.size() < 2) return hosts.size() == hosts_.count();
  std::vector<Machine> places;
  for (const Machine host : hosts) places.insert(places.end(), places_[host].begin(), places_[host].end());
  std::ranges::sort(places);
  // Those that are left lie in one gap between two of these.
  const Machine left = list_length_ - list_length_ / 2;
  places.push_back(places.front() + list_length_);
  return std::ranges::adjacent_find(places, [&](Machine one, Machine next) { return next - one > left; }) ==
         places.end();
}

bool Ring::are_enough(std::span<const Machine> sites) const {
  return hosts_among(sites).size() > spacings().size();
}

Rank rank_at(const Machines& groups, Rank rank, Machine distance) {
  const std::span<const Rank> there = groups.ranks_on((groups.of(rank) + distance) % groups.count());
  return there[position_in_group(groups, rank) % there.size()];
}

}  // namespace spikemux::checkpoint
