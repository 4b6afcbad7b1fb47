#include "exchange/routing/frames.hpp"

#include <fmt/format.h>

#include "base/bit_instructions.hpp"
#include "spikemux/prefetch.hpp"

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

ArcWriter::ArcWriter(Bytes& frame, std::uint32_t start, std::uint32_t count)
    : writer_(frame), next_(start), end_(start + count) {
  writer_.varint(start);
  writer_.varint(count);
}

void ArcWriter::add(std::uint32_t origin, ByteView block) {
  if (block.empty()) return;
  skip_to(origin);
  ++next_;
  writer_.varint(2 * block.size());
  writer_.raw(block);
}

void ArcWriter::skip_to(std::uint32_t origin) {
  if (origin > next_) writer_.varint(2 * (origin - std::exchange(next_, origin)) - 1);
}

ByteView BlockFilter::select(ByteView block, const KeyCoder& coder, std::uint32_t sources,
                             const SourceSet& set) {
  if (set.is_all() || block.empty()) return block;
  const BlockReader reader(block, coder.limit(sources));
  keys_.resize(reader.count());
  Key* end = keys_.data();
  reader.for_each([&, coder](Key key) {
    *end = key;
    end += set.contains(coder.index(key));
  });
  const std::span kept(keys_.data(), end);
  if (kept.size() == reader.count()) return block;
  write_block(kept, coder.limit(sources), block_);
  return block_;
}

void BlockFilter::shrink_after_burst() {
  group::shrink_after_burst(keys_);
  group::shrink_after_burst(block_);
}

Frames::Frames(const group::Layout& layout, Rank rank, Placement placement)
    : layout_(layout),
      own_(layout.position_of(rank)),
      placement_(std::move(placement)),
      wanted_(layout.size(), SourceSet::all()),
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
  block_filter_.shrink_after_burst();
  group::shrink_after_burst(frame_);
  coder_ = KeyCoder(interval);
  own_keys_.resize(fired.size());
  std::ranges::transform(fired, own_keys_.begin(), [&](Spike spike) {
    return coder_.key(placement_.index_of(spike.source), spike.step);
  });
  sort_keys(own_keys_, limit_at(own_), scratch_keys_);
  if (layout_.size() > 1) write_block(own_keys_, limit_at(own_), own_block_);
  group::shrink_after_burst(own_keys_);
  group::shrink_after_burst(own_block_);
  for (const group::Position origin : with_blocks_) blocks_[origin] = {};
  with_blocks_.clear();
  blocks_[own_] = own_block_;
  arrived_.assign(1, {own_, 1});
  packed_.clear();
  if (!fired.empty() && !wanted_[own_].is_none()) packed_.push_back({own_, fired.size()});
}

ByteView Frames::write(const FrameHead& head, group::Arc origins, std::span<const group::Arc> arcs,
                       const Filter& filter) {
  frame_.clear();
  ByteWriter writer(frame_);
  for (const group::Arc arc : arcs) {
    const std::uint32_t start = layout_.index_in(origins, arc.first);
    if (start >= origins.count) continue;
    if (frame_.empty()) head.write(writer);
    ArcWriter blocks(frame_, start, arc.count);
    filter.for_each(start, start + arc.count, [&](std::uint32_t i, const SourceSet& set) {
      const group::Position origin = layout_.at(origins, i);
      blocks.add(i, block_filter_.select(blocks_[origin], coder_, sources_at_[origin], set));
    });
    blocks.finish();
  }
  return frame_;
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
    for (std::uint32_t i = 0; i < arc.count;) {
      const std::uint64_t tag = reader.varint();
      if (tag % 2 != 0) {
        if (tag / 2 >= arc.count - i) throw FormatError("a frame skips more origins than it has");
        i += tag / 2 + 1;
        continue;
      }
      const group::Position origin = layout_.at(arc, i++);
      const ByteView block = blocks_[origin] = reader.raw(tag / 2);
      with_blocks_.push_back(origin);
      if (!block.empty() && !wanted_[origin].is_none())
        packed_.push_back({origin, BlockReader::count_of(block)});
    }
    origins += arc.count;
  }
  return origins;
}

template <class ForEachKey>
void Frames::append(group::Position origin, std::size_t count, ForEachKey for_each_key,
                    std::vector<Spike>& spikes) const {
  const SourceSet& wanted = wanted_[origin];
  spikes.resize(spikes.size() + count);
  Spike* const first = spikes.data() + spikes.size() - count;
  Spike* end = first;
  const auto keep_if = [&, coder = coder_](auto is_wanted) {
    for_each_key([&](Key key) {
      const std::uint32_t index = coder.index(key);
      *end = {coder.step(key, index), index};
      end += is_wanted(index);
    });
  };
  wanted.is_all() ? keep_if([](std::uint32_t) { return true; })
                  : keep_if([&](std::uint32_t index) { return wanted.contains(index); });
  placement_.name_sources(layout_.rank_at(origin), {first, end});
  spikes.resize(end - spikes.data());
}

void Frames::unpack_block(std::size_t block, std::vector<Spike>& spikes) const {
  const group::Position origin = packed_[block].origin;
  if (origin == own_) {
    const auto for_each_key = [&](auto visit) { std::for_each(own_keys_.begin(), own_keys_.end(), visit); };
    return append(origin, own_keys_.size(), for_each_key, spikes);
  }
  with_bit_instructions([&] {
    const BlockReader reader(blocks_[origin], limit_at(origin));
    append(
        origin, reader.count(), [&](auto visit) { reader.for_each(visit); }, spikes);
  });
}

void Frames::prefetch_blocks(std::size_t first, std::size_t end) const {
  constexpr std::size_t most_bytes = 512;  // The processor sees the rest coming.
  for (std::size_t block = first; block < end; ++block) {
    const group::Position origin = packed_[block].origin;
    prefetch(&wanted_[origin]);
    for (std::size_t at = 0; at < std::min(blocks_[origin].size(), most_bytes); at += 64)
      prefetch(&blocks_[origin][at]);
  }
}

std::size_t Frames::table_bytes() const {
  std::size_t total = 0;
  for (const SourceSet& set : wanted_) total += set.bytes();
  return total;
}

std::size_t Frames::buffer_bytes() const {
  return (own_keys_.capacity() + scratch_keys_.capacity()) * sizeof(Key) + own_block_.capacity() +
         block_filter_.bytes() + frame_.capacity();
}

}  // namespace spikemux::routing
