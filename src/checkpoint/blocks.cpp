#include "checkpoint/blocks.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>
#include <utility>

#include "checkpoint/sample_sort.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t entries_per_block = 16384;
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
    throw FormatError("an entry is out of range");
  }
  value += static_cast<std::uint32_t>(difference);
}

// An entry is stored as its difference from the one before in its step, or else from one of zeros.

std::byte* put_entry(std::byte* out, Spike spike, Spike before) {
  return put_varint(out, spike.source - before.source);
}

std::byte* put_entry(std::byte* out, const Sample& sample, const Sample& before) {
  out = put_varint(out, sample.recorder - before.recorder);
  out = put_varint(out, sample.source - before.source);
  out = put_varint(out, sample.index);
  std::memcpy(out, &sample.value, sizeof sample.value);
  return out + sizeof sample.value;
}

void advance_entry(ByteReader& input, Spike& spike) { add_varint(input, spike.source); }

void advance_entry(ByteReader& input, Sample& sample) {
  add_varint(input, sample.recorder);
  sample.source += static_cast<SourceId>(input.varint());  // wraps where the next recorder begins
  sample.index = static_cast<std::uint32_t>(input.varint());
  sample.value = input.get<double>();
}

template <class Entry>
void encode_block(std::span<const Entry> entries, Bytes& blocks) {
  constexpr std::size_t most_entry_bytes =
      is_sample<Entry> ? 3 * max_varint_bytes + sizeof(double) : max_varint_bytes;
  const std::size_t steps = std::min<std::size_t>(entries.size(), entries.back().step - entries[0].step + 1);
  Bytes payload(entries.size() * most_entry_bytes + 2 * steps * max_varint_bytes);
  std::byte* out = payload.data();
  Step step = 0;
  for (std::size_t first = 0, end = 0; first < entries.size(); first = end) {
    while (end < entries.size() && entries[end].step == entries[first].step) ++end;
    out = put_varint(out, entries[first].step - std::exchange(step, entries[first].step));
    out = put_varint(out, static_cast<std::uint32_t>(end - first));
    static constexpr Entry zeros;
    const Entry* before = &zeros;
    for (const Entry& entry : entries.subspan(first, end - first))
      out = put_entry(out, entry, *std::exchange(before, &entry));
  }
  payload.resize(out - payload.data());
  if (payload.size() >= BlockHeader::of_samples)
    throw InputError("the record of one step takes more than 2 GiB");
  BlockHeader header{.last_step = step,
                     .count_and_kind = static_cast<std::uint32_t>(entries.size()) |
                                       (is_sample<Entry> ? BlockHeader::of_samples : 0),
                     .payload_bytes = static_cast<std::uint32_t>(payload.size()),
                     .payload_checksum = checksum(payload)};
  header.check = header_check(header);
  ByteWriter writer(blocks);
  writer.put(header);
  writer.raw(payload);
}

void sort_entries(std::vector<Sample>& samples) { sort_samples(samples); }

std::uint64_t key_of(Spike spike) { return std::uint64_t{spike.step} << 32 | spike.source; }

/// A radix sort that skips the digits in which all spikes agree.
void sort_entries(std::vector<Spike>& spikes) {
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

/// Walks through one kind of a sequence of blocks, one decoded block at a time.
template <class Entry>
class BlockCursor {
 public:
  BlockCursor(ByteView blocks, Step skip_through) : input_(blocks), skip_through_(skip_through) {}

  /// The last step that is decoded, after decoding more if all was taken. The largest step at the end.
  Step decoded_through() {
    while (rest_.empty() && !input_.empty()) {
      const BlockHeader header = read_block_header(input_);
      const ByteView payload = input_.raw(header.payload_bytes);
      if (header.has_samples() != is_sample<Entry> || header.last_step <= skip_through_) continue;
      decode_block(header, payload, entries_);
      rest_ = entries_;
    }
    return rest_.empty() ? std::numeric_limits<Step>::max() : rest_.back().step;
  }

  std::span<const Entry> take_through(Step step) {
    const std::span<const Entry> taken = within(rest_, {0, step});
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

 private:
  ByteReader input_;
  Step skip_through_;
  std::vector<Entry> entries_;
  std::span<const Entry> rest_;
};

bool lies_within(ByteView blocks, StepRange range) {
  for (ByteReader input(blocks); !input.empty();) {
    const BlockHeader header = read_block_header(input);
    const std::uint64_t first_step = ByteReader(input.raw(header.payload_bytes)).varint();
    if (first_step <= range.after || header.last_step > range.last) return false;
  }
  return true;
}

template <class Entry>
void append_slices(std::span<const Bytes> sequences, std::span<const StepRange> slices,
                   std::span<Bytes> sliced) {
  std::vector<BlockCursor<Entry>> cursors;
  cursors.reserve(sequences.size());
  for (const Bytes& blocks : sequences) cursors.emplace_back(blocks, slices.front().after);
  BlockEncoder<Entry> encoder;
  std::vector<Entry> entries;
  for (std::size_t i = 0; i < slices.size(); ++i) {
    for (Step through = slices[i].after; through < slices[i].last;) {
      through = slices[i].last;
      for (auto& cursor : cursors) through = std::min(through, cursor.decoded_through());
      entries.clear();
      for (auto& cursor : cursors) {
        const std::span<const Entry> run = within(cursor.take_through(through), slices[i]);
        entries.insert(entries.end(), run.begin(), run.end());
      }
      if (cursors.size() > 1) sort_entries(entries);
      encoder.add(entries);
    }
    encoder.flush();
    ByteWriter(sliced[i]).raw(encoder.take());
  }
}

}  // namespace

BlockHeader read_block_header(ByteReader& input) {
  const auto header = input.get<BlockHeader>();
  if (header.check != header_check(header) || header.count() == 0 || header.count() > header.payload_bytes) {
    throw FormatError("a block of the record has a wrong header");
  }
  return header;
}

void check_block(const BlockHeader& header, ByteView payload) {
  if (checksum(payload) != header.payload_checksum)
    throw FormatError("a block of the record has a wrong checksum");
}

template <class Entry>
void decode_block(const BlockHeader& header, ByteView payload, std::vector<Entry>& entries) {
  check_block(header, payload);
  entries.resize(header.count());
  ByteReader input(payload);
  Step step = 0;
  for (std::span<Entry> rest = entries; !rest.empty();) {
    const Step previous = step;
    add_varint(input, step);
    const std::uint64_t count = input.varint();
    if (step == previous || count == 0 || count > rest.size())
      throw FormatError("a step's entries are wrong");
    Entry current{.step = step};
    for (Entry& entry : rest.first(count)) {
      advance_entry(input, current);
      entry = current;
    }
    rest = rest.subspan(count);
  }
  if (step != header.last_step || !input.empty()) throw FormatError("a block of the record ends wrongly");
}

template <class Entry>
void BlockEncoder<Entry>::add(std::span<const Entry> entries) {
  while (!entries.empty()) {
    if (open_.size() >= entries_per_block && entries.front().step != open_.back().step) flush();
    const bool full = open_.size() >= entries_per_block;
    const std::size_t count = full ? within(entries, {0, entries.front().step}).size()
                                   : std::min(entries.size(), entries_per_block - open_.size());
    open_.insert(open_.end(), entries.data(), entries.data() + count);
    entries = entries.subspan(count);
  }
}

template <class Entry>
void BlockEncoder<Entry>::flush() {
  if (!open_.empty()) encode_block<Entry>(open_, blocks_);
  open_.clear();
}

template <class Entry>
Bytes BlockEncoder<Entry>::take() {
  return std::exchange(blocks_, {});
}

template <class Entry>
Bytes pack(std::vector<Entry> entries) {
  sort_entries(entries);
  BlockEncoder<Entry> encoder;
  encoder.add(entries);
  encoder.flush();
  return encoder.take();
}

template void decode_block(const BlockHeader&, ByteView, std::vector<Spike>&);
template void decode_block(const BlockHeader&, ByteView, std::vector<Sample>&);
template class BlockEncoder<Spike>;
template class BlockEncoder<Sample>;
template Bytes pack(std::vector<Spike>);
template Bytes pack(std::vector<Sample>);

std::vector<Bytes> slice_blocks(std::span<const Bytes> sequences, std::span<const StepRange> slices) {
  if (sequences.size() == 1 && slices.size() == 1 && lies_within(sequences[0], slices[0]))
    return {sequences[0]};
  std::vector<Bytes> sliced(slices.size());
  for_each_kind([&]<class Entry>(Entry) { append_slices<Entry>(sequences, slices, sliced); });
  return sliced;
}

Bytes merge_blocks(std::span<const Bytes> sequences, StepRange range) {
  return std::move(slice_blocks(sequences, {&range, 1}).front());
}

}  // namespace spikemux::checkpoint
