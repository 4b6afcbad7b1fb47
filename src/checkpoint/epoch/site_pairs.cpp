#include "checkpoint/epoch/site_pairs.hpp"

#include <tuple>

namespace spikemux::checkpoint {
namespace {

std::uint64_t bytes_of(std::span<const PlacedPart> parts) {
  std::uint64_t bytes = 0;
  for (const PlacedPart& part : parts) bytes += part.bytes;
  return bytes;
}

class PairChoice {
 public:
  PairChoice(const Ring& ring, std::span<const std::uint64_t> free_bytes,
             std::span<const std::vector<PlacedPart>> links)
      : ring_(ring), sites_(free_bytes.size()) {
    std::uint64_t total = 0;
    for (const std::vector<PlacedPart>& parts : links) {
      total += 2 * bytes_of(parts);
      for (const PlacedPart& part : parts) {
        for (const Machine site : part.sites.all()) sites_[site].load += part.bytes;
      }
    }
    even_load_ = total / sites_.size();
    for (Machine site = 0; site < sites_.size(); ++site) {
      sites_[site].capacity = sites_[site].load + std::min(free_bytes[site], 2 * total);
      sites_[site].most_load = most_load_of(sites_[site]);
    }
    for (const CopyLayout& layout : ring.sliced()) {
      for (Rank rank = 0; rank < ring.sites().processes(); ++rank) {
        const SiteSet pair = layout.sites_for(rank, ring.sites());
        if (std::ranges::count(pairs_, pair) == 0) pairs_.push_back(pair);
      }
    }
  }

  std::vector<std::optional<SiteSet>> move(std::span<const PlacedPart> parts) {
    for (Site& site : sites_) site.peak = site.load;
    total_settled_ += 2 * bytes_of(parts);
    std::vector<std::size_t> close;
    for (std::size_t nth = 0; nth < parts.size(); ++nth) {
      if (ring_.are_apart(parts[nth].sites.all())) {
        for (const Machine site : parts[nth].sites.all()) sites_[site].settled += parts[nth].bytes;
        continue;
      }
      close.push_back(nth);
      for (const Machine site : parts[nth].sites.all()) sites_[site].load -= parts[nth].bytes;
    }
    std::vector<std::optional<SiteSet>> chosen(parts.size());
    for (const std::size_t nth : close) {
      const PlacedPart& part = parts[nth];
      const std::optional<SiteSet> pair = chosen[nth] = best_for(part);
      for (const Machine site : (pair ? *pair : part.sites).all()) {
        sites_[site].load += part.bytes;
        sites_[site].settled += part.bytes;
        if (!part.sites.contains(site)) sites_[site].peak += part.bytes;
      }
    }
    return chosen;
  }

 private:
  /// In bytes of the chain.
  struct Site {
    std::uint64_t capacity = 0;
    std::uint64_t most_load = 0;
    std::uint64_t load = 0;
    std::uint64_t peak = 0;  ///< With the old files of the link that moves.
    /// Of the links up to that one. They go oldest first, and each must free room on all sites alike.
    std::uint64_t settled = 0;
  };

  /// The moves would fill a disk that is too small for its share, and leave no room to save or to replay.
  std::uint64_t most_load_of(const Site& site) const {
    if (site.capacity >= even_load_ + working_room(even_load_)) return site.capacity;
    return std::max(site.load, site.capacity - std::min(site.capacity, even_load_ / 2));
  }

  using Cost = std::tuple<std::uint64_t, std::uint64_t, int, std::uint64_t>;

  std::optional<Cost> cost_of(const PlacedPart& part, const SiteSet& pair) const {
    std::uint64_t shortage = 0;
    std::uint64_t load = 0;
    int sent = 0;
    for (const Machine number : pair.all()) {
      const Site& site = sites_[number];
      const bool is_new = !part.sites.contains(number);
      if (is_new && (site.peak + part.bytes > site.capacity || site.load + part.bytes > site.most_load))
        return std::nullopt;
      const std::uint64_t wanted = site.load + part.bytes + even_load_ / 4;  // with room for the next links
      shortage = std::max(shortage, wanted - std::min(wanted, site.capacity));
      load = std::max(load, site.settled);
      sent += is_new ? 1 : 0;
    }
    return Cost{shortage, std::max(load, total_settled_ / sites_.size()), sent, load};
  }

  std::optional<SiteSet> best_for(const PlacedPart& part) const {
    if (part.usual && cost_of(part, *part.usual)) return part.usual;
    std::optional<SiteSet> best;
    Cost least;
    for (const SiteSet& pair : pairs_) {
      const std::optional<Cost> cost = cost_of(part, pair);
      if (!cost || (best && *cost >= least)) continue;
      best = pair;
      least = *cost;
    }
    return best;
  }

  const Ring& ring_;
  std::vector<Site> sites_;
  std::vector<SiteSet> pairs_;  // as saves make them, so a few may have a third site
  std::uint64_t even_load_ = 0;
  std::uint64_t total_settled_ = 0;
};

}  // namespace

std::vector<Machine> substitutes_for(const Ring& ring, const SiteSet& held,
                                     std::span<const std::uint64_t> room, std::uint64_t least_room) {
  const auto suffice = [&](std::vector<Machine> added) {
    std::ranges::copy(held.all(), std::back_inserter(added));
    return ring.are_apart(added);
  };
  std::vector<Machine> roomy;
  for (Machine site = 0; site < room.size(); ++site) {
    if (room[site] >= least_room && !held.contains(site)) roomy.push_back(site);
  }
  std::ranges::stable_sort(roomy, std::greater(), [&](Machine site) { return room[site]; });
  for (const Machine site : roomy) {
    if (suffice({site})) return {site};
  }
  if (!suffice(roomy)) return {};
  for (std::size_t nth = roomy.size(); nth-- > 0;) {
    std::vector<Machine> fewer = roomy;
    fewer.erase(fewer.begin() + static_cast<std::ptrdiff_t>(nth));
    if (suffice(fewer)) roomy = std::move(fewer);
  }
  return roomy;
}

std::vector<std::vector<std::optional<SiteSet>>> choose_pairs(
    const Ring& ring, std::span<const std::uint64_t> free_bytes,
    std::span<const std::vector<PlacedPart>> links) {
  PairChoice choice(ring, free_bytes, links);
  std::vector<std::vector<std::optional<SiteSet>>> chosen;
  for (const std::vector<PlacedPart>& parts : links) chosen.push_back(choice.move(parts));
  return chosen;
}

}  // namespace spikemux::checkpoint
