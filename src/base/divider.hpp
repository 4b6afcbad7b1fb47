// Divides many numbers by one divisor, by multiplying.
#pragma once

#include <cstdint>

namespace spikemux {

class Divider {
 public:
  explicit Divider(std::uint64_t divisor) : divisor_(divisor), reciprocal_(~std::uint64_t{0} / divisor) {}

  std::uint64_t operator()(std::uint64_t number) const {
    const std::uint64_t low = high_half(number);  // by at most one
    return low + (number - low * divisor_ >= divisor_ ? 1 : 0);
  }
  std::uint64_t operator()(std::uint32_t number) const { return high_half(std::uint64_t{number} + 1); }

 private:
  std::uint64_t high_half(std::uint64_t factor) const {
    __extension__ using Wide = unsigned __int128;
    return static_cast<std::uint64_t>(Wide{factor} * reciprocal_ >> 64);
  }

  std::uint64_t divisor_;
  std::uint64_t reciprocal_;
};

}  // namespace spikemux
