// Include this first, in a file whose loops take several vectors through a long chain of operations. Unless
// those are interleaved, the processor overlaps hardly two of them, and GCC interleaves only with its
// scheduling pass.
#pragma once

#if defined(__GNUC__) && !defined(__clang__)
// Before GCC 12, the pragma forgets the command line's options, so it repeats the one on which the bits
// depend.
#pragma GCC optimize("schedule-insns", "sched-pressure", "fp-contract=off")
#endif
