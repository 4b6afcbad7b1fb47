#include "simulator/wiring/outdegree.hpp"

#include <bit>
#include <numeric>

#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/counts.hpp"
#include "simulator/wiring/kernels.hpp"

namespace spikemux::sim {

template <class Take>
void OutdegreeSources::Group::for_each_choice(const Take& take) const {
  Column<std::uint64_t> column;
  for (std::uint32_t first = 0; first < members_.size(); first += column_capacity) {
    const std::span ranks(column.data(), std::min<std::size_t>(column_capacity, members_.size() - first));
    for (std::uint64_t nth = 0; nth < outdegree_; ++nth) {
      permutations_.find_in_each(nth, first, ranks);
      for (std::uint32_t i = 0; i < ranks.size(); ++i)
        take(members_[first + i], static_cast<std::uint32_t>(ranks[i]));
    }
  }
}

template <class Take>
void OutdegreeSources::for_each_choice(const Take& take) const {
  others_.for_each_choice(take);
  avoiding_.for_each_choice([&](SourceId source, std::uint32_t rank) {
    take(source, rank + (ends_.targets[rank] < source ? 0 : 1));
  });
}

OutdegreeTable::OutdegreeTable(const Model& model, const Projection& projection,
                               const std::function<bool(SourceId)>& wanted)
    : ends(ends_of(projection)) {
  // Then asking costs a microsecond for each connection. It changes the speed, never the result.
  constexpr std::uint64_t most_pairs_per_connection = 500;
  const std::uint32_t targets = ends->targets.size();
  if (projection.allow_multapses || projection.count <= 1 ||
      targets <= most_pairs_per_connection * projection.count)
    return;

  std::vector<bool> is_wanted(targets);
  for (std::uint32_t nth = 0; nth < targets; ++nth) is_wanted[nth] = wanted(ends->targets[nth]);
  const OutdegreeSources drawer(model, projection, *this);
  first_kept.resize(targets + 1);
  drawer.for_each_choice([&](SourceId /*source*/, std::uint32_t nth) {
    if (is_wanted[nth]) ++first_kept[nth];
  });
  std::partial_sum(first_kept.begin(), first_kept.end(), first_kept.begin());
  kept.resize(first_kept.back());
  drawer.for_each_choice([&](SourceId source, std::uint32_t nth) {
    if (is_wanted[nth]) kept[--first_kept[nth]] = source;
  });
}

OutdegreeSources::OutdegreeSources(const Model& model, const Projection& projection,
                                   const OutdegreeTable& table)
    : table_(table),
      ends_(*table.ends),
      others_(model, projection, ends_.others, ends_.targets.size(), 0),
      avoiding_(model, projection, ends_.avoiding, ends_.targets.size() - 1, 1) {}

std::span<const SourceId> OutdegreeSources::of(SourceId target) {
  sources_.clear();
  const std::uint32_t index = ends_.targets.position_of(target);
  if (!table_.first_kept.empty()) {
    sources_.assign(table_.kept.data() + table_.first_kept[index],
                    table_.kept.data() + table_.first_kept[index + 1]);
    // Into the order in which asking finds them.
    const auto middle = std::partition(sources_.begin(), sources_.end(),
                                       [&](SourceId source) { return ends_.others.contains(source); });
    std::sort(sources_.begin(), middle);
    std::sort(middle, sources_.end());
    return sources_;
  }
  others_.find(index, {0, ends_.others.size()}, sources_);
  // A source that leaves itself out gives all later targets a rank that is one less.
  const std::uint32_t above = ends_.avoiding.position_of(target + 1);
  avoiding_.find(index - 1, {0, ends_.avoiding.position_of(target)}, sources_);
  avoiding_.find(index, {above, ends_.avoiding.size() - above}, sources_);
  return sources_;
}

OutdegreeSources::Group::Group(const Model& model, const Projection& projection, const Members& members,
                               std::uint32_t choices, std::uint32_t number)
    : members_(members),
      outdegree_(projection.count),
      repeats_(projection.allow_multapses || projection.count == 1),
      count_key_(wiring_key(model, projection, Purpose::connection_count).with_attempt(number)),
      permutations_(repeats_ ? outdegree_ * members.size() : choices,
                    wiring_key(model, projection, Purpose::connection_source).with_attempt(number)),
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
