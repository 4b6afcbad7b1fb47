// Runs a piece of a test at every vector width that the processor has.
#pragma once

#include <gtest/gtest.h>

#include "simulator/numerics/vector_targets.hpp"

namespace spikemux::sim {

template <class Body>
void for_every_vector_target(Body&& body) {
  for (const std::string& target : available_vector_targets()) {
    SCOPED_TRACE(target);
    use_vector_target(target);
    body();
  }
  use_vector_target("");
}

}  // namespace spikemux::sim
