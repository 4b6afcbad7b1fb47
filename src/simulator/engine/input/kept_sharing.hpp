// Lets workers that have no tile left read some of a busy tile's kept rows.
//
// A helper adds them to sums of its own, and those to the tile's at the end. That pays only for a share of
// about as many deliveries as the sums have cells.
#pragma once

#include <functional>

#include "simulator/engine/input/kept_rows.hpp"
#include "spikemux/brief_mutex.hpp"

namespace spikemux::sim {

/// One worker's, for the tile that it is taking.
class KeptSharing {
 public:
  KeptSharing(const InputGeometry& geometry, const InputGrid& grid) : geometry_(geometry), grid_(grid) {}

  /// Calls `add_other`, which may add to `sums` too, and then KeptRows::add_due() for all.
  void add_due(std::span<KeptRows> kept, Interval steps, SumBlock& sums,
               const std::function<void()>& add_other);

  /// A hint.
  bool wants_help() const { return wants_help_.load(std::memory_order_relaxed); }
  /// For any other worker. `scratch` is zero before and after. Returns whether it was needed.
  bool help(SumBlock& scratch);

 private:
  struct Slice {
    KeptRows rows;
    KeptRows* whole;
  };

  /// Leaves no slices if no helper would pay.
  void cut(std::span<KeptRows> kept, Interval steps);
  void add_slices(SumBlock& sums);
  void await_helpers();
  void join_slices(std::span<KeptRows> kept);

  const InputGeometry& geometry_;
  const InputGrid& grid_;
  alignas(64) std::atomic<bool> wants_help_ = false;
  alignas(64) std::vector<Slice> slices_;
  Interval steps_;
  SumBlock* sums_ = nullptr;
  std::atomic<std::size_t> next_slice_ = 0;
  std::uint32_t helpers_ = 0;
  std::uint32_t left_before_ = 0;
  BriefMutex entrance_;  // for those two, and for closing it
  BriefMutex adding_;    // to `sums_`
  Gate left_;            // counts the helpers that ever have
};

}  // namespace spikemux::sim
