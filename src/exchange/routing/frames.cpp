#include "exchange/routing/frames.hpp"

#include <fmt/format.h>

namespace spikemux::routing {
namespace {

struct WireHead {
  Interval interval;
  Ballot tally;
};
static_assert(sizeof(WireHead) == 16);

}  // namespace

void FrameHead::write(ByteWriter& writer) const {
  writer.put(WireHead{interval_, tally_});
  writer.varint(number_);
}

void FrameHead::read(Rank from, ByteReader& reader) {
  const auto head = reader.get<WireHead>();
  if (reader.varint() != number_) {
    throw UsageError(
        fmt::format("rank {} has sent the spikes of another Exchange: all processes must connect and use "
                    "theirs in one order",
                    from));
  }
  if (head.interval != interval_) {
    throw UsageError(fmt::format("rank {} exchanges steps {} to {}, but this process {} to {}", from,
                                 head.interval.first, head.interval.last, interval_.first, interval_.last));
  }
  tally_.merge(head.tally);
}

Frames::Frames(const group::Layout& layout, Rank rank, Placement placement)
    : layout_(layout),
      own_(layout.position_of(rank)),
      placement_(std::move(placement)),
      round_robin_(placement_.digest() ==
                   Placement::round_robin(placement_.sources(), layout.size()).digest()),
      blocks_(layout.size()) {
  if (placement_.processes() != layout.size()) {
    throw UsageError(fmt::format("sources are placed on {} processes, but the run has {}",
                                 placement_.processes(), layout.size()));
  }
  packed_.reserve(layout.size());
  for (group::Position position = 0; position < layout.size(); ++position) {
    sources_at_.push_back(placement_.count_on(layout.rank_at(position)));
  }
}

void Frames::begin(Interval interval, std::span<const Spike> fired) {
  group::shrink_after_burst(scratch_keys_);
  group::shrink_after_burst(scratch_block_);
  group::shrink_after_burst(frame_);
  coder_ = KeyCoder(interval);
  make_keys(fired);
  sort_keys(own_keys_, limit_at(own_), scratch_keys_);
  if (layout_.size() > 1) write_block(own_keys_, limit_at(own_), own_block_);
  group::shrink_after_burst(own_keys_);
  group::shrink_after_burst(own_block_);
  blocks_[own_] = own_block_;
  arrived_.assign(1, {own_, 1});
  packed_.clear();
  if (!fired.empty()) packed_.push_back(own_);
}

void Frames::make_keys(std::span<const Spike> fired) {
  const Rank size = layout_.size();
  own_keys_.resize(fired.size());
  Key* key = own_keys_.data();
  for (const Spike spike : fired) {
    const SourceId source = spike.source;
    *key++ = coder_.key(round_robin_ ? source / size : placement_.index_of(source), spike.step);
  }
}

ByteView Frames::write(const FrameHead& head, group::Arc origins, std::span<const group::Arc> arcs,
                       const Filter& filter) {
  frame_.clear();
  ByteWriter writer(frame_);
  for (const group::Arc arc : arcs) {
    const std::uint32_t start = layout_.index_in(origins, arc.first);
    if (start >= origins.count) continue;
    if (frame_.empty()) head.write(writer);
    writer.varint(start);
    writer.varint(arc.count);
    for (std::uint32_t i = start; i < start + arc.count; ++i) {
      const group::Position origin = layout_.at(origins, i);
      writer.array(filter.empty() ? blocks_[origin] : select(origin, filter[i]));
    }
  }
  return frame_;
}

ByteView Frames::select(group::Position origin, const SourceSet& set) {
  if (set.is_all() || blocks_[origin].empty()) return blocks_[origin];
  if (set.is_none()) return {};
  const BlockReader reader(blocks_[origin], limit_at(origin));
  scratch_keys_.resize(reader.count());
  Key* end = scratch_keys_.data();
  reader.for_each([&, coder = coder_](Key key) {
    *end = key;
    end += set.contains(coder.index(key));
  });
  const std::span kept(scratch_keys_.data(), end);
  if (kept.size() == reader.count()) return blocks_[origin];
  write_block(kept, limit_at(origin), scratch_block_);
  return scratch_block_;
}

std::uint32_t Frames::read(const group::Transfer& transfer, ByteView frame, FrameHead& head) {
  ByteReader reader(frame);
  head.read(transfer.peer, reader);
  std::uint32_t origins = 0;
  while (!reader.empty()) {
    const std::uint64_t start = reader.varint();
    const std::uint64_t count = reader.varint();
    if (start >= transfer.origins.count || count > transfer.origins.count - start ||
        packed_.size() + count > layout_.size()) {
      throw FormatError("a frame has blocks that are not its sender's to send");
    }
    const group::Arc arc = arrived_.emplace_back(group::Arc{
        layout_.at(transfer.origins, static_cast<std::uint32_t>(start)), static_cast<std::uint32_t>(count)});
    for (std::uint32_t i = 0; i < arc.count; ++i) {
      const group::Position origin = layout_.at(arc, i);
      blocks_[origin] = reader.view();
      if (!blocks_[origin].empty()) packed_.push_back(origin);
    }
    origins += arc.count;
  }
  return origins;
}

template <class ForEachKey>
void Frames::append(group::Position origin, const SourceSet& wanted, std::size_t count,
                    ForEachKey for_each_key, std::vector<Spike>& spikes) const {
  const Rank rank = layout_.rank_at(origin);
  const Rank size = layout_.size();
  const KeyCoder coder = coder_;
  spikes.resize(spikes.size() + count);
  Spike* end = spikes.data() + spikes.size() - count;
  if (round_robin_ && wanted.is_all()) {
    for_each_key([&](Key key) {
      const std::uint32_t index = coder.index(key);
      *end++ = {coder.step(key, index), index * size + rank};
    });
    return;
  }
  for_each_key([&](Key key) {
    const std::uint32_t index = coder.index(key);
    *end = {coder.step(key, index), round_robin_ ? index * size + rank : placement_.source_at(rank, index)};
    end += wanted.contains(index);
  });
  spikes.resize(end - spikes.data());
}

std::size_t Frames::packed_count(std::size_t block) const {
  const group::Position origin = packed_[block];
  return origin == own_ ? own_keys_.size() : BlockReader(blocks_[origin], limit_at(origin)).count();
}

void Frames::unpack_block(std::size_t block, const std::vector<SourceSet>& wanted,
                          std::vector<Spike>& spikes) const {
  const group::Position origin = packed_[block];
  if (wanted[origin].is_none()) return;
  if (origin == own_) {
    const auto for_each_key = [&](auto visit) { std::for_each(own_keys_.begin(), own_keys_.end(), visit); };
    append(origin, wanted[origin], own_keys_.size(), for_each_key, spikes);
  } else {
    const BlockReader reader(blocks_[origin], limit_at(origin));
    append(
        origin, wanted[origin], reader.count(), [&](auto visit) { reader.for_each(visit); }, spikes);
  }
}

std::size_t Frames::buffer_bytes() const {
  return (own_keys_.capacity() + scratch_keys_.capacity()) * sizeof(Key) + own_block_.capacity() +
         scratch_block_.capacity() + frame_.capacity();
}

}  // namespace spikemux::routing
