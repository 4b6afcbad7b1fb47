// Gathers connections into batches, so that small projections share one call of the taker.
#pragma once

#include "simulator/numerics/columns.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

class BatchWriter {
 public:
  /// Where to write. Up to max_lanes elements past the requested count may be overwritten as well.
  struct Room {
    SourceId* sources = nullptr;
    std::uint32_t* targets = nullptr;
    float* weights = nullptr;  ///< Null if not needed, as are the delays.
    Step* delays = nullptr;
  };

  BatchWriter(Detail detail, const std::function<void(const ConnectionBatch&)>& take)
      : with_weights_(detail == Detail::all), with_delays_(detail != Detail::sources), take_(take) {}

  /// For at most column_capacity connections, to be written before the next call.
  Room append(SynapseType type, Port port, std::size_t count, bool by_source = false) {
    if (type != type_ || port != port_ || by_source != by_source_ || size_ + count > column_capacity) flush();
    type_ = type;
    port_ = port;
    by_source_ = by_source;
    const Room room = {&sources_[size_], &targets_[size_], with_weights_ ? &weights_[size_] : nullptr,
                       with_delays_ ? &delays_[size_] : nullptr};
    size_ += count;
    return room;
  }

  /// Drops the last `count` connections of the last append().
  void take_back(std::size_t count) { size_ -= count; }

  /// For the weights that stay doubles among the `count` connections of the last append(). Starts as 0.
  double* doubles_of_last(std::size_t count) {
    if (doubles_.empty()) doubles_.resize(column_capacity);
    return &doubles_[size_ - count];
  }

  /// Hands over another writer's batch, after its own connections so far.
  void pass_on(const ConnectionBatch& batch) {
    flush();
    take_(batch);
  }

  void flush() {
    if (size_ == 0) return;
    take_({type_,
           port_,
           {sources_.data(), size_},
           {targets_.data(), size_},
           {weights_.data(), with_weights_ ? size_ : 0},
           {delays_.data(), with_delays_ ? size_ : 0},
           {doubles_.data(), doubles_.empty() ? 0 : size_},
           by_source_});
    doubles_.clear();
    size_ = 0;
  }

 private:
  Column<SourceId> sources_;
  Column<std::uint32_t> targets_;
  Column<float> weights_;
  Column<Step> delays_;
  std::vector<double> doubles_;
  bool with_weights_;
  bool with_delays_;
  const std::function<void(const ConnectionBatch&)>& take_;
  SynapseType type_ = 0;
  Port port_ = 0;
  bool by_source_ = false;
  std::size_t size_ = 0;
};

/// The wanted targets that lie in one projection's range.
struct TargetSlice {
  std::span<const SourceId> neurons;
  std::uint32_t first_position = 0;
};

}  // namespace spikemux::sim
