// A rank that stands still on its way into MPI_Finalize.
#include <csignal>

extern "C" int MPI_Finalize() { return raise(SIGSTOP); }  // NOLINT(readability-identifier-naming)
