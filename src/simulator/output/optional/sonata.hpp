// Writes a SONATA spike file. Built only with HDF5.
#pragma once

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

void write_sonata(Selection& selection, const Path& file);

}  // namespace spikemux::sim
