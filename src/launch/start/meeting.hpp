// One member's way through the roll call at its start: waiting for the others, visibly and not forever, and
// getting the model.
#pragma once

#include "launch/agreement/roll_call.hpp"
#include "launch/folder/model_copy.hpp"
#include "launch/start/model_courier.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

/// Every wait throws Interrupted after a signal to any member, and a Fault after the timeout without news.
class Meeting {
 public:
  /// Gives the ranks that members stand for, as far as it can tell.
  using RanksOf = std::function<std::vector<Rank>(const HostSet& members)>;

  /// It takes from `clerk` all but what it does itself: telling objections and carrying the model.
  Meeting(Transport& transport, const Path& folder, Card own, const Settings& settings, RollCall::Clerk clerk,
          StatusFile& status, RanksOf ranks_of);

  const Card& card() const { return roll_call_.own(); }

  /// False if no other member is heard of within `limit`.
  bool finds_company(Duration limit);
  void wait_for_terms();
  /// Those of the terms, with a number for this member above its predecessors'.
  Launchers launchers() const;
  /// From whichever member has it. Returns its files.
  std::vector<StoredFile> fetch_model(Digest model, const ModelDraft& draft);
  /// Tells the others that this member now has the model.
  void hold(const Manifest& manifest);
  /// For members that cannot answer each other later.
  void wait_until_all_hold(Digest model);
  /// Before leaving early, so that the last words get out.
  void leave(const std::string& objection = {});

 private:
  RollCall::Clerk completed(RollCall::Clerk clerk);
  std::optional<std::vector<StoredFile>> files_held_by(Machine member, Digest model) const;
  bool fetch_file(Machine source, const StoredFile& file, const ModelDraft& draft);
  void turn(const HostSet& awaited);
  std::string describe(const HostSet& members);

  const Machines& machines_;
  Machine member_;
  std::unique_ptr<Scheduler> scheduler_ = make_system_scheduler();
  ModelCourier courier_;
  RollCall roll_call_;
  StatusFile& status_;
  Duration timeout_;
  RanksOf ranks_of_;
  SignalQueue signals_;
  HostSet awaited_;
  TimePoint began_ = scheduler_->now();
  TimePoint last_news_ = began_;
  Reminder next_complaint_{std::chrono::seconds(1)};
};

}  // namespace spikemux::launch
