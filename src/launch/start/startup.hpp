// A member's start: it waits for the Agreement's terms, visibly and not for ever, and fetches the model if it
// has none.
#pragma once

#include "launch/agreement/agreement.hpp"
#include "launch/folder/model_copy.hpp"
#include "launch/start/model_transfer.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

/// Every wait throws Interrupted after a signal to any member, and a Fault after the timeout without news.
class Startup {
 public:
  /// Gives the ranks that members stand for, as far as it can tell.
  using RanksOf = std::function<std::vector<Rank>(const MachineSet& members)>;

  /// Adds its own on_objection and on_other_message to `callbacks`.
  Startup(Transport& transport, const Path& folder, MemberState own, const Settings& settings,
          Agreement::Callbacks callbacks, StatusFile& status, RanksOf ranks_of);

  const MemberState& state() const { return agreement_.own(); }

  /// False if no other member is heard of within `limit`.
  bool hears_from_another(Duration limit);
  void wait_for_terms();
  /// The launcher numbers of the terms, with a number for this member above its predecessors'.
  Launchers launchers() const;
  /// Fetches the model from whichever member has it, and returns its files.
  std::vector<StoredFile> fetch_model(Digest model, const ModelCopyDraft& draft);
  /// Tells the others that this member now has the model.
  void hold(const Manifest& manifest);
  /// Waits until all members have the model, for ranks of mpirun or srun, which cannot fetch it later.
  void wait_until_all_hold(Digest model);
  /// Call it before leaving early, so that this member's last message gets out.
  void leave(const std::string& objection = {});

 private:
  Agreement::Callbacks completed(Agreement::Callbacks callbacks);
  std::optional<std::vector<StoredFile>> files_held_by(Machine member, Digest model) const;
  bool fetch_file(Machine source, const StoredFile& file, const ModelCopyDraft& draft);
  void turn(const MachineSet& awaited);
  std::string describe(const MachineSet& members);

  const Machines& machines_;
  Machine member_;
  std::unique_ptr<Scheduler> scheduler_ = make_system_scheduler();
  ModelTransfer model_transfer_;
  Agreement agreement_;
  StatusFile& status_;
  Duration timeout_;
  RanksOf ranks_of_;
  SignalQueue signals_;
  MachineSet awaited_;
  TimePoint began_ = scheduler_->now();
  TimePoint last_news_ = began_;
  Reminder next_complaint_{std::chrono::seconds(1)};
};

}  // namespace spikemux::launch
