# Bug 394: a host with a `checkpoint` of its own did not compile

**Found by.** A model that tested the fix of bug 253, which caused it. No release had it.

**Cause.** `run.hpp` declared the namespace `spikemux::checkpoint` for a friend, which made that name ambiguous under `using namespace spikemux`.

**Fix.** The friend is `PortionedSimulation` itself.

**Test.** `tests/embedding/own_names.cpp` has to compile.
