// Tells the user how far a run is, and whom it is waiting for.
#pragma once

#include <optional>

#include "launch/status/console.hpp"
#include "launch/status/outbox.hpp"
#include "launch/status/status_file.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::launch {

/// Such as "interval 7 (steps 91-105, until 10.5 ms)", for the one that holds `step`, as far as that.
std::string name_interval(const sim::Model& model, Step step);

/// Whether `rank` is the first on its machine that is not among the `awaited`, who may be unable to speak.
bool speaks_for_machine(Rank rank, const Machines& machines, const std::vector<Rank>& awaited);

/// Whether the wait is part of every run: some ranks take longer than others to build, load, or check the
/// record at the end. No wait for a silent rank is, and none that lasts a minute.
bool is_usual_wait(const Liveness& liveness, State state, Step last_step);

/// Every rank has a Progress, but only one on each machine speaks.
class Progress {
 public:
  Progress(const sim::Model& model, const Machines& machines, Rank rank, bool shows_line);

  Step last_step() const { return model_.last_step; }

  /// Call several times a second. `vitals` goes at the end of the line.
  void update(const ProcessStatus& status, Duration waited, TimePoint now, const std::string& vitals = {});
  /// Names the step from which a resume or a recovery goes on. Safe from another thread.
  void tell_of_start(Step step, Outbox& outbox) const;
  /// Likewise, before the recovery has ended.
  void tell_of_going_ahead(Step step, Outbox& outbox) const;
  void tell_of_blocked_datagrams() const;

 private:
  std::string line(const ProcessStatus& status, TimePoint now) const;
  void tell_of_waiting(const ProcessStatus& status, Duration waited);

  struct Reading {
    TimePoint time;
    Step step = 0;
  };

  const sim::Model& model_;
  const Machines& machines_;
  Rank rank_;
  bool shows_line_;
  bool on_terminal_ = console_is_terminal();
  std::optional<TimePoint> began_;
  std::optional<Reading> speed_from_;  ///< Since the last start, rollback or long wait.
  Reminder next_line_{std::chrono::seconds(5)};
  Reminder next_complaint_{std::chrono::seconds(1)};
};

}  // namespace spikemux::launch
