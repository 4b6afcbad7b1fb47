#include "checkpoint/epoch/ring.hpp"

#include <algorithm>
#include <set>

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

constexpr Machine nowhere = ~Machine{0};

/// The hosts of one machine's files: its own, and then by Spacing.
using Share = std::array<Machine, 3>;

/// Gives the shares their `nth` host where they lack it, as evenly as it can. A shared folder has the room of
/// all its machines.
class HostChoice {
 public:
  /// Whether a share may have that host, which is not yet among its own. Each must be allowed one.
  using Rule = std::function<bool(const Share&, Machine)>;

  HostChoice(std::span<Share> shares, Machine hosts, std::size_t nth, Rule allows)
      : shares_(shares),
        nth_(nth),
        allows_(std::move(allows)),
        most_load_(nth + 1),
        machines_(hosts),
        loads_(hosts) {
    for (const Share& share : shares) {
      ++machines_[share[0]];
      for (const Machine host : share) {
        if (host != nowhere) ++loads_[host];
      }
    }
  }

  void place(Share& share, Machine usual) {
    if (share[nth_] != nowhere) return;
    for (;; ++most_load_) {
      std::vector<bool> is_tried(loads_.size());
      if (take_host(share, usual, is_tried)) return;
    }
  }

 private:
  bool fits(const Share& share, Machine host) const {
    return std::ranges::count(share, host) == 0 && allows_(share, host);
  }

  bool take_free_host(Share& share, Machine first) {
    for (Machine distance = 0; distance < loads_.size(); ++distance) {
      const auto host = static_cast<Machine>((first + distance) % loads_.size());
      if (loads_[host] >= most_load_ * machines_[host] || !fits(share, host)) continue;
      share[nth_] = host;
      ++loads_[host];
      return true;
    }
    return false;
  }

  /// A free one, or that of another share which can take a further one. Only a third file may lie anywhere.
  bool take_host(Share& share, Machine first, std::vector<bool>& is_tried) {
    if (take_free_host(share, first)) return true;
    for (Machine host = 0; nth_ == 2 && host < loads_.size(); ++host) {
      if (is_tried[host] || !fits(share, host)) continue;
      is_tried[host] = true;
      for (Share& other : shares_) {
        if (other[nth_] != host || !take_host(other, host, is_tried)) continue;
        share[nth_] = host;
        return true;
      }
    }
    return false;
  }

  std::span<Share> shares_;
  std::size_t nth_;
  Rule allows_;
  std::size_t most_load_;              // for each machine
  std::vector<std::size_t> machines_;  // by host
  std::vector<std::size_t> loads_;     // likewise, in shares
};

/// Each on a host that `is_safe` for it, if there is one. True if there is for all.
bool place_third_files(std::span<Share> shares, Machine hosts, const HostChoice::Rule& is_safe) {
  std::vector<bool> can_be_safe(shares.size());
  for (std::size_t nth = 0; nth < shares.size(); ++nth) {
    for (Machine distance = 0; distance < hosts && !can_be_safe[nth]; ++distance)
      can_be_safe[nth] = is_safe(shares[nth], (shares[nth][1] + distance) % hosts);
  }
  HostChoice choice(shares, hosts, 2, [&](const Share& share, Machine host) {
    return !can_be_safe[&share - shares.data()] || is_safe(share, host);
  });
  for (Share& share : shares) choice.place(share, share[1] + 1);
  return std::ranges::count(can_be_safe, false) == 0;
}

}  // namespace

Ring::Places::Places(const Machines& hosts, Machine list_length, const std::function<Machine(Rank)>& place_of)
    : length(list_length), by_host(hosts.count()) {
  for (Rank rank = 0; rank < hosts.processes(); ++rank) by_host[hosts.of(rank)].push_back(place_of(rank));
  for (std::vector<Machine>& places : by_host) sort_without_repeats(places);
}

bool Ring::Places::are_apart(std::span<const Machine> hosts) const {
  std::vector<Machine> places;
  for (const Machine host : hosts) places.insert(places.end(), by_host[host].begin(), by_host[host].end());
  std::ranges::sort(places);
  // Those that are left lie in one gap between two of these.
  const Machine left = length - length / 2;
  places.push_back(places.front() + length);
  return std::ranges::adjacent_find(places, [&](Machine one, Machine next) { return next - one > left; }) ==
         places.end();
}

Ring::Ring(const Machines& sites, const Machines& list, const FullList& full_list)
    : sites_(sites),
      hosts_(joined_by(sites, [&](Machine site) { return list.of(sites.ranks_on(site).front()); })),
      places_(hosts_, list.count(), [&](Rank rank) { return list.of(rank); }),
      full_places_(full_list.left_out == 0
                       ? places_
                       : Places(hosts_, full_list.length, [&](Rank rank) { return full_list.places[rank]; })),
      copy_count_(std::min<std::size_t>(sites.count() - 1, sites.count() + full_list.left_out >= 4 ? 2 : 1)) {
  const Machine hosts = hosts_.count();
  std::vector<Share> shares;
  std::vector<std::size_t> first_shares;  // by host
  for (Machine host = 0; host < hosts; ++host) {
    first_shares.push_back(shares.size());
    for (const Machine place : places_.by_host[host]) {
      const Machine opposite = hosts_.of(list.ranks_on((place + list.count() / 2) % list.count()).front());
      // A folder that reaches so far is apart from any other.
      shares.push_back({host, opposite != host ? opposite : nowhere, nowhere});
    }
  }
  if (hosts > 1) {
    HostChoice choice(shares, hosts, 1, [](const Share&, Machine) { return true; });
    for (Share& share : shares) choice.place(share, share[0] + hosts / 2);
  }
  if (hosts > 2 && copy_count_ == 2) {
    outlasts_full_racks_ = place_third_files(shares, hosts, [&](const Share& share, Machine host) {
      return full_list.left_out == 0 || full_places_.are_apart(Share{share[0], share[1], host});
    });
  }

  for (const Spacing spacing : {Spacing::opposite, Spacing::beyond}) {
    Copies& copies = copies_[static_cast<std::size_t>(spacing)];
    for (Rank rank = 0; rank < sites.processes(); ++rank) {
      const Machine host = hosts_.of(rank);
      const std::vector<Machine>& places = places_.by_host[host];
      const Share& share =
          shares[first_shares[host] + (std::ranges::lower_bound(places, list.of(rank)) - places.begin())];
      const Machine to = share[1 + static_cast<std::size_t>(spacing)];
      if (to != nowhere) {
        copies.holders.push_back(rank_at(hosts_, rank, to + hosts - host));
      } else {
        copies.holders.push_back(copy_count_ == 2 ? on_third_site(rank) : rank);
      }
      copies.senders.push_back(rank);
    }
    std::ranges::sort(copies.senders, {}, [&](Rank rank) { return std::pair(copies.holders[rank], rank); });
  }
}

Rank Ring::on_third_site(Rank rank) const {
  const Rank next = rank_at(sites_, rank, 1);
  return sites_.of(next) == sites_.of(holder_for(rank, Spacing::opposite)) ? rank_at(sites_, rank, 2) : next;
}

std::span<const Spacing> Ring::spacings() const {
  static constexpr std::array all = {Spacing::opposite, Spacing::beyond};
  return std::span(all).first(copy_count_);
}

Rank Ring::holder_for(Rank rank, Spacing spacing) const {
  return copies_[static_cast<std::size_t>(spacing)].holders[rank];
}

Machine Ring::site_for(Machine site, Spacing spacing) const {
  return sites_.of(holder_for(sites_.ranks_on(site).front(), spacing));
}

std::vector<Rank> Ring::copied_to(Rank rank, Spacing spacing) const {
  const std::vector<Rank>& senders = copies_[static_cast<std::size_t>(spacing)].senders;
  const auto holder = [&](Rank sender) { return holder_for(sender, spacing); };
  return {std::ranges::lower_bound(senders, rank, {}, holder),
          std::ranges::upper_bound(senders, rank, {}, holder)};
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
  return places_.are_apart(hosts);
}

bool Ring::are_enough(std::span<const Machine> sites) const {
  const std::vector<Machine> hosts = hosts_among(sites);
  return std::set(sites.begin(), sites.end()).size() > copy_count_ &&
         hosts.size() > std::min<std::size_t>(copy_count_, hosts_.count() - 1) &&
         (!outlasts_full_racks_ || full_places_.are_apart(hosts));
}

Rank rank_at(const Machines& groups, Rank rank, Machine distance) {
  const std::span<const Rank> there = groups.ranks_on((groups.of(rank) + distance) % groups.count());
  return there[position_in_group(groups, rank) % there.size()];
}

}  // namespace spikemux::checkpoint
