// Whose launchers took part in an epoch. That tells a replaced process from one for which another stood in.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "spikemux/communicator.hpp"

namespace spikemux::group {

struct Attendance {
  Epoch epoch = 0;
  std::vector<std::int64_t> started = {};  ///< By machine, in nanoseconds. Empty if not known.

  std::optional<std::int64_t> launcher_of(Machine machine) const {
    return machine < started.size() ? std::optional(started[machine]) : std::nullopt;
  }
  /// With a checksum, for a disk.
  Bytes seal() const;
  /// Without launchers if `sealed` is damaged, or not of this epoch and number of machines.
  static Attendance unseal(Epoch epoch, Machine machines, ByteView sealed);
  friend bool operator<(const Attendance& a, const Attendance& b) {
    return std::tie(a.epoch, a.started) < std::tie(b.epoch, b.started);
  }
};

struct RollCall {
  Attendance present;
  Attendance newest;  ///< Of the epochs that any process or disk knows.
};

/// Collective, in the entered `epoch`.
RollCall call_roll(Communicator& communicator, Epoch epoch, std::int64_t started, const Attendance& known);

}  // namespace spikemux::group
