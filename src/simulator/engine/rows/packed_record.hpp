// Reads and writes single records of a SynapseStore.
#pragma once

#include <cstdint>
#include <cstring>
#include <type_traits>

namespace spikemux::sim {

template <class T>
T load_unaligned(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store_unaligned(T value, std::byte* to) {
  std::memcpy(to, &value, sizeof value);
}

/// Two halves that may overlap touch only the record's own bytes. Its neighbours may be another worker's.
template <std::size_t size>
struct PackedRecord {
  static constexpr std::size_t bytes = size;
  using Half = std::conditional_t<(bytes < sizeof(std::uint32_t)), std::uint16_t, std::uint32_t>;
  static constexpr std::size_t second = bytes - sizeof(Half);

  static std::uint64_t read(const std::byte* from) {
    return load_unaligned<Half>(from) | std::uint64_t{load_unaligned<Half>(from + second)} << 8 * second;
  }
  static void write(std::uint64_t record, std::byte* to) {
    store_unaligned(static_cast<Half>(record), to);
    store_unaligned(static_cast<Half>(record >> 8 * second), to + second);
  }
};

/// Calls use(PackedRecord<bytes>()).
template <std::size_t size = 2, class Use>
void with_record_of(std::size_t bytes, const Use& use) {
  if constexpr (size < sizeof(std::uint64_t)) {
    if (bytes > size) return with_record_of<size + 1>(bytes, use);
  }
  use(PackedRecord<size>());
}

}  // namespace spikemux::sim
