#include "checkpoint/witness/stand_by.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/witness/custody.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr Duration between_looks = std::chrono::seconds(1);

}  // namespace

StandBy::~StandBy() {
  if (task_) stop_->notify();
}

void StandBy::keep(const MachineMemory::Claims& claims, Epoch epoch) {
  if (claims.address.front() == 0) return;
  {
    const std::lock_guard lock(mutex_);
    claims_ = claims;
    claimed_in_ = epoch;
  }
  if (task_) return;
  stop_ = communicator_.scheduler().make_signal();
  task_ = communicator_.scheduler().spawn([this] { serve(); });
}

void StandBy::serve() {
  for (Duration pause = between_looks; !stop_->wait(std::exchange(pause, between_looks));) {
    std::unique_lock lock(mutex_);
    const MachineMemory::Claims claims = claims_;
    const Epoch claimed_in = claimed_in_;
    lock.unlock();
    try {
      if (!is_on_duty(claimed_in)) continue;
      renew(claims, claimed_in == 0);
      pause = renewal_period;
    } catch (const std::exception&) {  // Only rank 0 is sure to reach the witness.
      continue;
    }
  }
}

/// The lowest rank that answers may know no claim, as on a new machine. So the machines 0, 1, 2, 4, 8 and so
/// on are on duty too, of which any lost row of up to half of the list leaves one.
bool StandBy::is_on_duty(Epoch claimed_in) const {
  const Liveness liveness = communicator_.liveness();
  const bool misses_some = !liveness.waiting_for.empty() && !liveness.are_only_slow;
  // A rank 0 that is only slow renews the record itself, and may be waiting for a swap of its own.
  if (liveness.failed || (claimed_in != 0 && liveness.epoch == claimed_in && !misses_some)) return false;
  const Rank own = communicator_.rank();
  const auto missing_before =
      std::ranges::count_if(liveness.waiting_for, [&](Rank rank) { return rank < own; });
  return (misses_some && static_cast<Rank>(missing_before) == own) ||
         (is_first_on_machine(communicator_) && std::popcount(communicator_.machines().of(own)) <= 1);
}

void StandBy::renew(const MachineMemory::Claims& claims, bool has_begun_anew) {
  if (const WitnessName name{claims.address.data(), claims.key}; !witness_ || name != name_) {
    witness_ = open_named(options_, name);
    name_ = name;
  }
  const std::optional<Witness::Entry> entry = witness_->read();
  if (!entry) return;
  std::optional<WitnessRecord> record = WitnessRecord::from_bytes(entry->content, name_.key);
  if (!record || record->moved_to || std::ranges::count(claims.numbers, record->claim) == 0) return;
  // A run that has only stopped to move its neurons is live again.
  if (std::exchange(record->has_ended, false) && !has_begun_anew) return;
  witness_->swap(entry->version, record->to_bytes());
}

}  // namespace spikemux::checkpoint
