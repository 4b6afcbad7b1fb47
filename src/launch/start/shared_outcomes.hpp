// Where forked ranks leave their outcomes: in shared memory, since the failure may be that of the disk.
#pragma once

#include <sys/mman.h>

#include <array>
#include <new>
#include <optional>
#include <utility>

#include "launch/status/outcome.hpp"

namespace spikemux::launch {

class SharedOutcomes {
 public:
  explicit SharedOutcomes(std::size_t count) : bytes_(count * sizeof(StoredOutcome)) {
    void* memory = mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    stored_ = static_cast<StoredOutcome*>(memory);
  }
  SharedOutcomes(const SharedOutcomes&) = delete;
  ~SharedOutcomes() { munmap(stored_, bytes_); }

  void put(Rank position, const Outcome& outcome) {
    StoredOutcome& stored =
        stored_[position] = {true, outcome.exit_status, outcome.state, outcome.first_hand, {}};
    outcome.message.copy(stored.message.data(), stored.message.size() - 1);
  }

  std::optional<Outcome> take(Rank position) {
    StoredOutcome& stored = stored_[position];
    if (!std::exchange(stored.filled, false)) return {};
    return Outcome{stored.exit_status, stored.state, stored.message.data(), stored.first_hand};
  }

 private:
  struct StoredOutcome {
    bool filled;
    int exit_status;
    State state;
    bool first_hand;
    std::array<char, 4000> message;
  };

  std::size_t bytes_;
  StoredOutcome* stored_;
};

}  // namespace spikemux::launch
