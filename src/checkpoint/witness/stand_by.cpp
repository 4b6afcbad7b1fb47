#include "checkpoint/witness/stand_by.hpp"

#include <algorithm>

#include "checkpoint/witness/custody.hpp"

namespace spikemux::checkpoint {

StandBy::~StandBy() {
  if (task_) stop_->notify();
}

void StandBy::add_claim(const WitnessName& name, std::uint64_t claim) {
  {
    const std::lock_guard lock(mutex_);
    name_ = name;
    claims_.push_back(claim);
  }
  if (task_) return;
  stop_ = communicator_.scheduler().make_signal();
  task_ = communicator_.scheduler().spawn([this] { serve(); });
}

void StandBy::serve() {
  while (!stop_->wait(renewal_period)) {
    try {
      if (is_first_present()) renew();
    } catch (const std::exception&) {  // Only rank 0 is sure to reach the witness.
      continue;
    }
  }
}

/// A rank 0 that is only slow renews the record itself, and may be waiting for a swap of its own.
bool StandBy::is_first_present() const {
  const Liveness liveness = communicator_.liveness();
  const Rank own = communicator_.rank();
  return !liveness.failed && !liveness.are_only_slow &&
         static_cast<Rank>(
             std::ranges::count_if(liveness.waiting_for, [&](Rank rank) { return rank < own; })) == own;
}

void StandBy::renew() {
  std::unique_lock lock(mutex_);
  const WitnessName name = name_;
  const std::vector<std::uint64_t> claims = claims_;
  lock.unlock();
  const std::unique_ptr<Witness> witness = open_named(options_, name);
  const std::optional<Witness::Entry> entry = witness->read();
  if (!entry) return;
  const std::optional<WitnessRecord> record = WitnessRecord::from_bytes(entry->content, name.key);
  if (record && !record->moved_to && !record->has_ended && std::ranges::count(claims, record->claim) > 0)
    witness->swap(entry->version, entry->content);
}

}  // namespace spikemux::checkpoint
