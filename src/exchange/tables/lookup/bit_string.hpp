// Strings of bits that are read and written a word at a time, from any position.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

#include "spikemux/large_array.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {

static_assert(std::endian::native == std::endian::little);

/// So many bits from any position lie in one word that begins at a byte.
inline constexpr unsigned bits_at_once = 56;

constexpr std::uint64_t low_mask(unsigned bits) { return (std::uint64_t{1} << bits) - 1; }

/// std::popcount would be a call, since not every x86-64 has the instruction.
inline std::uint32_t count_bits(std::uint32_t bits) {
  bits -= bits >> 1 & 0x55555555;
  bits = (bits & 0x33333333) + (bits >> 2 & 0x33333333);
  return ((bits + (bits >> 4)) & 0x0f0f0f0f) * 0x01010101 >> 24;
}

/// All zeros, with room to read on from its end.
inline LargeArray<std::uint8_t> make_bit_string(std::uint64_t bits) {
  return LargeArray<std::uint8_t>(bits / 8 + sizeof(std::uint64_t), RaggedEnd::thrifty);
}

/// The lowest `bits_at_once` of the result are the string's.
inline std::uint64_t bits_from(const std::uint8_t* string, std::uint64_t position) {
  std::uint64_t word = 0;
  std::memcpy(&word, string + position / 8, sizeof word);
  return word >> position % 8;
}

/// What bits_from() reads, which one time in nine lies on two cache lines.
inline void prefetch_bits(const std::uint8_t* string, std::uint64_t position) {
  prefetch(string + position / 8);
  prefetch(string + position / 8 + sizeof(std::uint64_t) - 1);
}

/// Byte by byte: a word that overlaps the one written just before would stall the processor.
inline void or_bits(std::uint8_t* string, std::uint64_t position, std::uint32_t bits) {
  string += position / 8;
  for (std::uint64_t rest = std::uint64_t{bits} << position % 8; rest != 0; rest >>= 8)
    *string++ |= static_cast<std::uint8_t>(rest);
}

}  // namespace spikemux::tables
