// How a run checks its record, and where it keeps the copies. The defaults suit any run.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

namespace spikemux {

struct RecordPolicy {
  using CalendarTime = std::chrono::sys_time<std::chrono::milliseconds>;

  /// The run goes on only while each file of the record has been written or read back within this time. The
  /// time between two calls of run() counts too.
  std::chrono::milliseconds check_period = std::chrono::days(7);
  /// For reading back beside the simulation, on each disk. It is ignored once half of the period has passed.
  std::uint64_t check_bytes_per_second = 16 << 20;
  /// A recovery reads all copies, but from four disks on only the head and so much of the end of the first's.
  std::uint64_t newest_bytes = 16 << 20;
  /// So much of the record's beginning lies on the same few disks. From four disks on, the copies of the rest
  /// are spread over all. Alike on all processes.
  std::uint64_t head_bytes = 16 << 20;
  /// At least so much in a row goes to the same disks. Alike on all processes.
  std::uint64_t stripe_bytes = 4 << 20;
  /// The date and time. Empty for the system's. Any thread may call it.
  std::function<CalendarTime()> calendar = {};
};

}  // namespace spikemux
