#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

#include "simulator/output/destination.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::sim {

void export_weights(double step_ms, const Path& output,
                    const std::function<void(const WeightRow&)>& produce) {
  constexpr std::size_t longest_row = 128;
  const TimeScale time(step_ms);
  OutputStream out(output);
  out.write("source,target,weight,delay\n");
  std::vector<std::string> endings;  // by delay; formatting a real number takes a third of a row's time
  produce([&](SourceId source, SourceId target, double weight, Step delay) {
    while (endings.size() <= delay)
      endings.push_back(fmt::format(",{}\n", time.milliseconds(endings.size())));
    char* at = fmt::format_to(out.room(longest_row), FMT_COMPILE("{},{},{}"), source + 1, target + 1, weight);
    out.filled_to(std::ranges::copy(endings[delay], at).out);
  });
  out.finish();
}

}  // namespace spikemux::sim
