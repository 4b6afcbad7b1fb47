#include "checkpoint/collect.hpp"

#include <algorithm>

#include "checkpoint/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr Rank fan_in = 8;
/// About the most that goes up the tree at once, which bounds the memory of the processes near its root.
constexpr std::uint64_t window_bytes = 16 << 20;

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

/// Rank 0 gets all spikes. Each process merges at most fan_in sequences at a time.
Bytes merge_towards_root(Communicator& communicator, Bytes blocks, StepRange window) {
  const Rank rank = communicator.rank();
  for (Rank stride = 1; stride < communicator.size(); stride *= fan_in) {
    if (const Rank offset = rank % (stride * fan_in); offset != 0) {
      stream_to(communicator, Channel::record, rank - offset, blocks);
      return {};
    }
    std::vector<Bytes> sequences;
    sequences.push_back(std::move(blocks));
    const Rank end = std::min(rank + stride * fan_in, communicator.size());
    for (Rank child = rank + stride; child < end; child += stride) {
      sequences.push_back(stream_from(communicator, Channel::record, child));
    }
    blocks = merge_blocks(sequences, window);
  }
  return blocks;
}

void collect_window(const Context& context, const Archive& archive, StepRange window,
                    std::span<const Bytes> own) {
  Bytes blocks = merge_towards_root(context.communicator, merge_blocks(own, window), window);
  if (!context.keeps_record()) return;
  if (context.rank() != 0) {
    blocks = stream_from(context.communicator, Channel::record, 0);
  } else if (context.keeper_sites() > 1) {
    stream_to(context.communicator, Channel::record, context.leader_of(1), blocks);
  }
  SegmentWriter segment = archive.begin_segment(window);
  segment.append(blocks);
  segment.finish();
}

}  // namespace

Step collect_record(const Context& context, const Archive& archive, StepRange offered,
                    std::span<const Bytes> own) {
  Offer offer{offered.last};
  for (const Bytes& blocks : own) offer.bytes += blocks.size();
  offer = agree_on(context.communicator, offer);

  const std::uint64_t steps = offer.last_step - offered.after;
  const std::uint64_t windows = std::min(steps, 1 + offer.bytes / window_bytes);
  const auto bound = [&](std::uint64_t i) { return static_cast<Step>(offered.after + steps * i / windows); };
  for (std::uint64_t i = 0; i < windows; ++i) collect_window(context, archive, {bound(i), bound(i + 1)}, own);
  context.communicator.barrier(Channel::record);
  return static_cast<Step>(offer.last_step);
}

}  // namespace spikemux::checkpoint
