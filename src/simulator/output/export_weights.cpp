#include <fmt/compile.h>
#include <fmt/format.h>

#include "simulator/output/destination.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::sim {

void export_weights(double step_ms, const Path& output,
                    const std::function<void(const WeightRow&)>& produce) {
  constexpr std::size_t longest_row = 128;
  const TimeScale time(step_ms);
  OutputStream out(output);
  out.write("source,target,weight,delay\n");
  produce([&](SourceId source, SourceId target, double weight, Step delay) {
    out.filled_to(fmt::format_to(out.room(longest_row), FMT_COMPILE("{},{},{},{}\n"), source + 1, target + 1,
                                 weight, time.milliseconds(delay)));
  });
  out.finish();
}

}  // namespace spikemux::sim
