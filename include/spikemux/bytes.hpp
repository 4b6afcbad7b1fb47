// Writing and bounds-checked reading of little-endian binary data.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "spikemux/errors.hpp"

namespace spikemux {

static_assert(std::endian::native == std::endian::little, "stored and sent formats are little-endian");

using Bytes = std::vector<std::byte>;
using ByteView = std::span<const std::byte>;

/// A value that is stored as its bytes. A struct must have no padding.
template <class T>
concept Plain = std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>;

template <Plain T>
ByteView bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

inline ByteView text_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

/// Appends to a buffer that the caller owns.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& out) : out_(out) {}

  void raw(ByteView bytes) {
    if (bytes.empty()) return;
    const std::size_t at = out_.size();
    out_.resize(at + bytes.size());
    std::memcpy(out_.data() + at, bytes.data(), bytes.size());
  }

  template <Plain T>
  void put(const T& value) {
    raw(bytes_of(value));
  }

  /// Seven bits a byte, lowest first.
  void varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<std::byte>(value | 0x80));
    out_.push_back(static_cast<std::byte>(value));
  }

  /// The number of elements, then the elements.
  template <class Contiguous>
  void array(const Contiguous& values) {
    varint(std::size(values));
    raw(std::as_bytes(std::span(values)));
  }

 private:
  Bytes& out_;
};

/// Throws FormatError instead of reading, or allocating for, more than the input holds.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : rest_(input) {}

  ByteView rest() const { return rest_; }
  bool empty() const { return rest_.empty(); }

  ByteView raw(std::size_t size) {
    if (size > rest_.size()) throw FormatError("the data ends too early");
    const ByteView head = rest_.first(size);
    rest_ = rest_.subspan(size);
    return head;
  }

  template <Plain T>
  T get() {
    T value;
    std::memcpy(&value, raw(sizeof value).data(), sizeof value);
    return value;
  }

  std::uint64_t varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const auto byte = get<std::uint8_t>();
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    throw FormatError("a number is longer than 64 bits");
  }

  /// A varint that counts elements of at least `element_size` bytes, which must all fit in the rest.
  std::size_t count(std::size_t element_size = 1) {
    const std::uint64_t elements = varint();
    if (elements > rest_.size() / element_size) throw FormatError("a list is longer than its data");
    return elements;
  }

  template <Plain T>
  std::vector<T> array() {
    std::vector<T> values(count(sizeof(T)));
    const ByteView bytes = raw(values.size() * sizeof(T));
    if (!bytes.empty()) std::memcpy(values.data(), bytes.data(), bytes.size());
    return values;
  }

  /// An array of bytes, without a copy.
  ByteView view() { return raw(count()); }

  std::string text() {
    const ByteView bytes = view();
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }

 private:
  ByteView rest_;
};

}  // namespace spikemux
