// How much of the time that a virtual machine wanted its cores its hypervisor gave them to others.
#pragma once

#include <string_view>

namespace spikemux::launch {

/// The times of all cores together, in the kernel's ticks.
struct CoreTime {
  double used = 0;
  double stolen = 0;

  /// The times since the machine started. All 0 if the system does not tell.
  static CoreTime now();
  /// From the text of /proc/stat.
  static CoreTime parse(std::string_view text);

  /// The part of the wanted time since `earlier` that was stolen.
  double stolen_since(const CoreTime& earlier) const;
};

}  // namespace spikemux::launch
