// The number by which a sample names its recorder. Stored records depend on it.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

#include "spikemux/digest.hpp"

namespace spikemux::sim {

/// Of the indices of a multimeter's samples.
inline std::string meaning_of(const std::vector<std::string>& record_from) {
  std::string meaning;
  for (const std::string& name : record_from) meaning += name + ',';
  return meaning;
}

inline std::uint32_t sample_key(std::string_view name, std::string_view model, std::string_view meaning) {
  const std::string identity = fmt::format("{}\n{}\n{}", name, model, meaning);
  return static_cast<std::uint32_t>(checksum(std::as_bytes(std::span(identity))));
}

}  // namespace spikemux::sim
