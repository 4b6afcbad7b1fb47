#include "spikemux/large_array.hpp"

#include <sys/mman.h>

#include <cstring>
#include <new>

#include "spikemux/prefetch.hpp"

namespace spikemux::detail {
namespace {

constexpr std::size_t huge_page = std::size_t{2} << 20;
constexpr std::size_t smallest_mapped = 256 << 10;
constexpr std::size_t smallest_on_huge_pages = huge_page / 2;
constexpr std::size_t vector_bytes = 128;

std::size_t small_unit(RaggedEnd end) { return end == RaggedEnd::own_pages ? page_bytes : vector_bytes; }

void* allocate_small(std::size_t bytes, std::size_t unit) {
  return std::memset(::operator new ((bytes + unit - 1) / unit * unit, std::align_val_t{unit}), 0, bytes);
}

std::size_t mapped_size(std::size_t bytes) {
  return bytes < smallest_on_huge_pages ? bytes : (bytes + huge_page - 1) / huge_page * huge_page;
}

void* map(std::size_t bytes) {
  void* mapped =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  return mapped;
}

}  // namespace

void* map_zeroed(std::size_t bytes, RaggedEnd end) {
  if (bytes < smallest_mapped) return allocate_small(bytes, small_unit(end));
  if (bytes < smallest_on_huge_pages) return map(bytes);

  // A huge page must be aligned, so map one more and trim both ends.
  const std::size_t size = mapped_size(bytes);
  void* mapped = map(size + huge_page);
  const std::size_t head = -reinterpret_cast<std::uintptr_t>(mapped) % huge_page;
  std::byte* start = static_cast<std::byte*>(mapped) + head;
  if (head > 0) munmap(mapped, head);
  munmap(start + size, huge_page - head);
  const bool huge_end =
      end == RaggedEnd::huge_page || (end == RaggedEnd::thrifty && size - bytes <= bytes / 16);
  const std::size_t huge_bytes = huge_end ? size : bytes / huge_page * huge_page;
  madvise(start, huge_bytes, MADV_HUGEPAGE);
  if (huge_bytes < size) madvise(start + huge_bytes, size - huge_bytes, MADV_NOHUGEPAGE);
  return start;
}

void Unmap::operator()(void* memory) const {
  if (bytes < smallest_mapped) {
    ::operator delete (memory, std::align_val_t{small_unit(end)});
  } else {
    munmap(memory, mapped_size(bytes));
  }
}

}  // namespace spikemux::detail

std::size_t spikemux::large_array_footprint(std::size_t bytes) { return detail::mapped_size(bytes); }
