// Prints what the calibration of --shares auto measures on this machine, again and again, to show its drift.
#include "launch/rank/calibration.hpp"

#include <fmt/format.h>

#include <string>

int main(int count, char** words) {
  using namespace spikemux;
  using Clock = std::chrono::steady_clock;
  if (count != 5) {
    fmt::print(stderr, "usage: bench_calibration WORKERS MB_PER_WORKER SPAN_MS REPEATS\n");
    return 2;
  }
  const auto workers = make_thread_pool(std::stoi(words[1]));
  const TimePoint began = Clock::now();
  launch::Calibration calibration(*workers, std::stoul(words[2]) << 20);
  fmt::print("filled in {:.3f} s; ns a delivery:", to_seconds(Clock::now() - began));
  for (int repeat = std::stoi(words[4]); repeat > 0; --repeat) {
    fmt::print(" {:.3f}", calibration.time_delivery(std::chrono::milliseconds(std::stoi(words[3]))));
  }
  fmt::print("\n");
}
