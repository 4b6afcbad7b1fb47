// Tells if MPI ends with a communicator that a transport has abandoned. With $MOCK_MPI_PAUSE, the rank stands
// still on its way into MPI_Finalize.
#include <dlfcn.h>

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

namespace {

/// Any MPI's handles and pointers fit.
using Word = std::intptr_t;

int communicators = 0;

template <class... Words>
int call(const char* name, Words... words) {
  return reinterpret_cast<int (*)(Words...)>(dlsym(RTLD_NEXT, name))(words...);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int MPI_Comm_dup(Word old, Word made) {
  ++communicators;
  return call("MPI_Comm_dup", old, made);
}

extern "C" int MPI_Comm_split_type(Word old, Word type, Word key, Word info, Word made) {
  ++communicators;
  return call("MPI_Comm_split_type", old, type, key, info, made);
}

extern "C" int MPI_Comm_free(Word communicator) {
  --communicators;
  return call("MPI_Comm_free", communicator);
}

extern "C" int MPI_Finalize() {
  if (std::getenv("MOCK_MPI_PAUSE") != nullptr) raise(SIGSTOP);
  std::fprintf(stderr, "%d communicators are left\n", communicators);
  return call("MPI_Finalize");
}
// NOLINTEND(readability-identifier-naming)
