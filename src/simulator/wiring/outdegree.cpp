#include "simulator/wiring/outdegree.hpp"

#include <bit>

#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/counts.hpp"

namespace spikemux::sim {

OutdegreeSources::OutdegreeSources(const Projection& projection, const ProjectionEnds& ends,
                                   const RandomKey& count_key, const RandomKey& source_key)
    : ends_(ends),
      others_(projection, ends.others, ends.targets.size(), count_key, source_key),
      avoiding_(projection, ends.avoiding, ends.targets.size() - 1, count_key.with_attempt(1),
                source_key.with_attempt(1)) {}

std::span<const SourceId> OutdegreeSources::of(SourceId target) {
  sources_.clear();
  const std::uint32_t index = ends_.targets.position_of(target);
  others_.find(index, {0, ends_.others.size()}, sources_);
  // A source that leaves itself out gives all later targets a rank that is one less.
  const std::uint32_t above = ends_.avoiding.position_of(target + 1);
  avoiding_.find(index - 1, {0, ends_.avoiding.position_of(target)}, sources_);
  avoiding_.find(index, {above, ends_.avoiding.size() - above}, sources_);
  return sources_;
}

OutdegreeSources::Group::Group(const Projection& projection, const Members& members, std::uint32_t choices,
                               const RandomKey& count_key, const RandomKey& source_key)
    : members_(members),
      outdegree_(projection.count),
      repeats_(projection.allow_multapses || projection.count == 1),
      count_key_(count_key),
      permutations_(repeats_ ? outdegree_ * members.size() : choices, source_key),
      known_{{{0, choices}, 0, outdegree_ * members.size()}} {}

void OutdegreeSources::Group::find(std::uint32_t rank, NeuronRange positions,
                                   std::vector<SourceId>& sources) {
  if (positions.size == 0 || outdegree_ == 0) return;
  Column<std::uint64_t> column;
  const Share asked = repeats_ ? share_of(rank) : Share{{}, positions.first, positions.size};
  // The half keeps the product clear of whole numbers, so it rounds down to the exact quotient.
  const auto owner_of = [per_connection = 1 / static_cast<double>(outdegree_)](std::uint64_t place) {
    return static_cast<std::uint32_t>((static_cast<double>(static_cast<std::int64_t>(place)) + 0.5) *
                                      per_connection);
  };
  for (std::uint64_t done = 0; done < asked.count; done += column_capacity) {
    const std::span places(column.data(), std::min<std::uint64_t>(column_capacity, asked.count - done));
    if (repeats_) {
      permutations_.place_numbers(asked.first + done, places);
      std::size_t size = sources.size();
      sources.resize(size + places.size());
      for (const std::uint64_t place : places) {
        const std::uint32_t owner = owner_of(place);
        sources[size] = members_[owner];
        size += positions.contains(owner) ? 1 : 0;
      }
      sources.resize(size);
    } else {
      const auto first = static_cast<std::uint32_t>(asked.first + done);
      permutations_.place_in_each(rank, first, places);
      for (std::uint32_t i = 0; i < places.size(); ++i) {
        if (places[i] < outdegree_) sources.push_back(members_[first + i]);
      }
    }
  }
}

OutdegreeSources::Group::Share OutdegreeSources::Group::share_of(std::uint32_t rank) {
  while (!known_.back().ranks.contains(rank)) known_.pop_back();
  Share share = known_.back();
  while (share.ranks.size > 1) {
    const NeuronRange ranks = {share.ranks.first, std::bit_floor(share.ranks.size - 1)};
    const std::uint32_t cut = ranks.first + ranks.size;
    const std::uint64_t count =
        draw_binomial({share.count, ranks.size, share.ranks.size}, count_key_, count_key_.first_neuron + cut);
    known_.push_back({{cut, share.ranks.size - ranks.size}, share.first + count, share.count - count});
    if (rank < cut) known_.push_back({ranks, share.first, count});
    share = known_.back();
  }
  return share;
}

}  // namespace spikemux::sim
