// A quota that the system does not tell shows only when it refuses a write, perhaps amid a collective. That
// goes on to its end without the disk, and then all processes take a way that needs less room.
#pragma once

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

class Refusals {
 public:
  /// Takes a step that changes the disk, unless an earlier one was refused.
  void attempt(const std::function<void()>& step) {
    try {
      if (!has_refused_) step();
    } catch (const OverQuota& refusal) {
      own_ = refusal;
      give_up();
    }
  }

  /// Likewise, and a broken file or folder that is in the way refuses too.
  void attempt_unless_broken(const std::function<void()>& step) {
    try {
      attempt(step);
    } catch (const BrokenFile&) {
      give_up();
    }
  }

  /// Counts as a refusal, for a reason of the caller's.
  void give_up() { has_refused_ = true; }

  const std::optional<OverQuota>& own() const { return own_; }

  /// Collective. The sites that have refused a step. If there is none, all processes have taken all of
  /// theirs.
  std::vector<Machine> sites(const Context& context, Channel channel = Channel::main) const {
    return concatenate_all(context.communicator, std::vector<Machine>(has_refused_ ? 1 : 0, context.site()),
                           channel);
  }

 private:
  std::optional<OverQuota> own_;
  bool has_refused_ = false;
};

}  // namespace spikemux::checkpoint
