#include "checkpoint/record/sample_packer.hpp"

#include <fmt/format.h>

#include <utility>

#include "checkpoint/files/counts.hpp"
#include "checkpoint/files/sample_sort.hpp"

namespace spikemux::checkpoint {

void SamplePacker::take_from(Simulation& simulation, Interval interval) {
  PortionedSimulation* const portioned = PortionedSimulation::of(simulation);
  for (bool has_more = true; has_more;) {
    portion_.clear();
    if (portioned == nullptr) simulation.take_samples(portion_);
    has_more = portioned != nullptr && portioned->take_portion(portion_);
    if (portion_.empty()) continue;
    sort_samples(portion_);
    for (const Step step : {portion_.front().step, portion_.back().step}) {
      if (step < interval.first || step > interval.last)
        throw UsageError(fmt::format("a sample of step {} was recorded in another interval", step));
    }
    if (portion_.front() < newest_)
      throw UsageError("a portion of samples must follow all of the one before");
    check_distinct(newest_, portion_);
    newest_ = portion_.back();
    count_ += portion_.size();
    packed_.sample_digest += digest_of_samples(portion_);
    encoder_.add(portion_);
    packed_.add(encoder_.take());
  }
}

PackedEntries SamplePacker::cut() {
  encoder_.flush();
  packed_.add(encoder_.take());
  count_ = 0;
  return std::exchange(packed_, {});
}

}  // namespace spikemux::checkpoint
