// A rank whose fast network is down. MPI starts, since the starter has its own, but no message arrives.
// With $MOCK_CUT_FROM, only the messages to that rank are lost.
// With $MOCK_CUT_SPARES_GATHERS, only a later collective needs the link.
#include <dlfcn.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

/// Any MPI's handles and pointers fit.
using Word = std::intptr_t;

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int MPI_Isend(Word data, Word count, Word type, Word to, Word tag, Word all, Word request) {
  constexpr Word unused_tag = 32000;
  const char* far = std::getenv("MOCK_CUT_FROM");
  if (far == nullptr || std::atoi(far) == static_cast<int>(to)) tag = unused_tag;
  return reinterpret_cast<decltype(&MPI_Isend)>(dlsym(RTLD_NEXT, "MPI_Isend"))(data, count, type, to, tag,
                                                                               all, request);
}

extern "C" int MPI_Test(Word request, int* is_done, Word status) {
  if (std::getenv("MOCK_CUT_FROM") != nullptr)
    return reinterpret_cast<decltype(&MPI_Test)>(dlsym(RTLD_NEXT, "MPI_Test"))(request, is_done, status);
  *is_done = 0;
  return 0;
}

extern "C" int MPI_Allgather(Word own, Word count, Word type, Word gathered, Word each, Word kind, Word all) {
  while (std::getenv("MOCK_CUT_SPARES_GATHERS") == nullptr) pause();
  return reinterpret_cast<decltype(&MPI_Allgather)>(dlsym(RTLD_NEXT, "MPI_Allgather"))(
      own, count, type, gathered, each, kind, all);
}

extern "C" int MPI_Comm_dup() {
  for (;;) pause();
}
// NOLINTEND(readability-identifier-naming)
