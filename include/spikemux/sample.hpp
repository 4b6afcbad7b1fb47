// A measured value, such as a membrane potential, that is stored in the record beside the spikes.
#pragma once

#include <bit>
#include <tuple>

#include "spikemux/digest.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// All but the step and the value mean what the application wants. No two samples may agree in all but the
/// value.
struct Sample {
  Step step = 0;
  std::uint32_t recorder = 0;
  SourceId source = 0;
  std::uint32_t index = 0;  ///< Which of the source's values.
  double value = 0;

  friend bool operator==(const Sample&, const Sample&) = default;
  friend bool operator<(const Sample& a, const Sample& b) {
    return std::tie(a.step, a.recorder, a.source, a.index) < std::tie(b.step, b.recorder, b.source, b.index);
  }
};

/// One sample's term in the digest of a record's samples.
constexpr Digest digest_of(const Sample& sample) {
  const Digest key = digest_of(Spike{sample.step, sample.source}) +
                     (std::uint64_t{sample.recorder} << 32 | sample.index) * 0xd1342543de82ef95;
  return mix(key ^ std::bit_cast<std::uint64_t>(sample.value));
}

}  // namespace spikemux
