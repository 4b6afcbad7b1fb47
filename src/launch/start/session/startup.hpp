// A member's start: it waits for the Agreement's terms, visibly and not for ever, and fetches the model if it
// has none.
#pragma once

#include "launch/agreement/agreement.hpp"
#include "launch/agreement/start_clock.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/start/members/group.hpp"
#include "launch/start/session/model_transfer.hpp"
#include "launch/start/session/terms.hpp"
#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

/// The run has finished while this member waited outside.
struct NotNeeded : Fault {
  using Fault::Fault;
};

/// Every wait throws Interrupted after a signal to any member, and MachinesMissing after the timeout without
/// news.
class Startup {
 public:
  /// Gives the ranks that members stand for, as far as it can tell.
  using RanksOf = std::function<std::vector<Rank>(const MachineSet& members)>;

  /// `callbacks` needs only draft and check.
  Startup(Transport& transport, const Group& group, const Path& folder, MemberState own,
          const Settings& settings, Agreement::Callbacks callbacks, StatusFile& status, RanksOf ranks_of);

  const MemberState& state() const { return agreement_.own(); }

  /// False if no other member is heard of within `limit`.
  bool hears_from_another(Duration limit);
  /// Calls `survey` if this member lacks the path of a branch's origin, and another tells it. Calls
  /// `on_left_out` once if the run goes on without this member.
  void wait_for_terms(const std::function<OriginState(const Path& origin)>& survey,
                      const std::function<void(const Terms& of_others)>& on_left_out);
  /// The launcher numbers of the terms, with a number for this member above its predecessors'. Call it as
  /// soon as the terms are there.
  Launchers launchers() const;
  /// Fetches the model from whichever member has it, and returns its files.
  std::vector<StoredFile> fetch_model(const Manifest& agreed, const ModelCopyDraft& draft);
  /// Tells the others of a change in this member's folder, such as that it now has the model.
  void offer(const std::function<void(FolderState&)>& change);
  /// Runs `work`, while another thread answers the members, refreshes the status and heeds signals. What a
  /// wait would throw then ends the process, but the run's finish or refusal is left to the next wait.
  void while_busy(const std::function<void()>& work);
  /// Waits until all members have loaded the model, or one has started its ranks.
  void start_together();
  /// Call it before leaving early, so that this member's last message gets out.
  void leave(const std::string& objection = {});

 private:
  Agreement::Callbacks completed(Agreement::Callbacks callbacks, const Path& folder);
  Path origin_of_others() const;
  std::optional<Terms> terms_of_others() const;
  std::optional<std::vector<StoredFile>> files_held_by(Machine member, const Manifest& agreed) const;
  bool fetch_file(Machine source, const Manifest& agreed, const StoredFile& file,
                  const ModelCopyDraft& draft);
  std::optional<Bytes> fetch_chunk(Machine source, const Manifest& agreed, const std::string& name,
                                   std::uint64_t offset);
  void look_for_holders();
  void refuse_if_all_holders_do(const Manifest& agreed) const;
  void turn(const MachineSet& awaited);
  void turn_until(const std::function<bool()>& is_done);
  void limit_loading(Duration waited) const;
  void heed_signals();
  void show_waiting(const MachineSet& awaited);
  std::string describe(const MachineSet& members) const;

  Transport& transport_;
  const Group& group_;
  const Machines& machines_;
  Machine member_;
  std::unique_ptr<Scheduler> scheduler_ = make_system_scheduler();
  ModelTransfer model_transfer_;
  Agreement agreement_;
  StatusFile& status_;
  Duration timeout_;
  Duration progress_timeout_;
  RanksOf ranks_of_;
  SignalQueue signals_;
  TimePoint began_ = scheduler_->now();
  StartClock clock_{began_};
  std::optional<std::pair<int, TimePoint>> signal_;
  std::size_t chunk_bytes_ = 0;
  Machine last_asked_ = 0;
  Reminder next_complaint_{std::chrono::seconds(1)};
};

}  // namespace spikemux::launch
