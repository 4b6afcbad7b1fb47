// The processes' spikes must be merged by step and source. One process would take a tenth of a large run's
// time for that, and all would wait for it. So the steps are cut into slices, each merged by another process,
// and the keepers only put the slices one after the other. Samples follow in the same way, but one step can
// have too many for a process, so their slices may end at any sample.
#include "checkpoint/record/collect.hpp"

#include <algorithm>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/segment.hpp"
#include "checkpoint/record/sample_stream.hpp"
#include "checkpoint/record/spike_merge.hpp"

namespace spikemux::checkpoint {
namespace {

/// Merging a slice of this size holds a process up for about a millisecond.
constexpr std::uint64_t slice_bytes = 128 << 10;
/// A round has at most so many slices, which bounds a keeper's links.
constexpr Rank most_slices = 32;
/// A keeper asks for so many slices at a time. All at once would crowd the spike frames on its link.
constexpr std::size_t slices_under_way = 3;
/// A round takes about so many samples from all processes, which bounds the memory of a merger and of a
/// keeper.
constexpr std::uint64_t round_samples = 1 << 18;

struct Offer {
  std::uint64_t last_step = 0;
  std::uint64_t spike_bytes = 0;
  std::uint64_t sample_bytes = 0;
};

Offer agree_on(Communicator& communicator, const Offer& own) {
  const auto merge = [](std::vector<Offer>& total, const std::vector<Offer>& part) {
    total.at(0) = {std::min(total.at(0).last_step, part.at(0).last_step),
                   total[0].spike_bytes + part[0].spike_bytes, total[0].sample_bytes + part[0].sample_bytes};
  };
  return reduce_lists(communicator, record_channel, std::vector{own}, merge).at(0);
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

struct Destination {
  std::span<const Machine> keepers;
  SegmentWriter* segment = nullptr;  ///< Null except on their leaders.
};

/// Brings some slices to the keepers.
class CollectingRound {
 public:
  using Merge = Bytes (*)(std::span<const Bytes>, StepRange);

  /// `shares` has this process's blocks of each slice.
  CollectingRound(const Context& context, Destination to, std::vector<Bytes> shares)
      : context_(context), communicator_(context.communicator), to_(to), shares_(std::move(shares)) {}

  void run(Merge merge, StepRange range) {
    SegmentWriter* const segment = to_.segment;
    const Bytes merged = merge(swap_shares(), range);
    for (std::size_t slice = 0, asked = 0; slice < shares_.size(); ++slice) {
      for (; segment != nullptr && asked < std::min(slice + slices_under_way, shares_.size()); ++asked) {
        if (!is_keeper(merger_of(asked))) communicator_.send(record_channel, merger_of(asked), {});
      }
      if (merger_of(slice) == context_.rank()) {
        hand_over(merged, segment);
      } else if (segment != nullptr) {
        segment->append(communicator_.receive(record_channel, merger_of(slice)));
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
    return std::ranges::count(to_.keepers, site) > 0 && context_.leader_of(site) == rank;
  }

  /// Returns all processes' blocks of this one's slice, if it has one.
  std::vector<Bytes> swap_shares() {
    std::vector<Parcel> parcels;
    for (std::size_t slice = 0; slice < shares_.size(); ++slice) {
      if (!shares_[slice].empty()) parcels.push_back({merger_of(slice), std::move(shares_[slice])});
    }
    std::vector<Bytes> shares;
    for (Parcel& parcel : communicator_.all_to_all(record_channel, std::move(parcels))) {
      shares.push_back(std::move(parcel.bytes));
    }
    return shares;
  }

  /// A keeper's slice goes unasked, or the other could not tell it from a request.
  void hand_over(const Bytes& blocks, SegmentWriter* segment) const {
    for (const Machine site : to_.keepers) {
      const Rank keeper = context_.leader_of(site);
      if (keeper == context_.rank()) continue;
      if (segment == nullptr) communicator_.receive(record_channel, keeper);
      communicator_.send(record_channel, keeper, blocks);
    }
    if (segment != nullptr) segment->append(blocks);
  }

  const Context& context_;
  Communicator& communicator_;
  Destination to_;
  std::vector<Bytes> shares_;
};

void collect_spikes(const Context& context, StepRange range, std::span<const Bytes> own,
                    std::uint64_t all_bytes, Destination to) {
  const std::uint64_t slices = 1 + all_bytes / slice_bytes;
  const std::uint64_t rounds = (slices + most_slices - 1) / most_slices;
  const auto slices_a_round =
      std::min<std::uint64_t>((slices + rounds - 1) / rounds, context.communicator.size());
  for (const StepRange steps : divide(range, rounds))
    CollectingRound(context, to, slice_spikes(own, divide(steps, slices_a_round))).run(merge_spikes, steps);
}

/// Sorts after every sample.
constexpr Sample beyond_all = {~0U, ~0U, ~0U, ~0U};

/// The last sample of each slice of the next round: the earliest at which some process has given its `quota`
/// for that slice and those before.
std::vector<Sample> agree_on_ends(Communicator& communicator, std::span<const Sample> own, std::size_t slices,
                                  std::size_t quota) {
  std::vector<Sample> ends(slices, beyond_all);
  for (std::size_t i = 0; i < slices && (i + 1) * quota <= own.size(); ++i)
    ends[i] = own[(i + 1) * quota - 1];
  ends = reduce_lists(communicator, record_channel, ends, [](auto& total, const auto& part) {
    for (std::size_t i = 0; i < total.size(); ++i) total[i] = std::min(total[i], part.at(i));
  });
  const auto last = std::ranges::find(ends, beyond_all);
  if (last != ends.end()) ends.erase(last + 1, ends.end());
  return ends;
}

/// `own_share` is this process's part of all samples, from 0 to 1.
void collect_samples(const Context& context, StepRange range, std::span<const RecordBlocks> own,
                     double own_share, Destination to) {
  const std::size_t slices = std::min(most_slices, context.communicator.size());
  const std::size_t quota = 1 + static_cast<std::size_t>(own_share * round_samples) / slices;
  SampleStream stream(own, range);
  RecordEncoder<Sample> encoder;
  std::vector<Sample> waiting;
  for (bool is_last = false; !is_last;) {
    for (std::span<const Sample> more; waiting.size() < slices * quota && !(more = stream.next()).empty();)
      waiting.insert(waiting.end(), more.begin(), more.end());
    std::vector<Bytes> shares;
    auto first = waiting.begin();
    for (const Sample& last : agree_on_ends(context.communicator, waiting, slices, quota)) {
      const auto end = std::upper_bound(first, waiting.end(), last);
      encoder.add({std::exchange(first, end), end});
      encoder.flush();
      shares.push_back(encoder.take());
      is_last = last == beyond_all;
    }
    waiting.erase(waiting.begin(), first);
    CollectingRound(context, to, std::move(shares)).run(merge_samples, range);
  }
}

/// A process that is alone has nothing to merge.
bool can_store_as_they_are(const Context& context, StepRange range, std::span<const RecordBlocks> own) {
  return context.communicator.size() == 1 && own.size() == 1 &&
         std::ranges::all_of(own[0], [&](ByteView block) { return lies_within(block, range); });
}

}  // namespace

Collected collect_record(const Context& context, std::span<const Machine> keepers, StepRange offered,
                         std::span<const RecordBlocks> own) {
  std::vector<Bytes> spikes;
  std::vector<RecordBlocks> samples;
  Offer own_offer{offered.last};
  for (const RecordBlocks& sequence : own) {
    own_offer.spike_bytes += spikes.emplace_back(joined(blocks_of<Spike>(sequence))).size();
    own_offer.sample_bytes += bytes_in(samples.emplace_back(blocks_of<Sample>(sequence)));
  }
  const Offer offer = agree_on(context.communicator, own_offer);
  const StepRange range = {offered.after, static_cast<Step>(offer.last_step)};

  const auto collect_into = [&](SegmentWriter* segment) {
    collect_spikes(context, range, spikes, offer.spike_bytes, {keepers, segment});
    if (segment != nullptr && can_store_as_they_are(context, range, samples)) {
      for (const ByteView block : samples[0]) segment->append(block);
    } else if (offer.sample_bytes > 0) {
      const double share =
          static_cast<double>(own_offer.sample_bytes) / static_cast<double>(offer.sample_bytes);
      collect_samples(context, range, samples, share, {keepers, segment});
    }
  };
  if (context.leads() && std::ranges::count(keepers, context.site()) > 0) {
    SegmentWriter segment(context.disk, record_in(context.folder), {range, context.epoch}, context.run(),
                          context.kept_series());
    collect_into(&segment);
    segment.finish();
  } else {
    collect_into(nullptr);
  }
  context.communicator.barrier(record_channel);
  return {range, offer.spike_bytes + offer.sample_bytes};
}

}  // namespace spikemux::checkpoint
