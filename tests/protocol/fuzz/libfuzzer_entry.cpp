#include "protocol/fuzz_readers.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spikemux::test::fuzz_readers(std::as_bytes(std::span(data, size)));
  return 0;
}
