// Adds the time for which it lives to a total.
#pragma once

#include "spikemux/types.hpp"

namespace spikemux::sim {

class Stopwatch {
 public:
  explicit Stopwatch(Duration& total) : total_(total) {}
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;
  ~Stopwatch() { total_ += std::chrono::steady_clock::now() - start_; }

 private:
  Duration& total_;
  TimePoint start_ = std::chrono::steady_clock::now();
};

}  // namespace spikemux::sim
