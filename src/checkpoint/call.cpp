#include "checkpoint/call.hpp"

#include <fmt/format.h>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "exchange/group/member.hpp"

namespace spikemux::checkpoint {
namespace {

/// A recovery that was killed in a replay has left its epoch only there, and only a later one clears that up.
Epoch newest_epoch_of_bases(Disk& disk, const Path& folder) {
  Epoch newest = 0;
  for (const Path& bases : states_and_copies_in(folder, StateKind::base)) {
    for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk, bases)))
      newest = std::max(newest, id.epoch);
  }
  return newest;
}

/// What all processes must have alike.
struct Term {
  std::string_view name;
  std::uint64_t value = 0;
};

/// Not the folders' paths, since machines may have mounted them in different places.
std::vector<Term> terms_of(const RunOptions& options) {
  const CheckpointPolicy& policy = options.checkpoints;
  const bool is_periodic = policy.when == CheckpointPolicy::When::periodic;
  std::optional<Origin> origin = options.origin;
  if (origin) origin->step = 1;  // One that has gone on gives later processes a later step.
  Digest racks = 0;
  for (const std::string& rack : options.racks) racks = checksum(text_bytes(rack), racks);
  return {{"last steps", options.last_step},
          {"intervals", options.interval_steps},
          {"checkpoint policies", static_cast<std::uint64_t>(policy.when)},
          {"checkpoint periods", is_periodic ? policy.period : 0},
          {"policies for replayable state", static_cast<std::uint64_t>(policy.replayable)},
          {"periods of replayable state", policy.base_period},
          {"slices at once", static_cast<std::uint64_t>(policy.slices_at_once)},
          {"checkpoints per cycle", static_cast<std::uint64_t>(policy.checkpoints_per_cycle)},
          {"periods of kept checkpoints", policy.keep_period},
          {"longest recoveries", static_cast<std::uint64_t>(policy.longest_recovery.count())},
          {"waits for slices", static_cast<std::uint64_t>(policy.longest_wait_for_slices.count())},
          {"waits for copies", policy.longest_wait_for_copies ? 1U : 0U},
          {"spares", policy.has_spares ? 1U : 0U},
          {"evictions", policy.may_evict ? 1U : 0U},
          {"fresh slices at once", static_cast<std::uint64_t>(policy.fresh_at_once)},
          {"needs for the final state", options.needs_final_state ? 1U : 0U},
          {"memories of their machines", options.witness.memory != nullptr ? 1U : 0U},
          {"needs for a witness", options.witness.is_required ? 1U : 0U},
          {"trust in the first machine", options.witness.trusts_first_machine ? 1U : 0U},
          {"uses of a disk budget", options.disk_budget ? 1U : 0U},
          {"racks", racks},
          {"heads of the record", options.record.head_bytes},
          {"stripes of the record", options.record.stripe_bytes},
          {"ids", options.id},
          {"origins", stored_digest(0, origin)}};
}

enum class Stage { before_join, after_join };

/// Collective. False if the processes are in different stages. That happens when an application's own join()
/// in a new process has met that of the others' run().
bool meet(Communicator& communicator, Stage stage, bool is_first_call, const std::vector<Term>& terms) {
  std::vector<std::uint64_t> bounds;
  const auto add = [&](std::uint64_t value) {
    bounds.push_back(value);
    bounds.push_back(~value);
  };
  add(static_cast<std::uint64_t>(stage));
  add(is_first_call ? 1 : 0);
  for (const Term& term : terms) add(term.value);
  bounds = all_reduce(communicator, Channel::main, bounds, Reduction::max);
  const auto differs = [&](std::size_t i) { return bounds[2 * i] != ~bounds[2 * i + 1]; };
  if (differs(0)) return false;
  for (std::size_t i = 0; i < terms.size(); ++i) {
    if (!differs(2 + i)) continue;
    const std::string cause = fmt::format("the processes have called run() with different {}", terms[i].name);
    if (!differs(1)) throw UsageError(cause);
    throw Fault(cause + ", since a replaced one began again at its first call; start them all anew");
  }
  return true;
}

}  // namespace

Call::Call(Communicator& communicator, Disk& disk, const RunOptions& options)
    : communicator_(communicator),
      disk_(disk),
      options_(options),
      is_first_(!std::exchange(communicator.impl().has_run, true)) {
  communicator.impl().is_awaited_in_run = false;
  if (communicator.liveness().epoch == 0) return;
  try {
    meet(communicator, Stage::before_join, is_first_, terms_of(options));
  } catch (const EpochEnded&) {  // so nothing is left to disturb
  }
}

Epoch Call::join(Epoch floor) {
  for (;;) {
    const Epoch epoch = join_with_folder(floor);
    try {
      if (meet(communicator_, Stage::after_join, is_first_, terms_of(options_))) return epoch;
    } catch (const EpochEnded&) {
    }
  }
}

Epoch Call::join_with_folder(Epoch floor) {
  const Path& folder = options_.folder;
  const bool lists = is_first_on_machine(communicator_);
  const StoredEpochs epochs = lists ? newest_epochs_in(disk_, folder) : StoredEpochs();
  const Bytes attendance = lists ? last_attendance_in(disk_, folder) : Bytes();
  group::RollCall stored = group::read_attendance(epochs.begun, communicator_.machines(), attendance);
  // A later epoch on the disk shows a successor only if the last join has seen that disk.
  Communicator::Impl& own = communicator_.impl();
  if (own.joins > 0 && own.joined_folder != folder.native()) stored.newest = 0;
  floor = std::max({floor, epochs.named, lists ? newest_epoch_of_bases(disk_, folder) : 0});
  const Epoch epoch = group::join(communicator_, floor, stored, group::Joiner::run);
  own.joined_folder = folder.native();
  return epoch;
}

void Call::compare(Digest model, const Placement& placement, Step origin_step) const {
  meet(communicator_, Stage::after_join, is_first_,
       {{"digests from connect()", model}, {"placements", placement.digest()}, {"origins", origin_step}});
}

void Call::end_with(const StepPassed& passed) const {
  try {
    end();
  } catch (const PeerAborted& aborted) {
    // Only a peer that has passed the barrier gives this reason.
    if (!std::string_view(aborted.what()).ends_with(passed.what())) throw;
  }
  // An application that does not catch it never leaves, and a peer may yet lack the barrier's last message.
  // One that catches it may yet fail for another cause, which is all that a peer beyond the barrier can know.
  const Fault exit(
      fmt::format("it has exited without leave(), for a cause that its own log may name; its last "
                  "call of run() had said: {}",
                  passed.what()));
  communicator_.impl().member.abort_unless_going_on(exit_status_of(exit), exit.what());
}

void Call::end() const {
  try {
    communicator_.barrier(Channel::main);
  } catch (const EpochEnded&) {  // by one that has passed it
  }
}

}  // namespace spikemux::checkpoint
