// The processes' spikes must be merged by step and source. One process would take a tenth of a large run's
// time for that, and all would wait for it. So the steps are cut into slices, each merged by another process,
// and the keepers only put the slices one after the other.
#include "checkpoint/collect.hpp"

#include <algorithm>

#include "checkpoint/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

/// Merging it holds a process up for about a millisecond.
constexpr std::uint64_t slice_bytes = 128 << 10;
/// In one round. It bounds a keeper's links.
constexpr Rank most_slices = 32;
/// A keeper asks for so many slices at a time. All at once would crowd the spike frames on its link.
constexpr std::size_t slices_under_way = 3;

struct Offer {
  std::uint64_t last_step = 0;
  std::uint64_t bytes = 0;
};

Offer agree_on(Communicator& communicator, const Offer& own) {
  const auto merge = [](std::vector<Offer>& total, const std::vector<Offer>& part) {
    total.at(0) = {std::min(total.at(0).last_step, part.at(0).last_step), total[0].bytes + part[0].bytes};
  };
  return reduce_lists(communicator, Channel::record, std::vector{own}, merge).at(0);
}

/// Into about equal ranges, none of them empty.
std::vector<StepRange> divide(StepRange range, std::uint64_t count) {
  count = std::min<std::uint64_t>(count, range.steps());
  const auto bound = [&](std::uint64_t i) {
    return static_cast<Step>(range.after + range.steps() * i / count);
  };
  std::vector<StepRange> ranges;
  for (std::uint64_t i = 0; i < count; ++i) ranges.push_back({bound(i), bound(i + 1)});
  return ranges;
}

/// Brings some slices to the keepers.
class Round {
 public:
  Round(const Context& context, std::vector<StepRange> slices)
      : context_(context), communicator_(context.communicator), slices_(std::move(slices)) {}

  /// `segment` is null except on the keepers.
  void run(std::span<const Bytes> own, SegmentWriter* segment) {
    const Bytes merged = merge_blocks(swap_shares(own), {slices_.front().after, slices_.back().last});
    for (std::size_t slice = 0, asked = 0; slice < slices_.size(); ++slice) {
      for (; segment != nullptr && asked < std::min(slice + slices_under_way, slices_.size()); ++asked) {
        if (!is_keeper(merger_of(asked))) communicator_.send(Channel::record, merger_of(asked), {});
      }
      if (merger_of(slice) == context_.rank()) {
        hand_over(merged, segment);
      } else if (segment != nullptr) {
        segment->append(communicator_.receive(Channel::record, merger_of(slice)));
      }
    }
  }

 private:
  /// Spread over the machines, and the same in every round so that links are used again.
  Rank merger_of(std::size_t slice) const {
    const Rank processes = communicator_.size();
    return processes - 1 - static_cast<Rank>(slice) * std::max<Rank>(1, processes / most_slices);
  }

  bool is_keeper(Rank rank) const {
    const Machine site = context_.sites.of(rank);
    return site < context_.keeper_sites() && context_.leader_of(site) == rank;
  }

  /// Returns all processes' spikes of this one's slice, if it has one.
  std::vector<Bytes> swap_shares(std::span<const Bytes> own) const {
    std::vector<Bytes> sliced = slice_blocks(own, slices_);
    std::vector<Parcel> parcels;
    for (std::size_t slice = 0; slice < slices_.size(); ++slice) {
      if (!sliced[slice].empty()) parcels.push_back({merger_of(slice), std::move(sliced[slice])});
    }
    std::vector<Bytes> shares;
    for (Parcel& parcel : communicator_.all_to_all(Channel::record, std::move(parcels))) {
      shares.push_back(std::move(parcel.bytes));
    }
    return shares;
  }

  /// A keeper's slice goes unasked, or the other could not tell it from a request.
  void hand_over(const Bytes& blocks, SegmentWriter* segment) const {
    for (Machine site = 0; site < context_.keeper_sites(); ++site) {
      const Rank keeper = context_.leader_of(site);
      if (keeper == context_.rank()) continue;
      if (segment == nullptr) communicator_.receive(Channel::record, keeper);
      communicator_.send(Channel::record, keeper, blocks);
    }
    if (segment != nullptr) segment->append(blocks);
  }

  const Context& context_;
  Communicator& communicator_;
  std::vector<StepRange> slices_;
};

}  // namespace

Step collect_record(const Context& context, const Archive& archive, StepRange offered,
                    std::span<const Bytes> own) {
  Offer offer{offered.last};
  for (const Bytes& blocks : own) offer.bytes += blocks.size();
  offer = agree_on(context.communicator, offer);
  const StepRange range = {offered.after, static_cast<Step>(offer.last_step)};

  const std::uint64_t slices = 1 + offer.bytes / slice_bytes;
  const std::uint64_t rounds = (slices + most_slices - 1) / most_slices;
  const auto slices_a_round =
      std::min<std::uint64_t>((slices + rounds - 1) / rounds, context.communicator.size());
  const auto collect_into = [&](SegmentWriter* segment) {
    for (const StepRange steps : divide(range, rounds)) {
      Round(context, divide(steps, slices_a_round)).run(own, segment);
    }
  };
  if (context.keeps_record()) {
    SegmentWriter segment = archive.begin_segment(range);
    collect_into(&segment);
    segment.finish();
  } else {
    collect_into(nullptr);
  }
  context.communicator.barrier(Channel::record);
  return range.last;
}

}  // namespace spikemux::checkpoint
