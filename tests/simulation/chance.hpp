// The simulation's only source of chance. It uses no standard distribution, so that a seed means the same
// with every library.
#pragma once

#include <bit>
#include <initializer_list>

#include "spikemux/digest.hpp"

namespace spikemux::simulation {

using namespace std::chrono_literals;

class Chance {
 public:
  explicit Chance(std::uint64_t seed) : state_(mix(seed)) {}

  std::uint64_t bits() { return mix(state_++); }
  std::uint64_t below(std::uint64_t bound) { return bits() % bound; }
  std::uint32_t between(std::uint32_t least, std::uint32_t most) { return least + below(most - least + 1); }
  bool one_in(std::uint64_t cases) { return below(cases) == 0; }

  /// Every order of magnitude is about as likely. `least` is not 0.
  std::uint64_t spread(std::uint64_t least, std::uint64_t most) {
    const std::uint64_t from = least << below(std::bit_width(most / least));
    return from + below(std::min(2 * from, most) - from + 1);
  }
  Duration spread(Duration least, Duration most) { return Duration(spread(least.count(), most.count())); }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }

  template <class Values>
  auto pick(const Values& values) {
    return *(std::begin(values) + below(std::size(values)));
  }
  template <class T>
  T pick(std::initializer_list<T> values) {
    return pick<std::initializer_list<T>>(values);
  }

 private:
  std::uint64_t state_;
};

}  // namespace spikemux::simulation
