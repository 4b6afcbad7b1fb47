// A row and its type, in no more bytes than the largest numbers of its table need.
#pragma once

#include <array>
#include <bit>
#include <cstring>

#include "spikemux/row.hpp"

namespace spikemux::tables {

/// A row without its source.
struct RowRecord {
  Slot first = 0;
  std::uint32_t id = 0;
  std::uint32_t count = 0;
  SynapseType type = 0;
};

/// Where a record's numbers lie among its bytes.
class RowRecordFormat {
 public:
  /// Reading touches up to so many bytes past a record's end.
  static constexpr std::size_t overread_bytes = 8;

  explicit RowRecordFormat(const RowRecord& largest = {}) {
    unsigned bit = 0;
    for (std::size_t i = 0; i < fields_.size(); ++i) {
      const unsigned bits = std::bit_width(numbers_of(largest)[i]);
      fields_[i] = {(std::uint64_t{1} << bits) - 1, bit / 8, bit % 8};
      bit += bits;
    }
    bytes_ = (bit + 7) / 8;
  }

  std::size_t bytes() const { return bytes_; }

  void write(const RowRecord& record, std::byte* at) const {
    if (bytes_ > sizeof(std::uint64_t)) return store(pack<__uint128_t>(record), at);  // 48 bits for a slot
    store(pack<std::uint64_t>(record), at);
  }

  RowRecord read(const std::byte* at) const {
    const auto number = [&](std::size_t i) {
      std::uint64_t word = 0;
      std::memcpy(&word, at + fields_[i].byte, sizeof word);
      return word >> fields_[i].shift & fields_[i].mask;
    };
    return {number(0), static_cast<std::uint32_t>(number(1)), static_cast<std::uint32_t>(number(2)),
            static_cast<SynapseType>(number(3))};
  }

 private:
  struct Field {
    std::uint64_t mask = 0;
    unsigned byte = 0;
    unsigned shift = 0;
  };

  static std::array<std::uint64_t, 4> numbers_of(const RowRecord& record) {
    return {record.first, record.id, record.count, record.type};
  }

  template <class Bits>
  Bits pack(const RowRecord& record) const {
    Bits bits = 0;
    for (std::size_t i = 0; i < fields_.size(); ++i) {
      // A field without bits may begin at the end.
      bits |= Bits{numbers_of(record)[i]} << (8 * fields_[i].byte + fields_[i].shift) % (8 * sizeof bits);
    }
    return bits;
  }

  /// As two halves that may overlap, since a copy of any length would be a call.
  template <class Bits>
  void store(Bits bits, std::byte* at) const {
    constexpr std::size_t half = sizeof bits / 2;
    if (bytes_ < half) {
      for (std::size_t i = 0; i < bytes_; ++i) at[i] = static_cast<std::byte>(bits >> 8 * i);
      return;
    }
    const Bits last = bits >> 8 * (bytes_ - half);
    std::memcpy(at, &bits, half);
    std::memcpy(at + bytes_ - half, &last, half);
  }

  std::array<Field, 4> fields_;
  std::size_t bytes_ = 0;
};

}  // namespace spikemux::tables
