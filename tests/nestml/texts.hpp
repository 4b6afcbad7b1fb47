// NESTML texts for tests.
#pragma once

#include <string>

#include "base/reading.hpp"

namespace spikemux::sim::test {

inline std::string nestml_path(const std::string& name) {
  return SPIKEMUX_SOURCE_DIR "/tests/data/nestml/" + name + ".nestml";
}

inline std::string nestml_text(const std::string& name) { return read_file(nestml_path(name)).value(); }

/// With the first `old` replaced.
inline std::string edited(std::string text, std::string_view old, std::string_view now) {
  return text.replace(text.find(old), old.size(), now);
}

}  // namespace spikemux::sim::test
