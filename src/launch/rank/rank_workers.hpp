// A rank's workers: one for each of its cores, but for those that other programs keep busy.
//
// All workers meet in every interval, so one that shares its core can halve the speed of all. The engine is
// built for a number of workers, so that changes only between two engines.
#pragma once

#include <optional>
#include <string>

#include "launch/folder/files/options.hpp"
#include "launch/rank/core_judge.hpp"
#include "launch/system/binding.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::launch {

/// Tests replace what the system tells.
struct CoreSenses {
  std::function<std::vector<unsigned>(std::span<const unsigned>)> find_taken = launch::find_taken;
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
    Step step = 0;
    Duration waited_for_workers{};
  };

  /// `cores` has one for each worker, or none. Without them, or with --workers, the number never changes.
  RankWorkers(const Settings& settings, Worker workers, std::span<const unsigned> cores, Binding& binding,
              Tell tell, CoreSenses senses = {});

  Worker size() const override { return pool_->size(); }
  void run(const std::function<void(Worker)>& job) override { pool_->run(job); }
  std::exception_ptr failure() const override { return pool_->failure(); }
  bool is_in_job() const override { return pool_->is_in_job(); }
  void run_and_idle(const std::function<void(Worker)>& job, const Waits& waits) override {
    pool_->run_and_idle(job, waits);
  }

  /// With those that other programs displace for the time being.
  Worker most() const { return most_; }

  bool wants_figures(TimePoint now) const;
  void note(const Figures& figures, Step last_step, Duration move_time);
  bool is_change_due() const { return due_.has_value(); }
  /// `drop_engine` must end all use of the present workers.
  void change_if_due(const std::function<void()>& drop_engine);

 private:
  struct PeriodStart {
    Figures figures;
    Duration queued;
    std::vector<Duration> idle;  ///< For each of `left_`.
  };

  /// On all cores but those.
  void start_without(std::vector<unsigned> left);

  Worker most_;
  std::span<const unsigned> cores_;
  Binding& binding_;
  Tell tell_;
  CoreSenses senses_;
  bool may_move_ = false;
  std::vector<unsigned> left_;
  std::optional<std::vector<unsigned>> due_;  // in place of those
  std::optional<PeriodStart> period_;
  CoreJudge judge_;
  std::unique_ptr<Workers> pool_;
};

}  // namespace spikemux::launch
