// How much resident memory a piece of work adds to this process at its peak.
#pragma once

#include <malloc.h>

#include <fstream>
#include <string>

namespace spikemux::test {

/// One at a time, since it resets the process's peak.
class PeakMemory {
 public:
  PeakMemory() {
    malloc_trim(0);
    std::ofstream("/proc/self/clear_refs") << "5";
    before_ = status_bytes("VmRSS:");
  }

  double added_bytes() const { return status_bytes("VmHWM:") - before_; }

 private:
  static double status_bytes(const std::string& field) {
    std::ifstream status("/proc/self/status");
    double kibibytes = 0;
    for (std::string word; status >> word && word != field;) {
    }
    status >> kibibytes;
    return kibibytes * 1024;
  }

  double before_;
};

}  // namespace spikemux::test
