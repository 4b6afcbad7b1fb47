#include "launch/rank/storage_report.hpp"

#include <cmath>

namespace spikemux::launch {

void add_storage(Report& report, Communicator& communicator, const DiskWatch& watch) {
  const std::vector<std::uint64_t> sums =
      all_reduce(communicator, Channel::main, {watch.written_bytes, watch.metadata_calls}, Reduction::sum);
  double seconds = 0;
  for (const char* key : {"start_s", "simulate_s", "final_save_s"}) seconds += report.at(key).get<double>();
  const auto hourly = [&](std::uint64_t sum) {
    return seconds > 0 ? std::llround(static_cast<double>(sum) * 3600 / seconds) : 0;
  };
  report["storage"] = {{"written_bytes", sums[0]},
                       {"metadata_calls", sums[1]},
                       {"written_bytes_per_hour", hourly(sums[0])},
                       {"metadata_calls_per_hour", hourly(sums[1])}};
}

}  // namespace spikemux::launch
