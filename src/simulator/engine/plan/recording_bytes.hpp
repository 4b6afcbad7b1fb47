// The memory and the room that recording spikes and samples is expected to take.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// In a process that gathers the record.
double record_bytes(const Model& model, double rate_hz);

/// One copy of the whole run's spikes and samples on a disk. It may read the edge files.
double stored_record_bytes(const Model& model, double rate_hz);

/// In a process that has one of so many `parts` of the neurons, if the disk falls behind.
double sample_bytes(const Model& model, double parts, double rate_hz);

}  // namespace spikemux::sim
