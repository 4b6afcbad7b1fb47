// Computers' links that carry only so many packets a second each way, behind a short queue, and lose some.
// What is lost is sent again ever later, as by TCP.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "simulation/timeline.hpp"

namespace spikemux::simulation {

/// One piece of hardware. A machine of the run can be moved to another.
using Computer = unsigned;

class Capacity {
 public:
  struct Limits {
    unsigned packets_a_second = 0;
    unsigned queue = 30;
    unsigned lost_one_in = 0;
  };

  explicit Capacity(Timeline& timeline) : timeline_(timeline) {}

  /// If any link has limits, all need them.
  void limit(Computer computer, const Limits& limits) { links_[computer].limits = limits; }
  bool is_limited() const { return !links_.empty(); }
  /// Also spends a packet on the acknowledgement.
  void carry(Computer from, Computer to, unsigned packets, std::function<void()> on_arrival);
  /// The most packets that one link was offered in one direction since the last call.
  std::uint64_t take_most_packets();
  /// That call's count for one link.
  std::uint64_t packets_of(Computer computer) const { return std::ranges::max(links_.at(computer).packets); }

 private:
  enum Direction : std::uint8_t { out, in };

  struct Link {
    Limits limits;
    std::array<Duration, 2> free_at{};
    std::array<std::uint64_t, 2> packets{};
  };

  void attempt(Computer from, Computer to, unsigned packets, Duration patience,
               std::function<void()> on_arrival);
  /// How long they wait, unless they are lost.
  std::optional<Duration> pass(Computer computer, Direction direction, unsigned packets);

  Timeline& timeline_;
  std::map<Computer, Link> links_;
};

}  // namespace spikemux::simulation
