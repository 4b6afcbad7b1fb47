// A UCX whose highest thread level is the digit in MOCK_UCX_THREAD_LEVEL: 1 without --enable-mt, and 2 with
// it.
#include <cstdint>
#include <cstdlib>

struct Attributes {
  std::uint64_t wanted;
  int max_thread_level;
};

extern "C" std::int8_t ucp_lib_query(Attributes* attributes) {
  if (attributes->wanted == 1) attributes->max_thread_level = *std::getenv("MOCK_UCX_THREAD_LEVEL") - '0';
  return 0;
}
