// Has to compile: the public headers leave the names of the library's inner namespaces to a host.
#include "spikemux/run.hpp"

using namespace spikemux;

static int checkpoint() { return 0; }

int main() { return checkpoint(); }
