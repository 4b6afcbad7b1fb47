// Workers that are held up at any instruction, so that the others run as far ahead as the engine lets them.
#pragma once

#include <cstdint>
#include <memory>

#include "spikemux/workers.hpp"

namespace spikemux::sim::test {

/// In each job, the seed decides which workers are held, and how long after their start. With a small model,
/// a hold lasts longer than the others need to come to their next wait.
std::unique_ptr<Workers> make_held_workers(Worker size, std::uint64_t seed);

}  // namespace spikemux::sim::test
