#include "exchange/routing/block.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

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
  Key previous = 0;
  for (const Key key : keys) writer.put((key - std::exchange(previous, key)) & low_mask, low_bits);
  previous = 0;
  for (const Key key : keys) writer.put_unary((key - std::exchange(previous, key)) >> low_bits);
  block.resize(writer.end() - block.data());
}

void BlockReader::fail() { throw FormatError("a block of spikes is damaged"); }

}  // namespace spikemux::routing
