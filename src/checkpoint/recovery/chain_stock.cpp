#include "checkpoint/recovery/chain_stock.hpp"

#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {

Stock take_stock(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                 std::span<const Machine> full, Channel channel) {
  const Machine sites = context.sites.count();
  std::vector<std::uint64_t> bytes(sites);  // each site's free room, and then the size of each part
  if (context.leads() && std::ranges::count(full, context.site()) == 0)
    bytes[context.site()] = context.disk.free_bytes(context.folder);
  for (const PartSurvey& parts : links) {
    for (Rank part = 0; part < parts.places.size(); ++part)
      bytes.push_back(
          parts.places[part].supplier == context.rank() ? supplied_bytes(context.disk, parts, part) : 0);
  }
  bytes = all_reduce(context.communicator, channel, bytes, Reduction::max);

  std::vector<std::vector<PlacedPart>> placed;
  std::size_t next = sites;
  for (const PartSurvey& parts : links) {
    const CopyLayout& usual = context.ring.layout_for(chain.links[placed.size()]);
    std::vector<PlacedPart>& link = placed.emplace_back();
    for (Rank part = 0; part < parts.places.size(); ++part) {
      link.push_back({parts.places[part].sites, bytes[next++]});
      if (parts.places.size() == context.communicator.size())
        link.back().usual = usual.sites_for(part, context.sites);
    }
  }
  bytes.resize(sites);
  return {std::move(bytes), std::move(placed)};
}

}  // namespace spikemux::checkpoint
