#include "exchange/routing/block.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "exchange/routing/nth_one.hpp"

namespace spikemux::routing {
namespace {

/// Appends bits, lowest first, to memory that has eight spare bytes at its end.
class BitWriter {
 public:
  explicit BitWriter(std::byte* out) : out_(out) {}

  /// At most 56 bits.
  void put(std::uint64_t value, unsigned bits) {
    pending_ |= value << used_;
    used_ += bits;
    std::memcpy(out_, &pending_, sizeof pending_);
    out_ += used_ / 8;
    pending_ >>= used_ / 8 * 8;
    used_ %= 8;
  }

  void put_zeros(std::uint64_t zeros) {
    for (; zeros >= 56; zeros -= 56) put(0, 56);
    put(0, zeros);
  }

  void put_unary(std::uint64_t zeros) {
    for (; zeros >= 56; zeros -= 56) put(0, 56);
    put(std::uint64_t{1} << zeros, zeros + 1);
  }

  std::byte* end() const { return out_ + (used_ > 0 ? 1 : 0); }

 private:
  std::byte* out_;
  std::uint64_t pending_ = 0;
  unsigned used_ = 0;
};

constexpr std::size_t few = 48;

/// Counts the keys that come before each. That is quadratic, but has no branch to mispredict.
void sort_few(std::span<Key> keys) {
  static_assert(few <= 64);
  std::array<Key, few> tagged;  // With its position in the lowest bits, every key differs.
  for (std::size_t i = 0; i < keys.size(); ++i) tagged[i] = keys[i] << 6 | i;
  for (const Key key : std::span(tagged).first(keys.size())) {
    std::size_t before = 0;
    for (const Key other : std::span(tagged).first(keys.size())) before += (other - key) >> 63;
    keys[before] = key >> 6;
  }
}

}  // namespace

void sort_keys(std::vector<Key>& keys, Key limit, std::vector<Key>& scratch) {
  constexpr unsigned most_digit_bits = 11;
  scratch.clear();
  if (keys.size() <= few && limit >> 57 == 0) return sort_few(keys);
  if (std::is_sorted(keys.begin(), keys.end())) return;

  const unsigned key_bits = std::bit_width(limit);
  const unsigned widest = std::min<unsigned>(most_digit_bits, std::bit_width(keys.size()));
  const unsigned passes = (key_bits + widest - 1) / widest;
  const unsigned digit_bits = (key_bits + passes - 1) / passes;
  const std::size_t digits = std::size_t{1} << digit_bits;
  std::array<std::size_t, (1 << most_digit_bits)> starts;
  scratch.resize(keys.size());
  for (unsigned shift = 0; shift < key_bits; shift += digit_bits) {
    std::fill_n(starts.begin(), digits, 0);
    for (const Key key : keys) ++starts[key >> shift & (digits - 1)];
    std::exclusive_scan(starts.begin(), starts.begin() + digits, starts.begin(), std::size_t{0});
    for (const Key key : keys) scratch[starts[key >> shift & (digits - 1)]++] = key;
    keys.swap(scratch);
  }
}

void write_block(std::span<const Key> keys, Key limit, Bytes& block) {
  block.clear();
  if (keys.empty()) return;
  ByteWriter(block).varint(keys.size());
  const unsigned low_bits = low_bits_for(keys.size(), limit);
  const std::size_t start = block.size();
  const std::uint64_t most_bits = keys.size() * (low_bits + 1) + (keys.back() >> low_bits);
  block.resize(start + most_bits / 8 + 1 + sizeof(std::uint64_t));

  BitWriter writer(block.data() + start);
  const std::uint64_t low_mask = (std::uint64_t{1} << low_bits) - 1;
  for (const Key key : keys) writer.put(key & low_mask, low_bits);
  std::uint64_t high = 0;
  for (const Key key : keys) writer.put_unary((key >> low_bits) - std::exchange(high, key >> low_bits));
  block.resize(writer.end() - block.data());
}

// A block begins with its count. One that was cut begins with a zero, and after the count also tells its
// number of low bits and its first high bits.
std::size_t BlockReader::count_of(ByteView block) {
  if (block.empty()) return 0;
  const std::uint64_t count = ByteReader(block.subspan(block[0] == std::byte{0} ? 1 : 0)).varint();
  if (count == 0 || count > 8 * block.size()) fail();
  return count;
}

BlockReader::BlockReader(ByteView block, Key limit) : block_(block), limit_(limit) {
  if (block.empty()) return;
  ByteReader reader(block);
  count_ = reader.varint();
  if (count_ > 0) {
    low_bits_ = low_bits_for(count_, limit);
  } else {
    count_ = reader.varint();
    low_bits_ = reader.get<std::uint8_t>();
    first_high_ = reader.varint();
  }
  bits_ = reader.rest();
  if (count_ == 0 || count_ > 8 * bits_.size() || low_bits_ > 56 || first_high_ > limit) fail();
  if (count_ * (low_bits_ + 1) > 8 * bits_.size()) fail();
}

BlockReader::Place BlockReader::seek(Place place, Key key) const {
  if (key >> low_bits_ < first_high_) return place;
  const std::uint64_t zeros = (key >> low_bits_) - first_high_;
  while (place.zeros < zeros && place.keys < count_) {
    const std::uint64_t bit = unary_bit(place);
    if (bit >= 8 * bits_.size()) fail();
    const unsigned width = std::min<std::uint64_t>(56, 8 * bits_.size() - bit);
    const std::uint64_t inverse = ~bits_from(bit) & ((std::uint64_t{1} << width) - 1);
    const unsigned here = std::popcount(inverse);
    const std::uint64_t lacking = zeros - place.zeros;
    const unsigned taken = std::min<std::uint64_t>(here, lacking);
    place.keys +=
        (lacking > here ? width : std::countr_zero(NthOneBySums::from(inverse, taken - 1)) + 1) - taken;
    place.zeros += taken;
  }
  if (place.keys > count_) fail();
  const std::uint64_t low_mask = (std::uint64_t{1} << low_bits_) - 1;
  while (place.keys < count_ && bits_from(unary_bit(place)) % 2 != 0 &&
         (bits_from(place.keys * low_bits_) & low_mask) < (key & low_mask)) {
    ++place.keys;
  }
  return place;
}

ByteView BlockReader::cut(std::span<const std::uint32_t> edges, const KeyCoder& coder, Bytes& scratch) const {
  struct Run {
    std::uint64_t first_key, keys, first_zero, zeros;
  };
  std::array<Run, most_cut_edges / 2> room;
  std::size_t used = 0;
  std::uint64_t count = 0;
  Place end;
  for (std::size_t i = 0; i < edges.size(); i += 2) {
    const Place first = seek(end, coder.limit(edges[i]));
    end = seek(first, coder.limit(edges[i + 1]));
    if (end.keys > first.keys)
      room[used++] = {first.keys, end.keys - first.keys, first.zeros, end.zeros - first.zeros};
    count += end.keys - first.keys;
  }
  if (count == 0 || count == count_) return block_.first(count == 0 ? 0 : block_.size());

  const std::span runs(room.data(), used);
  scratch.assign(1, std::byte{0});
  ByteWriter head(scratch);
  for (const std::uint64_t number : {count, std::uint64_t{low_bits_}, first_high_ + runs[0].first_zero})
    head.varint(number);
  const std::size_t start = scratch.size();
  scratch.resize(start + bits_.size() + sizeof(std::uint64_t));
  BitWriter writer(scratch.data() + start);
  const auto copy = [&](std::uint64_t bit, std::uint64_t bits) {
    for (const std::uint64_t last = bit + bits; bit < last; bit += 56) {
      const unsigned width = std::min<std::uint64_t>(56, last - bit);
      writer.put(bits_from(bit) & ((std::uint64_t{1} << width) - 1), width);
    }
  };
  for (const Run& run : runs) copy(run.first_key * low_bits_, run.keys * low_bits_);
  std::uint64_t zeros = runs[0].first_zero;
  for (const Run& run : runs) {
    writer.put_zeros(run.first_zero - std::exchange(zeros, run.first_zero + run.zeros));
    copy(unary_bit({run.first_key, run.first_zero}), run.keys + run.zeros);
  }
  return {scratch.data(), writer.end()};
}

void BlockReader::fail() { throw FormatError("a block of spikes is damaged"); }

}  // namespace spikemux::routing
