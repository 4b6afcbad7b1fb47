// Values that a process shares with the children that it forks later.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <new>
#include <span>

namespace spikemux::launch {

template <class Value>
class SharedArray : public std::span<Value> {
 public:
  explicit SharedArray(std::size_t count) : std::span<Value>(map(count), count) {
    std::uninitialized_value_construct(this->begin(), this->end());
  }
  SharedArray(const SharedArray&) = delete;
  ~SharedArray() { munmap(this->data(), this->size_bytes()); }

 private:
  static Value* map(std::size_t count) {
    void* memory =
        mmap(nullptr, count * sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    return static_cast<Value*>(memory);
  }
};

}  // namespace spikemux::launch
