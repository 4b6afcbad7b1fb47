// Containers that stop allocating once a run is steady, and give memory back after a burst.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "spikemux/bytes.hpp"

namespace spikemux::group {

template <class T>
class Fifo {
 public:
  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  T& operator[](std::size_t i) { return slots_[(head_ + i) & mask_]; }

  void push(T value) {
    if (size_ == slots_.size()) grow();
    (*this)[size_++] = std::move(value);
  }

  T pop() {
    T value = std::move((*this)[0]);
    ++head_;
    --size_;
    return value;
  }

 private:
  void grow() {
    std::vector<T> larger(std::max<std::size_t>(4, 2 * size_));
    for (std::size_t i = 0; i < size_; ++i) larger[i] = std::move((*this)[i]);
    slots_ = std::move(larger);
    head_ = 0;
    mask_ = slots_.size() - 1;
  }

  std::vector<T> slots_;
  std::size_t head_ = 0;
  std::size_t size_ = 0;
  std::size_t mask_ = 0;
};

/// Spare buffers, by capacity in powers of two.
class BufferPool {
 public:
  Bytes copy_of(ByteView bytes) {
    const unsigned order = std::bit_width(std::max(bytes.size(), smallest_bytes) - 1);
    Bytes buffer;
    if (order <= largest_order && !spare_[order].empty()) {
      buffer = std::move(spare_[order].back());
      spare_[order].pop_back();
    } else {
      buffer.reserve(order <= largest_order ? std::size_t{1} << order : bytes.size());
    }
    buffer.assign(bytes.begin(), bytes.end());
    return buffer;
  }

  void recycle(Bytes buffer) {
    if (buffer.capacity() < smallest_bytes) return;
    const unsigned order = std::bit_width(buffer.capacity()) - 1;
    if (order > largest_order || (spare_[order].size() << order) >= spare_bytes_per_order) return;
    spare_[order].push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t smallest_bytes = 128;
  static constexpr unsigned largest_order = 18;
  static constexpr std::size_t spare_bytes_per_order = 512 << 10;
  std::array<std::vector<Bytes>, largest_order + 1> spare_;
};

/// Frees a scratch vector that is far larger than its latest use.
template <class T>
void shrink_after_burst(std::vector<T>& scratch) {
  constexpr std::size_t always_kept_bytes = 256 << 10;
  if (scratch.capacity() * sizeof(T) > always_kept_bytes && scratch.size() < scratch.capacity() / 8) {
    scratch.shrink_to_fit();
  }
}

}  // namespace spikemux::group
