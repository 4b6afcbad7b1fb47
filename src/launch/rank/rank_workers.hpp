// A rank's workers: one for each of its cores, but for those that other programs keep busy.
//
// All workers meet in every interval, so one that shares its core can halve the speed of all. The engine is
// built for a number of workers, so that changes only at a stop of the MoveJudge. journal/taken-cores.md has
// the measurements.
#pragma once

#include <optional>
#include <string>

#include "launch/folder/files/options.hpp"
#include "launch/system/binding.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::launch {

/// Tests replace what the system tells.
struct CoreSenses {
  std::function<std::vector<unsigned>(std::span<const unsigned>, Duration)> find_taken = launch::find_taken;
  std::function<Binding::Crowding(const Binding&)> crowding = &Binding::crowding;
  std::function<Duration(unsigned)> time_idle = launch::time_idle;
};

class RankWorkers final : public Workers {
 public:
  /// Gets the end of a sentence about the rank.
  using Tell = std::function<void(const std::string&)>;
  /// Counted from any origin.
  struct Figures {
    TimePoint time;
    Duration waited_for_workers{};
  };

  /// `cores` has one for each worker, or none. Without them, or with --workers, the number never changes.
  RankWorkers(const Settings& settings, Machine machines, Worker workers, std::span<const unsigned> cores,
              Binding& binding, Tell tell, CoreSenses senses = {});

  Worker size() const override { return pool_->size(); }
  void run(const std::function<void(Worker)>& job) override { pool_->run(job); }
  std::exception_ptr failure() const override { return pool_->failure(); }
  bool is_in_job() const override { return pool_->is_in_job(); }
  void run_and_idle(const std::function<void(Worker)>& job, const Waits& waits) override {
    pool_->run_and_idle(job, waits);
  }

  /// With those that other programs displace for the time being.
  Worker most() const { return most_; }

  bool may_change() const { return may_change_; }

  /// Time before this, such as that of a stop, tells nothing of the cores.
  void begin_period(const Figures& figures);
  /// Also begins the next. Returns MoveJudge::Figures::saved_by_cores.
  double end_period(const Figures& figures);
  /// At a move: goes to other cores, if those have been better for some seconds. `drop_engine` must end all
  /// use of the present workers.
  void change_if_due(const std::function<void()>& drop_engine);

 private:
  struct PeriodStart {
    Figures figures;
    Duration queued{};
    std::vector<Duration> idle;  ///< For each of `left_`.
  };

  /// On all cores but those.
  void start_without(std::vector<unsigned> left);

  Worker most_;
  std::span<const unsigned> cores_;
  Binding& binding_;
  Tell tell_;
  CoreSenses senses_;
  bool is_one_machine_;
  bool may_change_;
  std::vector<unsigned> left_;
  std::vector<unsigned> better_left_;  // in place of those, as last found
  double better_s_ = 0;                // grows while some change would pay, and falls while none would
  double usual_wait_ = 0.05;           // the part of the time, while no core is taken
  PeriodStart period_;
  std::unique_ptr<Workers> pool_;
};

}  // namespace spikemux::launch
