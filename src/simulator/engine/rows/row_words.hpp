// The forms of a RowIndex's words.
#pragma once

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

#include "spikemux/row.hpp"

namespace spikemux::sim {

inline constexpr unsigned all_length_bits = 48;

struct RowExtent {
  Slot first;
  std::uint64_t count;
};

template <unsigned bits>
struct RowWords {
  static constexpr std::uint32_t per_word = all_length_bits / bits;
  static constexpr std::uint32_t longest = (1U << bits) - 1;
  static constexpr std::uint32_t words_per_base = std::bit_floor(UINT16_MAX / (per_word * longest));

  static std::size_t words(std::size_t sources) { return (sources + per_word - 1) / per_word; }
  static std::size_t bases(std::size_t sources) { return words(sources) / words_per_base + 1; }

  static void fill(std::span<const std::uint32_t> lengths, std::uint64_t* out) {
    Slot* bases = out + words(lengths.size());
    Slot next = 0;
    for (std::size_t word = 0; word < words(lengths.size()); ++word) {
      if (word % words_per_base == 0) bases[word / words_per_base] = next;
      std::uint64_t all = (next - bases[word / words_per_base]) << all_length_bits;
      for (std::size_t i = 0; i < std::min<std::size_t>(per_word, lengths.size() - word * per_word); ++i) {
        all |= std::uint64_t{lengths[word * per_word + i]} << i * bits;
        next += lengths[word * per_word + i];
      }
      out[word] = all;
    }
  }

  /// What find() needs beside a word.
  static Slot context(const std::uint64_t* /*words*/, const Slot* bases, std::size_t word) {
    return bases[word / words_per_base];
  }
  /// The word's `nth` row.
  static RowExtent find(std::uint64_t word, Slot base, std::uint64_t nth) {
    constexpr std::uint64_t ones = ~std::uint64_t{0} / ((1U << 2 * bits) - 1);  // one for each pair
    const std::uint64_t rest = word >> nth * bits, before = word - (rest << nth * bits);
    std::uint64_t sums = (before & ones * longest) + (before >> bits & ones * longest);
    sums += sums >> 32;
    sums += sums >> 16;
    if (bits == 4) sums += sums >> 8;
    return {base + (word >> all_length_bits) + sums % (1U << 2 * bits), rest & longest};
  }
};

template <>
struct RowWords<0> {
  static constexpr std::uint32_t per_word = 1;

  static std::size_t words(std::size_t sources) { return sources + 1; }
  static std::size_t bases(std::size_t /*sources*/) { return 0; }
  static void fill(std::span<const std::uint32_t> lengths, std::uint64_t* out) {
    *out = 0;
    std::inclusive_scan(lengths.begin(), lengths.end(), out + 1, std::plus(), Slot{0});
  }
  static Slot context(const std::uint64_t* words, const Slot* /*bases*/, std::size_t word) {
    return words[word + 1];
  }
  static RowExtent find(std::uint64_t word, Slot next, std::uint64_t /*nth*/) { return {word, next - word}; }
};

/// Returns use(RowWords<length_bits>()).
template <class Use>
auto with_row_words(unsigned length_bits, Use use) {
  return length_bits == 4 ? use(RowWords<4>()) : length_bits == 8 ? use(RowWords<8>()) : use(RowWords<0>());
}

}  // namespace spikemux::sim
