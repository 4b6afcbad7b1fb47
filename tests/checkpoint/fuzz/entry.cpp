// libFuzzer's way into the file readers.
#include "checkpoint/read_anything.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spikemux::test::read_anything(std::as_bytes(std::span(data, size)));
  return 0;
}
