// The steps that all processes take with the run's witness, or without one.
#pragma once

#include "checkpoint/witness/custody.hpp"
#include "checkpoint/witness/roll_of_disks.hpp"
#include "checkpoint/witness/stand_by.hpp"

namespace spikemux::checkpoint {

/// Lives for one call of run(). A refusal is an InputError in a start, and a Fault in a recovery.
class RunWitness {
 public:
  RunWitness(Communicator& communicator, const RunOptions& options, RunObserver& observer);

  /// The next epoch must be later.
  Epoch newest_epoch() const { return newest_epoch_; }

  /// Collective, once the sites are known. Finds the witness for `context`, and changes nothing.
  /// `remembered` is the last epoch that this process has worked in.
  void consult(Context& context, Epoch remembered);
  /// The last save that the witness names.
  Mark last_saved() const { return last_saved_; }
  /// Whether it knows all that the disks do, and so tells what the missing ones have saved.
  bool vouches() const { return vouches_; }
  /// Whether claim() will refuse the user's command for going on from `step`.
  bool refuses_start_at(Step step) const {
    return is_start_ && vouches_ && !accepts_loss_ && step < last_saved_.saved;
  }
  /// Whether the user has accepted lost steps for this recovery, on any machine.
  bool accepts_loss() const { return accepts_loss_; }
  /// Throws StepPassed if last_saved() lies beyond the call, which a crash may have kept from the marks.
  void throw_if_passed() const;

  /// Collective, before a recovery changes any file. Takes the run for an epoch that goes on from `step`.
  /// `loss` says why no later checkpoint can be loaded.
  void claim(const Context& context, const Simulation& simulation, Step step, const std::string& loss);
  /// The user's word does not cover what happens later.
  void on_recovered() { has_recovered_ = true; }

  /// Collective, once the checkpoint is durable, and before any mark. `history` is Simulation::history(),
  /// which only rank 0 needs, and only if the step is a new one. It is also a barrier. If the claim is lost,
  /// it ends the epoch.
  void name_save(const Context& context, const Mark& mark, std::optional<Digest> history);

 private:
  MachineMemory::Claims own_claims() const;
  void remember(const Context& context, std::span<const std::uint64_t> numbers, bool has_won);
  bool has_passed_call(Step saved) const { return saved > options_.last_step && !accepts_loss_; }
  /// Whether both sides of a cut may try to go on.
  bool may_split() const { return options_.witness.is_required && !options_.witness.trusts_first_machine; }
  bool wants_one(const Context& context) const;
  void refuse_rivals(Duration watch);
  void find_a_place(Context& context);
  void refuse_if(const std::string& own_reason) const;
  std::string describe_lost_witness() const;
  std::string describe_missing_disks(const Context& context) const;
  void tell(const Context& context) const;

  Communicator& communicator_;
  const RunOptions& options_;
  RunObserver& observer_;
  Custody custody_;  // Only rank 0 uses it.
  StandBy stand_by_;
  bool has_recovered_ = false;
  Epoch newest_epoch_ = 0;

  // Of the present epoch.
  RollOfDisks roll_;
  std::vector<Digest> members_;
  std::vector<std::uint64_t> claims_;  // from which it may swap
  bool is_start_ = true;
  bool vouches_ = false;
  bool accepts_missing_disks_ = false;
  bool accepts_loss_ = false;
  Mark last_saved_;
};

}  // namespace spikemux::checkpoint
