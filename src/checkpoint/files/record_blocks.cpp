#include "checkpoint/files/record_blocks.hpp"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "checkpoint/files/sample_sort.hpp"
#include "checkpoint/files/spike_sort.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t entries_per_block = 16384;
constexpr std::size_t samples_per_block = 8192;
constexpr std::size_t max_varint_bytes = 5;

std::uint32_t header_check(const RecordBlockHeader& header) {
  return static_cast<std::uint32_t>(checksum(bytes_of(header).first(offsetof(RecordBlockHeader, check))));
}

std::byte* put_varint(std::byte* out, std::uint32_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<std::byte>(value | 0x80);
  *out++ = static_cast<std::byte>(value);
  return out;
}

void add_checked(std::uint64_t difference, std::uint32_t& value) {
  if (difference > std::numeric_limits<std::uint32_t>::max() - value) {
    throw FormatError("an entry is out of range");
  }
  value += static_cast<std::uint32_t>(difference);
}

/// Reads a difference, and adds it to `value`.
void add_varint(ByteReader& input, std::uint32_t& value) { add_checked(input.varint(), value); }

void append_block(Step last_step, std::uint32_t count_and_kind, ByteView payload, Bytes& blocks) {
  RecordBlockHeader header{.last_step = last_step,
                           .count_and_kind = count_and_kind,
                           .payload_bytes = static_cast<std::uint32_t>(payload.size()),
                           .payload_checksum = checksum(payload)};
  header.check = header_check(header);
  ByteWriter(blocks).put(header);
  blocks.insert(blocks.end(), payload.begin(), payload.end());
}

/// A spike is stored as its difference from the one before in its step.
void encode_block(std::span<const Spike> spikes, Bytes& blocks) {
  const std::size_t steps = std::min<std::size_t>(spikes.size(), spikes.back().step - spikes[0].step + 1);
  Bytes payload((spikes.size() + 2 * steps) * max_varint_bytes);
  std::byte* out = payload.data();
  Step step = 0;
  for (std::size_t first = 0, end = 0; first < spikes.size(); first = end) {
    while (end < spikes.size() && spikes[end].step == spikes[first].step) ++end;
    out = put_varint(out, spikes[first].step - std::exchange(step, spikes[first].step));
    out = put_varint(out, static_cast<std::uint32_t>(end - first));
    SourceId before = 0;
    for (const Spike spike : spikes.subspan(first, end - first))
      out = put_varint(out, spike.source - std::exchange(before, spike.source));
  }
  payload.resize(out - payload.data());
  if (payload.size() >= RecordBlockHeader::of_samples)
    throw InputError("the record of one step takes more than 2 GiB");
  append_block(step, static_cast<std::uint32_t>(spikes.size()), payload, blocks);
}

/// Nearly all differences have one byte or two, in an order that no branch predictor learns. So it takes
/// those without a branch, and checks the range once.
void decode_step(ByteReader& input, Step step, std::span<Spike> spikes) {
  std::uint64_t source = 0;
  for (auto spike = spikes.begin(); spike != spikes.end();) {
    const ByteView bytes = input.rest();
    std::size_t at = 0;
    while (spike != spikes.end() && at + sizeof(std::uint64_t) <= bytes.size()) {
      std::uint64_t word = 0;
      std::memcpy(&word, bytes.data() + at, sizeof word);
      const std::uint64_t goes_on = word & 0x8080808080808080;
      if (goes_on == 0 && spikes.end() - spike >= 8) {
        for (int i = 0; i < 8; ++i, word >>= 8)
          *spike++ = {step, static_cast<SourceId>(source += word & 0xff)};
        at += 8;
        continue;
      }
      if ((goes_on & 0x8080) == 0x8080) break;
      const std::uint64_t is_long = word >> 7 & 1;
      source += (word & 0x7f) | (word >> 1 & 0x3f80 & -is_long);
      *spike++ = {step, static_cast<SourceId>(source)};
      at += 1 + is_long;
    }
    input.raw(at);
    if (spike == spikes.end()) break;
    std::uint32_t difference = 0;
    add_varint(input, difference);
    *spike++ = {step, static_cast<SourceId>(source += difference)};
  }
  if (source > std::numeric_limits<SourceId>::max()) throw FormatError("an entry is out of range");
}

void decode_step(ByteReader& input, Step step, std::span<Sample> samples) {
  Sample current{.step = step};
  for (Sample& sample : samples) {
    add_varint(input, current.recorder);
    current.source += static_cast<SourceId>(input.varint());  // wraps where the next recorder begins
    current.index = static_cast<std::uint32_t>(input.varint());
    current.value = input.get<double>();
    sample = current;
  }
}

/// Spikes, and the samples of format version 2.
template <class Entry>
void decode_steps(ByteReader& input, std::span<Entry> rest) {
  for (Step step = 0; !rest.empty();) {
    const Step previous = step;
    add_varint(input, step);
    const std::uint64_t count = input.varint();
    if (step == previous || count == 0 || count > rest.size())
      throw FormatError("a step's entries are wrong");
    decode_step(input, step, rest.first(count));
    rest = rest.subspan(count);
  }
}

/// How a sample follows from the one before. A larger tag is 1 more than the distance to a later source,
/// which begins with the index of the last whole key.
enum SampleTag : std::uint32_t { whole_key, next_index };
constexpr std::size_t most_sample_bytes = 1 + 4 * max_varint_bytes + sizeof(double);

std::byte* put_sample(std::byte* out, const Sample& sample, const Sample& before,
                      std::uint32_t& first_index) {
  const bool same_step_and_recorder = sample.step == before.step && sample.recorder == before.recorder;
  const std::uint32_t source_tag = sample.source - before.source + 1;
  if (same_step_and_recorder && sample.source == before.source &&
      sample.index == std::uint64_t{before.index} + 1) {
    out = put_varint(out, next_index);
  } else if (same_step_and_recorder && source_tag > next_index && sample.index == first_index) {
    out = put_varint(out, source_tag);
  } else {
    first_index = sample.index;
    out = put_varint(out, whole_key);
    for (const std::uint32_t field :
         {sample.step - before.step, sample.recorder, sample.source, sample.index})
      out = put_varint(out, field);
  }
  std::memcpy(out, &sample.value, sizeof sample.value);
  return out + sizeof sample.value;
}

void decode_tagged(ByteReader& input, std::span<Sample> samples) {
  Sample current;
  std::uint32_t first_index = 0;
  for (Sample& sample : samples) {
    const std::uint64_t tag = input.varint();
    if (tag == next_index) {
      add_checked(1, current.index);
    } else if (tag != whole_key) {
      add_checked(tag - 1, current.source);
      current.index = first_index;
    } else {
      Sample next{.step = current.step};
      for (std::uint32_t* field : {&next.step, &next.recorder, &next.source, &next.index})
        add_varint(input, *field);
      if (next < current) throw FormatError("its samples are out of order");
      current = next;
      first_index = next.index;
    }
    sample = {current.step, current.recorder, current.source, current.index, input.get<double>()};
  }
  if (samples.front().step == 0) throw FormatError("a sample has no step");
}

void sort_entries(std::vector<Sample>& samples) { sort_samples(samples); }
void sort_entries(std::vector<Spike>& spikes) { sort_spikes(spikes); }

}  // namespace

RecordBlockHeader read_block_header(ByteReader& input) {
  const auto header = input.get<RecordBlockHeader>();
  if (header.check != header_check(header) || header.count() == 0 || header.count() > header.payload_bytes) {
    throw FormatError("a block of the record has a wrong header");
  }
  return header;
}

template <class Entry>
RecordBlocks blocks_of(const RecordBlocks& sequence) {
  RecordBlocks blocks;
  for (const ByteView piece : sequence) {
    for (ByteReader input(piece); !input.empty();) {
      const ByteView start = input.rest();
      const RecordBlockHeader header = read_block_header(input);
      input.raw(header.payload_bytes);
      if (header.has_samples() == is_sample<Entry>)
        blocks.push_back(start.first(sizeof header + header.payload_bytes));
    }
  }
  return blocks;
}

std::size_t bytes_in(const RecordBlocks& sequence) {
  std::size_t bytes = 0;
  for (const ByteView piece : sequence) bytes += piece.size();
  return bytes;
}

Bytes joined(const RecordBlocks& sequence) {
  Bytes blocks;
  blocks.reserve(bytes_in(sequence));
  for (const ByteView piece : sequence) blocks.insert(blocks.end(), piece.begin(), piece.end());
  return blocks;
}

bool lies_within(ByteView blocks, StepRange range) {
  for (ByteReader input(blocks); !input.empty();) {
    const RecordBlockHeader header = read_block_header(input);
    ByteReader payload(input.raw(header.payload_bytes));
    if (header.has_tags()) payload.varint();
    const std::uint64_t first_step = payload.varint();
    if (first_step <= range.after || header.last_step > range.last) return false;
  }
  return true;
}

void check_block(const RecordBlockHeader& header, ByteView payload) {
  if (checksum(payload) != header.payload_checksum)
    throw FormatError("a block of the record has a wrong checksum");
}

template <class Entry>
void decode_block(const RecordBlockHeader& header, ByteView payload, std::vector<Entry>& entries) {
  check_block(header, payload);
  entries.resize(header.count());
  ByteReader input(payload);
  if constexpr (is_sample<Entry>) {
    header.has_tags() ? decode_tagged(input, entries) : decode_steps<Sample>(input, entries);
  } else {
    decode_steps<Spike>(input, entries);
  }
  if (entries.back().step != header.last_step || !input.empty())
    throw FormatError("a block of the record ends wrongly");
}

template <class Entry>
void RecordEncoder<Entry>::add(std::span<const Entry> entries) {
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
void RecordEncoder<Entry>::flush() {
  if (!open_.empty()) encode_block(open_, blocks_);
  open_.clear();
}

template <class Entry>
Bytes RecordEncoder<Entry>::take() {
  return std::exchange(blocks_, {});
}

void RecordEncoder<Sample>::add(std::span<const Sample> samples) {
  while (!samples.empty()) {
    const std::size_t count = std::min(samples.size(), samples_per_block - count_);
    room_.resize(std::max(room_.size(), used_ + count * most_sample_bytes));
    std::byte* out = room_.data() + used_;
    const Sample* before = &before_;
    for (const Sample& sample : samples.first(count))
      out = put_sample(out, sample, *std::exchange(before, &sample), first_index_);
    before_ = *before;
    used_ = out - room_.data();
    count_ += count;
    samples = samples.subspan(count);
    if (count_ == samples_per_block) flush();
  }
}

void RecordEncoder<Sample>::flush() {
  if (count_ == 0) return;
  append_block(before_.step, count_ | RecordBlockHeader::of_samples | RecordBlockHeader::tagged,
               {room_.data(), used_}, blocks_);
  used_ = count_ = 0;
  before_ = {};
}

Bytes RecordEncoder<Sample>::take() { return std::exchange(blocks_, {}); }

template <class Entry>
Bytes pack(std::vector<Entry> entries) {
  sort_entries(entries);
  RecordEncoder<Entry> encoder;
  encoder.add(entries);
  encoder.flush();
  return encoder.take();
}

template void decode_block(const RecordBlockHeader&, ByteView, std::vector<Spike>&);
template void decode_block(const RecordBlockHeader&, ByteView, std::vector<Sample>&);
template class RecordEncoder<Spike>;
template RecordBlocks blocks_of<Spike>(const RecordBlocks&);
template RecordBlocks blocks_of<Sample>(const RecordBlocks&);
template Bytes pack(std::vector<Spike>);
template Bytes pack(std::vector<Sample>);

}  // namespace spikemux::checkpoint
