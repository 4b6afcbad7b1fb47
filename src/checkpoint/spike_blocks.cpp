#include "checkpoint/spike_blocks.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>
#include <utility>

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t spikes_per_block = 16384;
constexpr std::size_t max_varint_bytes = 5;

std::uint32_t header_check(const BlockHeader& header) {
  return static_cast<std::uint32_t>(checksum(bytes_of(header).first(offsetof(BlockHeader, check))));
}

std::byte* put_varint(std::byte* out, std::uint32_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<std::byte>(value | 0x80);
  *out++ = static_cast<std::byte>(value);
  return out;
}

/// Reads a difference, and adds it to `value`.
void add_varint(ByteReader& input, std::uint32_t& value) {
  const std::uint64_t difference = input.varint();
  if (difference > std::numeric_limits<std::uint32_t>::max() - value) {
    throw FormatError("a spike is out of range");
  }
  value += static_cast<std::uint32_t>(difference);
}

std::uint64_t key_of(Spike spike) { return std::uint64_t{spike.step} << 32 | spike.source; }

/// A radix sort that skips the digits in which all spikes agree.
void sort_spikes(std::vector<Spike>& spikes) {
  constexpr unsigned digit_bits = 11;
  constexpr std::size_t digits = std::size_t{1} << digit_bits;
  if (spikes.size() < digits) return std::sort(spikes.begin(), spikes.end());
  std::uint64_t varying = 0;
  for (const Spike spike : spikes) varying |= key_of(spike) ^ key_of(spikes.front());
  std::vector<Spike> sorted(spikes.size());
  while (varying != 0) {
    const int shift = std::countr_zero(varying);
    varying &= ~(std::uint64_t{digits - 1} << shift);
    std::vector<std::size_t> next(digits);
    for (const Spike spike : spikes) ++next[(key_of(spike) >> shift) % digits];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
    for (const Spike spike : spikes) sorted[next[(key_of(spike) >> shift) % digits]++] = spike;
    spikes.swap(sorted);
  }
}

/// Walks through a sequence of blocks, one decoded block at a time.
class BlockCursor {
 public:
  BlockCursor(ByteView blocks, Step skip_through) : input_(blocks), skip_through_(skip_through) {}

  /// The last step that is decoded, after decoding more if all was taken. The largest step at the end.
  Step decoded_through() {
    while (rest_.empty() && !input_.empty()) {
      const BlockHeader header = read_block_header(input_);
      const ByteView payload = input_.raw(header.payload_bytes);
      if (header.last_step <= skip_through_) continue;
      decode_block(header, payload, spikes_);
      rest_ = spikes_;
    }
    return rest_.empty() ? std::numeric_limits<Step>::max() : rest_.back().step;
  }

  std::span<const Spike> take_through(Step step) {
    const std::span<const Spike> taken = spikes_in(rest_, {0, step});
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

 private:
  ByteReader input_;
  Step skip_through_;
  std::vector<Spike> spikes_;
  std::span<const Spike> rest_;
};

bool lies_within(ByteView blocks, StepRange range) {
  for (ByteReader input(blocks); !input.empty();) {
    const BlockHeader header = read_block_header(input);
    const std::uint64_t first_step = ByteReader(input.raw(header.payload_bytes)).varint();
    if (first_step <= range.after || header.last_step > range.last) return false;
  }
  return true;
}

}  // namespace

BlockHeader read_block_header(ByteReader& input) {
  const auto header = input.get<BlockHeader>();
  if (header.check != header_check(header) || header.spikes == 0 || header.spikes > header.payload_bytes) {
    throw FormatError("a block of spikes has a wrong header");
  }
  return header;
}

void check_block(const BlockHeader& header, ByteView payload) {
  if (checksum(payload) != header.payload_checksum) {
    throw FormatError("a block of spikes has a wrong checksum");
  }
}

void decode_block(const BlockHeader& header, ByteView payload, std::vector<Spike>& spikes) {
  check_block(header, payload);
  spikes.resize(header.spikes);
  ByteReader input(payload);
  Step step = 0;
  for (std::span<Spike> rest = spikes; !rest.empty();) {
    const Step previous = step;
    add_varint(input, step);
    const std::uint64_t count = input.varint();
    if (step == previous || count == 0 || count > rest.size()) throw FormatError("a step's spikes are wrong");
    SourceId source = 0;
    for (Spike& spike : rest.first(count)) {
      add_varint(input, source);
      spike = {step, source};
    }
    rest = rest.subspan(count);
  }
  if (step != header.last_step || !input.empty()) throw FormatError("a block of spikes ends wrongly");
}

void BlockEncoder::add(std::span<const Spike> spikes) {
  while (!spikes.empty()) {
    if (open_.size() >= spikes_per_block && spikes.front().step != open_.back().step) flush();
    const bool full = open_.size() >= spikes_per_block;
    const std::size_t count = full ? spikes_in(spikes, {0, spikes.front().step}).size()
                                   : std::min(spikes.size(), spikes_per_block - open_.size());
    open_.insert(open_.end(), spikes.data(), spikes.data() + count);
    spikes = spikes.subspan(count);
  }
}

void BlockEncoder::flush() {
  if (!open_.empty()) encode(open_);
  open_.clear();
}

Bytes BlockEncoder::take() { return std::exchange(blocks_, {}); }

void BlockEncoder::encode(std::span<const Spike> spikes) {
  const std::size_t steps = std::min<std::size_t>(spikes.size(), spikes.back().step - spikes[0].step + 1);
  Bytes payload((spikes.size() + 2 * steps) * max_varint_bytes);
  std::byte* out = payload.data();
  Step step = 0;
  for (std::size_t first = 0, end = 0; first < spikes.size(); first = end) {
    while (end < spikes.size() && spikes[end].step == spikes[first].step) ++end;
    out = put_varint(out, spikes[first].step - std::exchange(step, spikes[first].step));
    out = put_varint(out, static_cast<std::uint32_t>(end - first));
    SourceId source = 0;
    for (const Spike spike : spikes.subspan(first, end - first)) {
      out = put_varint(out, spike.source - std::exchange(source, spike.source));
    }
  }
  payload.resize(out - payload.data());
  if (payload.size() > std::numeric_limits<std::uint32_t>::max()) {
    throw InputError("the recorded spikes of one step take more than 4 GiB");
  }
  BlockHeader header{.last_step = step,
                     .spikes = static_cast<std::uint32_t>(spikes.size()),
                     .payload_bytes = static_cast<std::uint32_t>(payload.size()),
                     .payload_checksum = checksum(payload)};
  header.check = header_check(header);
  ByteWriter writer(blocks_);
  writer.put(header);
  writer.raw(payload);
}

std::span<const Spike> spikes_in(std::span<const Spike> sorted, StepRange range) {
  const auto first = std::partition_point(sorted.begin(), sorted.end(),
                                          [&](Spike spike) { return spike.step <= range.after; });
  return {first, std::partition_point(first, sorted.end(), [&](Spike s) { return s.step <= range.last; })};
}

Bytes pack_spikes(std::vector<Spike> spikes) {
  sort_spikes(spikes);
  BlockEncoder encoder;
  encoder.add(spikes);
  encoder.flush();
  return encoder.take();
}

std::vector<Bytes> slice_blocks(std::span<const Bytes> sequences, std::span<const StepRange> slices) {
  if (sequences.size() == 1 && slices.size() == 1 && lies_within(sequences[0], slices[0]))
    return {sequences[0]};
  std::vector<BlockCursor> cursors;
  cursors.reserve(sequences.size());
  for (const Bytes& blocks : sequences) cursors.emplace_back(blocks, slices.front().after);
  std::vector<Bytes> sliced;
  BlockEncoder encoder;
  std::vector<Spike> spikes;
  for (const StepRange slice : slices) {
    for (Step through = slice.after; through < slice.last;) {
      through = slice.last;
      for (BlockCursor& cursor : cursors) through = std::min(through, cursor.decoded_through());
      spikes.clear();
      for (BlockCursor& cursor : cursors) {
        const std::span<const Spike> run = spikes_in(cursor.take_through(through), slice);
        spikes.insert(spikes.end(), run.begin(), run.end());
      }
      if (cursors.size() > 1) sort_spikes(spikes);
      encoder.add(spikes);
    }
    encoder.flush();
    sliced.push_back(encoder.take());
  }
  return sliced;
}

Bytes merge_blocks(std::span<const Bytes> sequences, StepRange range) {
  return std::move(slice_blocks(sequences, {&range, 1}).front());
}

}  // namespace spikemux::checkpoint
