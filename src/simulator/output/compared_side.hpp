// What the comparisons of each kind of sample share.
#pragma once

#include <fmt/format.h>

#include <bit>

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

/// One of the two runs, and how many of its samples have been looked at.
struct Side {
  void count(std::size_t more, bool have_partners) {
    samples += more;
    if (!have_partners) unpaired += more;
  }
  std::string name() const { return run.folder().string(); }

  const Selection& run;
  std::vector<Recorder> samplers;          ///< All that its record may have samples of.
  std::vector<Recorder> weight_recorders;  ///< The same.
  std::uint64_t samples = 0;
  std::uint64_t unpaired = 0;
};

struct Difference {
  Step step = 0;
  std::string text;
};

inline bool have_equal_bits(double a, double b) {
  return std::bit_cast<std::uint64_t>(a) == std::bit_cast<std::uint64_t>(b);
}

/// A branch does not store the names of its origins' recorders.
inline std::string name_both(std::string_view a, std::string_view b) {
  if (a.empty() && b.empty()) return "an origin's recorder";
  if (a.empty() || b.empty() || a == b) return fmt::format("recorder {}", a.empty() ? b : a);
  return fmt::format("recorder {} (or {})", a, b);
}

}  // namespace spikemux::sim
