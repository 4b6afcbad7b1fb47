#include "checkpoint/epoch/ring.hpp"

#include <algorithm>
#include <map>
#include <utility>

namespace spikemux::checkpoint {
namespace {

/// Of HOST, HOST:PORT or [IPV6]:PORT.
std::string_view host_in(std::string_view name) {
  if (name.starts_with('[')) return name.substr(1, name.find(']') - 1);
  return std::ranges::count(name, ':') == 1 ? name.substr(0, name.find(':')) : name;
}

Machines hosts_of(const Machines& sites) {
  std::map<std::string_view, Machine> numbers;
  std::vector<std::string> names;
  std::vector<Machine> host_of_rank(sites.processes());
  for (Machine site = 0; site < sites.count(); ++site) {
    const auto [host, is_new] = numbers.emplace(host_in(sites.name(site)), names.size());
    if (is_new) names.emplace_back(host->first);
    for (const Rank rank : sites.ranks_on(site)) host_of_rank[rank] = host->second;
  }
  return names.size() == 1 ? sites : Machines(std::move(names), std::move(host_of_rank));
}

std::size_t position_in_group(const Machines& groups, Rank rank) {
  const std::span<const Rank> ranks = groups.ranks_on(groups.of(rank));
  return std::ranges::lower_bound(ranks, rank) - ranks.begin();
}

}  // namespace

Ring::Ring(const Machines& sites) : sites_(sites), hosts_(hosts_of(sites)) {}

std::span<const Spacing> Ring::spacings() const {
  static constexpr std::array all = {Spacing::opposite, Spacing::beyond};
  return std::span(all).first(std::min<std::size_t>(all.size(), hosts_.count() / 2));
}

Machine Ring::distance_of(Spacing spacing) const {
  return hosts_.count() / 2 + (spacing == Spacing::beyond ? 1 : 0);
}

Rank Ring::holder_for(Rank rank, Spacing spacing) const {
  return rank_at(hosts_, rank, distance_of(spacing));
}

Machine Ring::site_for(Machine site, Spacing spacing) const {
  return sites_.of(holder_for(sites_.ranks_on(site).front(), spacing));
}

std::vector<Rank> Ring::copied_to(Rank rank, Spacing spacing) const {
  const Machine host = hosts_.of(rank);
  const std::span<const Rank> senders =
      hosts_.ranks_on((host + hosts_.count() - distance_of(spacing)) % hosts_.count());
  std::vector<Rank> ranks;
  for (std::size_t i = position_in_group(hosts_, rank); i < senders.size(); i += hosts_.ranks_on(host).size())
    ranks.push_back(senders[i]);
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

bool Ring::are_apart(std::span<const Machine> sites) const {
  if (sites.empty()) return false;
  std::vector<Machine> hosts;
  for (const Machine site : sites) hosts.push_back(hosts_.of(sites_.ranks_on(site).front()));
  std::ranges::sort(hosts);
  // Those that are left lie in one gap between two of these.
  const Machine left = hosts_.count() - hosts_.count() / 2;
  hosts.push_back(hosts.front() + hosts_.count());
  return std::ranges::adjacent_find(hosts, [&](Machine one, Machine next) { return next - one > left; }) ==
         hosts.end();
}

Rank rank_at(const Machines& groups, Rank rank, Machine distance) {
  const std::span<const Rank> there = groups.ranks_on((groups.of(rank) + distance) % groups.count());
  return there[position_in_group(groups, rank) % there.size()];
}

}  // namespace spikemux::checkpoint
