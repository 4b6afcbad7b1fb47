#pragma once
#include <cstdlib>
#include "spikemux/prefetch.hpp"
#define KNOB(name, value) inline const long name = getenv(#name) ? atol(getenv(#name)) : value;
KNOB(NTA, 1) KNOB(LEAD, 640) KNOB(PRE, 1) KNOB(PRE2, 1) KNOB(SPK, 1) KNOB(DLEAD, 64) KNOB(PIECE, 4096) KNOB(CL, 32) KNOB(SLEAD, 96)
inline void fetch_line(const void* a) { NTA ? spikemux::prefetch_once(a) : spikemux::prefetch(a); }
