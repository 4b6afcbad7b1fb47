// Memory for big tables.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "spikemux/bytes.hpp"

namespace spikemux {

/// A huge page at an array's ragged end wastes up to 2 MB, which adds up if there are many such arrays.
enum class RaggedEnd {
  huge_page,
  thrifty,      ///< A huge page only where that adds at most a sixteenth.
  small_pages,  ///< For an array of which parts may never be written.
  own_pages,    ///< The same, and however small it is, it shares no page: see `page_bytes`.
};

/// The memory that an array of so many bytes takes once it is filled, with RaggedEnd::huge_page.
std::size_t large_array_footprint(std::size_t bytes);

namespace detail {
struct Unmap {
  std::size_t bytes = 0;
  RaggedEnd end{};
  void operator()(void* memory) const;
};
void* map_zeroed(std::size_t bytes, RaggedEnd end);
}  // namespace detail

/// A zeroed array, aligned for any vector. Large ones lie on huge pages that take no memory until they are
/// first written, and then lie next to the thread that wrote them.
template <Plain T>
class LargeArray {
 public:
  LargeArray() = default;
  explicit LargeArray(std::size_t size, RaggedEnd end = RaggedEnd::huge_page)
      : data_(static_cast<T*>(detail::map_zeroed(size * sizeof(T), end)),
              detail::Unmap{size * sizeof(T), end}) {}

  std::size_t bytes() const { return data_ ? data_.get_deleter().bytes : 0; }
  std::size_t size() const { return bytes() / sizeof(T); }
  T* data() { return data_.get(); }
  const T* data() const { return data_.get(); }
  T& operator[](std::size_t index) { return data()[index]; }
  const T& operator[](std::size_t index) const { return data()[index]; }
  T* begin() { return data(); }
  T* end() { return data() + size(); }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size(); }

 private:
  std::unique_ptr<T, detail::Unmap> data_{nullptr, detail::Unmap{}};
};

}  // namespace spikemux
