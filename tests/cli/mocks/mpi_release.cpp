// Makes rank 1 look like a process of release 9.8.7, in the gather by which ranks compare their releases.
#include <cstdint>

#include "interpose.hpp"

/// Any MPI's handles fit.
using Word = std::intptr_t;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int MPI_Allgather(const void* own, int count, Word type, std::uint64_t* all, int each,
                             Word its_type, Word communicator) {
  static int calls = 0;
  const int result =
      systems<decltype(MPI_Allgather)>("MPI_Allgather")(own, count, type, all, each, its_type, communicator);
  if (count == 1 && ++calls == 2) all[1] = std::uint64_t{0x090807a5} << 32;
  return result;
}
