// Verifies a record that is held in memory.
#pragma once

#include <utility>

#include "simulator/reference/verify.hpp"

namespace spikemux::sim::test {

inline Verdict verdict_on(std::span<const Spike> record, const Model& model, std::span<const SourceId> sample,
                          Worker workers = 1, std::size_t batch = 1000) {
  const auto next = [&] {
    const std::size_t size = std::min(batch, record.size());
    return std::exchange(record, record.subspan(size)).first(size);
  };
  return verify_spikes(model, sample, model.last_step, next, *make_thread_pool(workers));
}

}  // namespace spikemux::sim::test
