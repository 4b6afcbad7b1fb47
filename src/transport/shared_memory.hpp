// Memory without a name, shared by handing over its descriptor. It goes when its last user does.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/descriptor.hpp"

namespace spikemux {

/// Zeroed, and sealed at its size. No descriptor if the system refuses.
Descriptor create_shared_memory(std::size_t size);

class Mapping {
 public:
  /// Empty if the system refuses.
  explicit Mapping(const Descriptor& memory);
  std::span<std::byte> bytes() const { return {start_.get(), start_ ? start_.get_deleter().size : 0}; }

 private:
  struct Unmap {
    std::size_t size;
    void operator()(std::byte* start) const;
  };

  std::unique_ptr<std::byte, Unmap> start_{nullptr, Unmap{0}};
};

}  // namespace spikemux
