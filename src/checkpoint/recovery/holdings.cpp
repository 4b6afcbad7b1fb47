#include "checkpoint/recovery/holdings.hpp"

#include <utility>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

/// Consecutive parts whose holdings are equal once they are mirrored.
struct Stretch {
  Rank parts = 0;
  Holding holding;
};

/// Turns ranks and sites into their distances from the part's own, and back.
Holding mirrored(const Machines& sites, Rank part, Holding holding) {
  const auto mirror = [](std::uint32_t value, std::uint32_t own, std::uint32_t count) {
    return (own + count - value) % count;
  };
  const Rank own = part % sites.processes();
  if (holding.supplier != 0 && holding.supplier != Holding::none)
    holding.supplier = 1 + mirror(holding.supplier - 1, own, sites.processes());
  const SiteSet held = std::exchange(holding.sites, {});
  for (const Machine site : held.all()) holding.sites.add(mirror(site, sites.of(own), sites.count()));
  return holding;
}

std::vector<Stretch> pack(const Machines& sites, const std::vector<Holding>& holdings) {
  std::vector<Stretch> stretches;
  for (Rank part = 0; part < holdings.size(); ++part) {
    const Holding holding = mirrored(sites, part, holdings[part]);
    if (stretches.empty() || stretches.back().holding != holding) stretches.push_back({0, holding});
    ++stretches.back().parts;
  }
  return stretches;
}

std::vector<Holding> unpack(const Machines& sites, const std::vector<Stretch>& stretches) {
  std::vector<Holding> holdings;
  for (const auto& [parts, holding] : stretches) {
    for (Rank left = parts; left > 0; --left)
      holdings.push_back(mirrored(sites, static_cast<Rank>(holdings.size()), holding));
  }
  return holdings;
}

}  // namespace

std::vector<Holding> merge_over_processes(const Context& context, const std::vector<Holding>& own) {
  const Machines& sites = context.sites;
  const auto merge = [&](std::vector<Stretch>& total, const std::vector<Stretch>& other) {
    std::vector<Holding> merged = unpack(sites, total);
    for (Rank part = 0; const Holding& holding : unpack(sites, other)) merged.at(part++).merge(holding);
    total = pack(sites, merged);
  };
  return unpack(sites, reduce_lists(context.communicator, context.channel, pack(sites, own), merge));
}

}  // namespace spikemux::checkpoint
