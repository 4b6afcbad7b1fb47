// The counts of one stimulus that sends Poisson spikes.
#pragma once

#include <map>

#include "simulator/dynamics/drive/stimulus_draws.hpp"

namespace spikemux::sim {

class PoissonTrain {
 public:
  PoissonTrain(const Model& model, const Stimulus& stimulus)
      : model_(model), stimulus_(stimulus), rates_(std::get<PoissonSpikes>(stimulus.signal).rate_hz) {
    if (rates_.empty()) return;
    const double highest_hz = std::ranges::max(rates_, {}, &Stretch::value).value;
    fits_bytes_ = counts_at(highest_hz).fits_bytes();
  }

  std::span<const Stretch> rates() const { return rates_; }
  bool fits_bytes() const { return fits_bytes_; }

  /// Valid until the next call.
  const PoissonCounts& counts_at(double rate_hz) {
    if (const auto kept = tables_.find(rate_hz); kept != tables_.end()) return kept->second;
    if (tables_.size() == most_tables) tables_.clear();
    return tables_.emplace(rate_hz, stimulus_counts(model_, stimulus_, rate_hz)).first->second;
  }

  std::size_t bytes() const {
    std::size_t bytes = sizeof *this;
    for (const auto& entry : tables_) bytes += sizeof entry + entry.second.bytes();
    return bytes;
  }

 private:
  /// A rate may change in every step, so only recent rates keep their tables.
  static constexpr std::size_t most_tables = 256;

  const Model& model_;
  const Stimulus& stimulus_;
  std::span<const Stretch> rates_;
  bool fits_bytes_ = true;
  std::map<double, PoissonCounts> tables_;
};

/// By the stimulus's position. The subgroups of a group share them.
using PoissonTables = std::map<std::uint32_t, PoissonTrain>;

}  // namespace spikemux::sim
