// Tells a rank that will always crash from one that was unlucky.
#pragma once

#include <csignal>
#include <optional>

#include "spikemux/types.hpp"

namespace spikemux::launch {

/// Every death costs patience, and a newly saved step restores it. A kill may be bad luck, so it costs
/// little, and more if it comes at the same step again, as when memory runs out. A crash costs much.
class CrashCount {
 public:
  /// Whether another start is worth trying.
  bool note(int signal, Step done_step, Step saved_step) {
    if (saved_step > saved_step_) *this = {};
    saved_step_ = saved_step;
    ++deaths_;
    patience_ -= signal != SIGKILL ? 10 : done_step == died_at_ ? 3 : 1;
    died_at_ = done_step;
    return patience_ > 0;
  }

  /// Since the saved step last advanced.
  unsigned deaths() const { return deaths_; }

 private:
  int patience_ = 30;
  unsigned deaths_ = 0;
  Step saved_step_ = 0;
  std::optional<Step> died_at_;
};

}  // namespace spikemux::launch
