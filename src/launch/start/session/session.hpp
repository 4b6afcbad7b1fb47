// One member's hold on a run's folder: from checking the request to the job that its ranks are to do.
#pragma once

#include "launch/folder/guards/folder_lock.hpp"
#include "launch/folder/guards/lock_probe.hpp"
#include "launch/rank/rank.hpp"
#include "launch/start/members/deputy.hpp"
#include "launch/start/members/group.hpp"
#include "launch/start/session/branch.hpp"
#include "launch/start/session/gathering.hpp"
#include "launch/start/session/request.hpp"
#include "launch/start/session/startup.hpp"
#include "launch/start/session/terms.hpp"
#include "launch/status/report_file.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {

class Session {
 public:
  /// Checks all that this member can check alone, and only then locks the folder and, for a new run, fills
  /// it.
  Session(Request request, Group group, bool reference = false);

  /// Settles the job with the other members, if there are any; `connect` then gives a transport to them.
  /// Returns an ending instead if there is no job: the run has finished, and the others seem to have left.
  std::optional<Ending> agree(const std::function<std::shared_ptr<Transport>()>& connect = {});

  const Job& job() const { return job_; }
  void on_failed_creation(std::function<void(const DiskError&)> act) {
    job_.on_failed_creation = std::move(act);
  }
  /// This member's state after agree().
  const MemberState& state() const { return state_; }
  /// Takes the status file over from the deputy, which looks after the process until this call or agree().
  StatusFile& status();
  Deputy& deputy() { return deputy_.value(); }
  /// See FolderLock::close().
  void close_folder() { lock_->close(); }
  /// The request's timeout, or else the folder's.
  Duration timeout() const { return own_settings().timeout; }
  /// The job's, or this member's own if the start has not come so far.
  Settings known_settings() const { return has_model_ ? job_.settings : own_settings(); }

  /// Leaves the folder as it was, if `outcome` is a refusal and the ranks have changed nothing.
  void take_back_if_refused(const Outcome& outcome);
  /// Tells the user of `outcome`, and how to go on from it.
  void tell(const Outcome& outcome, const std::string& further_advice = {}) const;
  /// The request's options, for as long as a plain `resume` would not have them.
  Options unstored_options() const;
  /// The ranks have loaded their state, or the run has started without this machine. So the user's word must
  /// not carry over to later losses.
  void note_recovery() {
    has_recovered_ = true;
    job_.consent = {};
  }
  /// After an orderly end of that epoch. A launcher that has missed it must not join the next command.
  void note_end(Epoch epoch);
  Startup::RanksOf ranks_of_members() const;
  /// Whether this command has found a run on several disks without a witness, and has not started it.
  bool lacks_witness() const {
    return !has_recovered_ && found_steps_.epoch != 0 && found_steps_.disks != 1 && !found_steps_.witness;
  }

 private:
  void appoint_deputy();
  FolderLock::Patience patience() const;
  sim::Model load_requested_model(Request& request, const Options& defaults);
  void check_new_run();
  void check_resumption();
  std::optional<std::string> check_request(const Manifest& held);
  void refuse_if_taken(bool alone) const;
  void enter(FolderLock& lock);
  void create_run();
  void inspect_folder();
  bool holds_a_run() const;
  bool speaks() const;

  void convert_folder();
  std::optional<Ending> own_finish() const;
  std::optional<Ending> start_with_others(Transport& transport, MemberState first);
  FolderState survey_folder();
  std::string refusal_beside_gathered() const;
  Path origin_to_judge() const;
  MemberState first_state();
  Agreement::Callbacks callbacks(const Machines& machines) const;
  void take_terms(Startup& startup);
  /// Once the others go on by these terms, without this machine.
  void stay_outside(Startup& startup, const Terms& terms);
  /// Gets the model, checks the command, stores the options and makes the job.
  void get_ready(Startup& startup, const RunTerms& terms);
  Manifest decide(Manifest newest, const Gathering& gathering) const;
  bool yields_to(const Manifest& theirs) const;
  void check_agreement(const Manifest& theirs, Step saved, const std::string& whose, bool settled) const;
  void fetch_model(Startup& startup, const Manifest& agreed);
  bool has_gone_on(const Manifest& agreed) const;
  void adopt(Manifest agreed, Step saved_elsewhere, Step logged);
  void remember_command(const Options& options);
  Settings own_settings() const;
  std::string describe_saved() const;
  std::string command_to_go_on(const Request& request, const Options& options) const;

  Request request_;
  Group group_;
  bool reference_;
  Job job_;
  std::atomic<bool> has_model_{
      false};  ///< In the job. Another thread may end the command while it is loaded.
  Options given_options_;
  std::string named_witness_ = request_.named_witness();  ///< See witness_opener().
  std::atomic<bool> has_stored_options_{false};
  std::atomic<bool> has_recovered_{false};
  MemberState state_{History::blank(1)};
  std::unique_ptr<BranchPoint> branch_point_;  // until the new run has its own copy of the model
  std::optional<Digest> requested_model_;
  std::vector<sim::Projection> requested_projections_;  // so that their edge files are surveyed only once
  std::optional<Manifest> wanted_;                      ///< For a new run.
  std::optional<Request> unchecked_;  ///< A `run` or `branch` that is yet to be compared with a stored run.
  Reservation cannot_begin_;          ///< See FolderState.
  std::string doubt_;                 ///< Likewise.
  bool is_converted_ = false;         ///< Whether the folder was an earlier release's when this command came.
  std::optional<Manifest> stored_;    ///< The folder's manifest.
  std::string damage_;                ///< Why the folder cannot give the model, if it cannot.
  bool is_unreadable_ = false;        ///< That damage may be a passing error.
  Step saved_here_ = 0;               ///< Likewise.
  bool waits_outside_ = false;
  bool has_had_company_ = false;  ///< Another member was seen in this folder.
  Course course_;
  Epoch begun_ = 0;                      ///< See MachineCommand.
  std::optional<Epoch> epoch_at_terms_;  ///< The newest that any folder had, for a launcher of several.

  // What a refusal goes back to.
  bool made_folder_ = false;
  bool found_no_run_ = false;
  bool found_nothing_ = false;  ///< Nor the remains of one.
  bool has_left_ = false;
  std::optional<std::string> found_manifest_;
  EarlierFiles earlier_;
  StoredSteps found_steps_;
  std::optional<std::set<Path>> found_probes_;  ///< Once the ranks may start.

  std::optional<FolderLock> lock_;
  std::unique_ptr<Disk> disk_;           ///< It changes nothing once this member has lost its place.
  std::optional<LockProbe> lock_probe_;  ///< Its thread must end before a fork.
  std::optional<StatusFile> status_;
  std::optional<Deputy> deputy_;  ///< Likewise.
};

/// Before the session of a command of several members. See set_aside_if_broken().
void give_up_broken_folder(Request& request, Role role);

}  // namespace spikemux::launch
