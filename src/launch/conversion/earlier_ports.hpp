// Release 0.10.0 gave [[synapse_values]] without a receptor_type only to the synapses onto the first port.
#pragma once

#include "launch/conversion/stored_quirks.hpp"

namespace spikemux::conversion {

bool missed_further_ports(const StoredText& text, const launch::Manifest& manifest);

}  // namespace spikemux::conversion
