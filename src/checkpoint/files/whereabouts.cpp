#include "checkpoint/files/whereabouts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace spikemux::checkpoint {
namespace {

std::size_t position_on_site(const Machines& sites, Rank rank) {
  const std::span<const Rank> ranks = sites.ranks_on(sites.of(rank));
  return std::ranges::lower_bound(ranks, rank) - ranks.begin();
}

}  // namespace

Machine distance_of(Spacing spacing, Machine sites) {
  if (spacing == Spacing::far) return sites / 2;
  return sites < 4 ? sites - 1 : sites / 2 - 1;
}

Rank rank_at(const Machines& sites, Rank rank, Machine distance) {
  const std::span<const Rank> there = sites.ranks_on((sites.of(rank) + distance) % sites.count());
  return there[position_on_site(sites, rank) % there.size()];
}

std::vector<Rank> copied_to(const Machines& sites, Rank rank, Spacing spacing) {
  const Machine site = sites.of(rank);
  const std::span<const Rank> senders =
      sites.ranks_on((site + sites.count() - distance_of(spacing, sites.count())) % sites.count());
  std::vector<Rank> ranks;
  for (std::size_t i = position_on_site(sites, rank); i < senders.size(); i += sites.ranks_on(site).size())
    ranks.push_back(senders[i]);
  return ranks;
}

bool are_apart(Holders holders, Machine sites) {
  const Machine distance = holders[1] - holders[0];
  return std::min(distance, sites - distance) + 1 >= sites / 2;
}

std::vector<Holders> holders_of(const Machines& sites, Spacing spacing) {
  std::vector<Holders> holders;
  for (Rank rank = 0; sites.count() > 1 && rank < sites.processes(); ++rank) {
    const Machine own = sites.of(rank);
    const Machine other = (own + distance_of(spacing, sites.count())) % sites.count();
    holders.push_back({std::min(own, other), std::max(own, other)});
  }
  return holders;
}

std::string Whereabouts::name_holders(std::span<const Rank> of_parts) const {
  std::set<Holders> pairs;
  for (const Rank part : of_parts) {
    if (part < parts.size()) pairs.insert(parts[part]);
  }
  std::string text;
  for (const auto [first, second] : pairs)
    text += fmt::format("{}{} or {}", text.empty() ? "" : ", and ", sites[first], sites[second]);
  return text;
}

Bytes Whereabouts::to_bytes() const {
  Bytes bytes;
  ByteWriter output(bytes);
  output.varint(sites.size());
  for (const std::string& name : sites) output.array(name);
  output.array(parts);
  return bytes;
}

Whereabouts Whereabouts::from_bytes(ByteView bytes) {
  ByteReader input(bytes);
  Whereabouts where;
  for (std::size_t left = input.count(); left > 0; --left) where.sites.push_back(input.text());
  where.parts = input.array<Holders>();
  for (const Holders& holders : where.parts) {
    if (std::ranges::max(holders) >= where.sites.size())
      throw FormatError("it puts a part on an unknown disk");
  }
  return where;
}

}  // namespace spikemux::checkpoint
