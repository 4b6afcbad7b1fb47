// One member's hold on a run's folder: from checking the request to the job that its ranks are to do.
#pragma once

#include "launch/folder/folder_lock.hpp"
#include "launch/folder/lock_probe.hpp"
#include "launch/rank/rank.hpp"
#include "launch/start/branch.hpp"
#include "launch/start/group.hpp"
#include "launch/start/request.hpp"
#include "launch/start/startup.hpp"
#include "launch/status/report_file.hpp"

namespace spikemux::launch {

class Session {
 public:
  /// Checks all that this member can check alone, and only then locks the folder and, for a new run, fills
  /// it.
  Session(Request request, Group group, bool reference = false);

  /// Settles the job with the other members, if there are any; `connect` then gives a transport to them.
  /// Returns an ending instead if there is no job: the run has finished, and the others seem to have left.
  std::optional<Ending> agree(const std::function<std::unique_ptr<Transport>()>& connect = {});

  const Job& job() const { return job_; }
  /// This member's state after agree().
  const MemberState& state() const { return state_; }
  StatusFile& status() { return *status_; }
  /// The request's timeout, or else the folder's.
  Duration timeout() const { return own_settings().timeout; }

  /// Tells the user of `outcome`, and how to go on from it.
  void tell(const Outcome& outcome) const;

 private:
  void open_origin();
  sim::Model load_requested_model();
  void check_new_run();
  void check_resumption();
  void refuse_if_taken(bool alone) const;
  void enter(bool alone);
  void create_run();
  void inspect_folder();
  void take_back_new_run();

  std::optional<Ending> own_finish() const;
  std::optional<Ending> start_with_others(Transport& transport);
  MemberState first_state() const;
  Agreement::Callbacks callbacks(const Machines& machines) const;
  void take_terms(Startup& startup);
  Manifest decide(Manifest newest) const;
  void check_agreement(const Manifest& theirs, const std::string& whose, bool settled) const;
  void fetch_model(Startup& startup, const Manifest& agreed);
  void adopt(Manifest agreed);
  std::vector<Rank> ranks_of(const MachineSet& members) const;
  Settings own_settings() const;
  std::string describe_saved() const;

  Request request_;
  Group group_;
  bool reference_;
  bool new_run_ = false;
  Job job_;
  MemberState state_{History::blank(1)};
  std::unique_ptr<BranchPoint> branch_point_;  // until the new run has its own copy of the model
  std::optional<Digest> requested_model_;
  std::vector<sim::Projection> requested_projections_;  // so that their edge files are surveyed only once
  Options defaults_;                ///< For a new run: what the machines need not have chosen alike.
  std::optional<Manifest> stored_;  ///< The folder's manifest.
  std::string damage_;              ///< Why the folder cannot give the model, if it cannot.
  std::optional<FolderLock> lock_;
  std::optional<LockProbe> lock_probe_;  ///< Its thread must end before a fork.
  std::optional<StatusFile> status_;
};

}  // namespace spikemux::launch
