// Finds the few targets that have a good part of an edge file's rows, from a sample of bounded size.
#pragma once

#include <map>
#include <vector>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

class HubFinder {
 public:
  void add(SourceId target) {
    const Digest lot = mix(++rows_);
    if ((lot & mask_) == 0) sample_.push_back({lot, target});
    if (sample_.size() < most_sampled) return;
    mask_ = 2 * mask_ + 1;
    std::erase_if(sample_, [&](const Drawn& each) { return (each.lot & mask_) != 0; });
  }

  /// None in a small file, which weighs little on any process.
  std::vector<Hub> hubs() const {
    if (mask_ == 0) return {};
    std::map<SourceId, double> hits;
    for (const Drawn& each : sample_) ++hits[each.target];
    std::vector<Hub> found;
    for (const auto& [target, count] : hits) {
      if (count >= fewest_hits) found.push_back({target, count / static_cast<double>(sample_.size())});
    }
    return found;
  }

 private:
  static constexpr std::size_t most_sampled = 1 << 16;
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
