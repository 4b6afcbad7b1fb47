// A rank whose fast network is down. MPI starts, since the starter has its own, but no message arrives.
#include <dlfcn.h>
#include <unistd.h>

#include <cstdint>

/// Any MPI's handles and pointers fit.
using Word = std::intptr_t;

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int MPI_Isend(Word data, Word count, Word type, Word to, Word /*tag*/, Word all, Word request) {
  constexpr Word unused_tag = 32000;
  return reinterpret_cast<decltype(&MPI_Isend)>(dlsym(RTLD_NEXT, "MPI_Isend"))(data, count, type, to,
                                                                               unused_tag, all, request);
}

extern "C" int MPI_Test(Word /*request*/, int* is_done) {
  *is_done = 0;
  return 0;
}

extern "C" int MPI_Allgather() {
  for (;;) pause();
}
// NOLINTEND(readability-identifier-naming)
