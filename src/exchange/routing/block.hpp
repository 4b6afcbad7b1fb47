// One sender's spikes of one interval, packed. The same bytes serve every receiver.
//
// A spike's key is index * steps + (step - first step), where index is its source's among the sender's. The
// gaps between ascending keys are Rice-coded: first the low bits of all gaps, then the rest of each in unary.
// Keeping the two apart lets the reader find each gap with one bit scan, without waiting for the one before.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "base/divider.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux::routing {

using Key = std::uint64_t;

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

/// How many low bits of each gap are stored as they are.
inline unsigned low_bits_for(std::uint64_t count, Key limit) {
  constexpr unsigned most = 56;  // what one unaligned load always covers
  const Key mean_gap = limit / count;
  return std::min<unsigned>(most, std::bit_width((mean_gap - (mean_gap >> 5)) | 1) - 1);
}

/// Throws FormatError for bytes that write_block cannot have made.
class BlockReader {
 public:
  BlockReader(ByteView block, Key limit) : limit_(limit) {
    if (block.empty()) return;
    ByteReader reader(block);
    count_ = read_count(reader);
    bits_ = reader.rest();
    low_bits_ = low_bits_for(count_, limit);
    if (count_ * (low_bits_ + 1) > 8 * bits_.size()) fail();
  }

  /// At most eight times the block's size.
  std::size_t count() const { return count_; }
  /// The same, for a block that is not empty.
  static std::size_t count_of(ByteView block) {
    ByteReader reader(block);
    return read_count(reader);
  }

  /// Calls `visit(key)` count() times, with ascending keys below the limit.
  template <class Visit>
  void for_each(Visit&& visit) const {
    const unsigned low_bits = low_bits_;
    const std::uint64_t low_mask = (std::uint64_t{1} << low_bits) - 1;
    const std::uint64_t most_high = limit_ >> low_bits;
    const std::uint64_t unary_start = count_ * low_bits;
    std::uint64_t word_start = unary_start & ~std::uint64_t{7};
    std::uint64_t word = load(word_start / 8) >> (unary_start % 8) << (unary_start % 8);
    std::uint64_t lows = 0;
    for (std::uint64_t i = 0, low_at = 0, count = count_; i < count; ++i, low_at += low_bits) {
      while (word == 0) {
        word_start += 64;
        if (word_start / 8 >= bits_.size()) fail();
        word = load(word_start / 8);
      }
      const std::uint64_t high = word_start + std::countr_zero(word) - unary_start - i;
      word &= word - 1;
      lows += load(low_at / 8) >> (low_at % 8) & low_mask;
      const Key key = (high << low_bits) + lows;
      if (high > most_high || key >= limit_) fail();
      visit(key);
    }
  }

 private:
  [[noreturn]] static void fail();

  static std::uint64_t read_count(ByteReader& reader) {
    const std::uint64_t count = reader.varint();
    if (count == 0 || count > 8 * reader.rest().size()) fail();
    return count;
  }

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

  ByteView bits_;
  Key limit_;
  std::uint64_t count_ = 0;
  unsigned low_bits_ = 0;
};

}  // namespace spikemux::routing
