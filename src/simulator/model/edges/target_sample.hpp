// Where an edge file's rows lead, from a sample of bounded size.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

class TargetSample {
 public:
  void add(SourceId target) {
    const Digest lot = mix(++rows_);
    if ((lot & mask_) == 0) sample_.push_back({lot, target});
    if (sample_.size() < most_sampled) return;
    mask_ = 2 * mask_ + 1;
    std::erase_if(sample_, [&](const Drawn& each) { return (each.lot & mask_) != 0; });
  }

  /// Sets the file's hubs and other targets.
  void describe(EdgeFile& file) {
    std::map<SourceId, double> hits;
    for (const Drawn& each : sample_) ++hits[each.target];
    for (const auto& [target, count] : hits) {
      if (count >= fewest_hits) file.hubs.push_back({target, count / static_cast<double>(sample_.size())});
    }
    std::ranges::sort(sample_, {}, &Drawn::lot);
    for (const Drawn& each : sample_) {
      if (file.other_targets.size() == most_kept) break;
      if (hits[each.target] < fewest_hits) file.other_targets.push_back(each.target);
    }
  }

 private:
  static constexpr std::size_t most_sampled = 1 << 16;
  static constexpr std::size_t most_kept = 1 << 13;  // Every process holds them for every file.
  static constexpr double fewest_hits = 32;

  struct Drawn {
    Digest lot;
    SourceId target;
  };

  std::uint64_t rows_ = 0;
  Digest mask_ = 0;
  std::vector<Drawn> sample_;
};

}  // namespace spikemux::sim
