// One sender's spikes of one interval, packed. The same bytes serve every receiver.
//
// A spike's key is index * steps + (step - first step), where index is its source's among the sender's. The
// ascending keys have an Elias-Fano code: first the low bits of all, then the rise of the high bits to each
// in unary. So a relay finds a run of sources by counting bits, and cuts it out without decoding it.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux::routing {

using Key = std::uint64_t;

/// Divides by multiplying.
class Divider {
 public:
  explicit Divider(std::uint64_t divisor) : divisor_(divisor), reciprocal_(~std::uint64_t{0} / divisor) {}

  std::uint64_t operator()(std::uint64_t number) const {
    const std::uint64_t low = high_half(number);  // by at most one
    return low + (number - low * divisor_ >= divisor_ ? 1 : 0);
  }
  std::uint64_t operator()(std::uint32_t number) const { return high_half(std::uint64_t{number} + 1); }

 private:
  std::uint64_t high_half(std::uint64_t factor) const {
    __extension__ using Wide = unsigned __int128;
    return static_cast<std::uint64_t>(Wide{factor} * reciprocal_ >> 64);
  }

  std::uint64_t divisor_;
  std::uint64_t reciprocal_;
};

class KeyCoder {
 public:
  explicit KeyCoder(Interval interval)
      : first_(interval.first), steps_(interval.steps()), by_steps_(steps_) {}

  /// All keys of a sender with so many sources are below this.
  Key limit(std::uint32_t sources) const { return sources * steps_; }
  Key key(std::uint32_t index, Step step) const { return index * steps_ + (step - first_); }
  Step step(Key key, std::uint32_t index) const { return static_cast<Step>(key - index * steps_) + first_; }

  std::uint32_t index(Key key) const { return static_cast<std::uint32_t>(by_steps_(key)); }

 private:
  Step first_;
  std::uint64_t steps_;
  Divider by_steps_;
};

void sort_keys(std::vector<Key>& keys, Key limit, std::vector<Key>& scratch);

/// Replaces `block`. `keys` ascend and are below `limit`; no keys give no bytes.
void write_block(std::span<const Key> keys, Key limit, Bytes& block);

/// How many low bits of each key are stored as they are.
inline unsigned low_bits_for(std::uint64_t count, Key limit) {
  constexpr unsigned most = 56;  // what one unaligned load always covers
  const Key mean_gap = limit / count;
  return std::min<unsigned>(most, std::bit_width((mean_gap - (mean_gap >> 5)) | 1) - 1);
}

/// Throws FormatError for bytes that neither write_block nor cut can have made.
class BlockReader {
 public:
  /// Between two keys: after so many of them, and so many zeros of the unary part.
  struct Place {
    std::uint64_t keys = 0;
    std::uint64_t zeros = 0;
  };

  /// At most eight times the block's size.
  static std::size_t count_of(ByteView block);

  BlockReader(ByteView block, Key limit);

  std::size_t count() const { return count_; }
  /// After all keys below `key`. Those before `from` must be.
  Place seek(Place from, Key key) const;

  /// Calls `visit(key)` for the next `count` keys, which ascend and are below the limit.
  template <class Visit>
  void for_each(Place from, std::size_t count, Visit&& visit) const {
    const unsigned low_bits = low_bits_;
    const std::uint64_t low_mask = (std::uint64_t{1} << low_bits) - 1;
    const std::uint64_t most_high = limit_ >> low_bits;
    const std::uint64_t start = unary_bit(from);
    std::uint64_t word_start = start & ~std::uint64_t{7};
    std::uint64_t word = bits_from(start) << (start % 8);
    std::uint64_t offset = first_high_ + from.zeros - start;  // from a one's place to its key's high bits
    Key previous = 0;
    for (std::uint64_t low_at = from.keys * low_bits; count > 0; --count, --offset, low_at += low_bits) {
      while (word == 0) {
        word_start += 64;
        if (word_start / 8 >= bits_.size()) fail();
        word = load(word_start / 8);
      }
      const std::uint64_t high = word_start + std::countr_zero(word) + offset;
      word &= word - 1;
      const Key key = high << low_bits | (bits_from(low_at) & low_mask);
      if (high > most_high || key >= limit_ || key < previous) fail();
      visit(previous = key);
    }
  }
  template <class Visit>
  void for_each(Visit&& visit) const {
    for_each({}, count_, visit);
  }

  static constexpr std::size_t most_cut_edges = 32;
  /// A block with only the keys of some runs of sources, whose `edges` are as in a SourceSet. It lies in
  /// `scratch`, unless it is this block.
  ByteView cut(std::span<const std::uint32_t> edges, const KeyCoder& coder, Bytes& scratch) const;

 private:
  [[noreturn]] static void fail();

  std::uint64_t unary_bit(Place place) const { return count_ * low_bits_ + place.keys + place.zeros; }
  /// At least 56.
  std::uint64_t bits_from(std::uint64_t bit) const { return load(bit / 8) >> (bit % 8); }

  /// Zeros past the end.
  std::uint64_t load(std::size_t at) const {
    std::uint64_t word = 0;
    if (at + sizeof word <= bits_.size()) [[likely]] {
      std::memcpy(&word, bits_.data() + at, sizeof word);
    } else {
      for (std::size_t i = bits_.size(); i > at; --i)
        word = word << 8 | static_cast<std::uint8_t>(bits_[i - 1]);
    }
    return word;
  }

  ByteView block_;
  ByteView bits_;
  Key limit_;
  std::uint64_t count_ = 0;
  unsigned low_bits_ = 0;
  std::uint64_t first_high_ = 0;  // from which the unary part rises
};

}  // namespace spikemux::routing
