// Where forked ranks leave their outcomes: in shared memory, since the failure may be that of the disk.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "launch/status/outcome.hpp"
#include "launch/system/shared_array.hpp"

namespace spikemux::launch {

class SharedOutcomes {
 public:
  explicit SharedOutcomes(std::size_t count) : stored_(count) {}

  void put(Rank position, const Outcome& outcome) {
    StoredOutcome& stored = stored_[position] = {
        true, outcome.exit_status, outcome.state, outcome.first_hand, outcome.in_order, {}};
    outcome.message.copy(stored.message.data(), stored.message.size() - 1);
  }

  std::optional<Outcome> take(Rank position) {
    StoredOutcome& stored = stored_[position];
    if (!std::exchange(stored.filled, false)) return {};
    return Outcome{stored.exit_status, stored.state, stored.message.data(), stored.first_hand,
                   stored.in_order};
  }

 private:
  struct StoredOutcome {
    bool filled;
    int exit_status;
    State state;
    bool first_hand;
    bool in_order;
    std::array<char, 4000> message;
  };

  SharedArray<StoredOutcome> stored_;
};

}  // namespace spikemux::launch
