// Watches a rank from a thread of its own: keeps its status file fresh, informs the user and takes signals.
// An interval pays for one clock reading, one count and one flag.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "launch/folder/guards/disk_watch.hpp"
#include "launch/rank/histogram.hpp"
#include "launch/rank/job.hpp"
#include "launch/rank/missing_ranks.hpp"
#include "launch/rank/rank_notes.hpp"
#include "launch/rank/vitals_watch.hpp"
#include "launch/rank/witness_watch.hpp"
#include "launch/status/outcome.hpp"
#include "launch/status/progress.hpp"
#include "launch/system/binding.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

class Monitor final : public RunObserver {
 public:
  /// Ends the process, whose main thread may be busy building or blocked.
  using EndNow = std::function<void(const Outcome&)>;

  /// Nobody else may use `status` until finish().
  Monitor(Communicator& communicator, const Job& job, StatusFile& status, RankNotes& notes, Binding& binding,
          Progress progress, EndNow end_now, MissingRanks::IsStarved is_starved);
  ~Monitor() override;

  /// While one lives, the main thread makes no call to the communicator, so the monitor looks out for it.
  class Building {
   public:
    explicit Building(Monitor& monitor) : monitor_(monitor) {
      monitor.started_ = false;
      monitor.building_ = true;
    }
    Building(const Building&) = delete;
    ~Building() { monitor_.building_ = false; }

   private:
    Monitor& monitor_;
  };

  /// A move begins with a stop.
  void set_moving(bool moving) { moving_ = moving; }
  bool user_wants_stop() const { return notes_.stop.load(std::memory_order_relaxed) != Stop::none; }
  /// After a stop: the rank that was asked for it may yet be replaced by one that was not.
  void keep_stopping() { notes_.ask_to_stop(Stop::patient); }
  void on_release() { notes_.is_released = true; }
  /// Ends the process without a word to the others, if they can do without its failing disk. Safe from any
  /// thread.
  void on_failure(const std::exception& error);
  /// Each of several disks must be able to stand in for the others. A damaged run.json is written anew. A
  /// machine whose copy of the model is damaged leaves, and fetches it as it comes back.
  void check_terms_on_disk();
  /// The last call.
  void finish(const Outcome& outcome);

  /// Call it before an epoch's first collective, so that the launcher knows of it before any disk does.
  void on_join();
  void on_ahead(Step step) override;
  /// Whether the run simulates before its recovery has ended. The copying then slows some machines.
  bool is_ahead() const { return is_ahead_; }
  void on_disks(Machine count) override;
  void on_start(Step step) override;
  void on_interval(Interval interval) override;
  void on_saved(Step step) override;
  void on_notice(const std::string& text) override;
  void on_witness_away(const std::string& why) override { witness_watch_.note(why); }
  bool stop_requested() override { return moving_ || user_wants_stop(); }

  void on_vitals(const sim::Vitals& vitals, const sim::Model& model);
  /// Collective. See VitalsWatch::recall().
  void recall_vitals(const sim::Engine& engine);

  const VitalsWatch& vitals_watch() const { return vitals_watch_; }
  DiskWatch& disk_watch() { return disk_watch_; }
  const WitnessWatch& witness_watch() const { return witness_watch_; }
  const Histogram& interval_times() const { return interval_times_; }

 private:
  bool is_disk_dispensable() const { return job_.can_be_evicted && notes_.has_other_disks; }
  bool speaks_for_folder() const;
  void watch();
  void stop_watching();
  void look_at_disk();
  void look_at_witness();
  void leave_for(const std::exception& error);
  void take_signal(Duration limit);
  Liveness refresh_status();
  Step step_while_held_up(const Liveness& liveness);
  void give_up_if_stuck(const Liveness& liveness);
  void give_up_if_failed(const Liveness& liveness);
  void end_with(const Outcome& outcome);

  Communicator& communicator_;
  const Job& job_;
  StatusFile& status_;
  RankNotes& notes_;
  Binding& binding_;
  Progress progress_;
  Outbox outbox_;
  EndNow end_now_;
  SignalQueue signals_;
  std::optional<TimePoint> signalled_at_;
  MissingRanks missing_ranks_;
  std::future<Step> folders_step_;
  TimePoint next_look_at_folder_;
  Epoch advanced_in_ = 0;
  DiskWatch disk_watch_;
  VitalsWatch vitals_watch_{job_, communicator_, disk_watch_};
  std::uint64_t intervals_seen_ = 0;
  TimePoint advanced_at_;
  TimePoint looked_at_disk_;
  Duration waited_for_disk_{};  // without this process's own pauses
  bool stands_for_disk_ = false;
  Reminder next_word_of_disk_{Duration()};
  WitnessWatch witness_watch_;
  Reminder next_word_of_witness_{Duration()};
  std::optional<TimePoint> failed_at_;
  bool has_told_of_datagrams_ = false;
  bool has_told_of_stop_ = false;

  Histogram interval_times_;
  TimePoint interval_began_;
  bool moving_ = false;

  std::atomic<bool> building_{false};
  std::atomic<bool> started_{false};
  std::atomic<bool> is_ahead_{false};
  std::atomic<bool> has_run_away_{false};
  std::atomic<Step> first_step_{max_step};  // of the latest start
  std::atomic<Epoch> simulates_in_{0};
  std::atomic<Step> saved_step_{0};
  std::mutex leaving_;
  std::jthread thread_;
};

}  // namespace spikemux::launch
