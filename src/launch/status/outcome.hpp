// How a rank or a whole command ended.
#pragma once

#include <exception>
#include <string>

#include "launch/status/report_file.hpp"

namespace spikemux::launch {

inline constexpr int exit_finished = 0;
inline constexpr int exit_other = 1;
inline constexpr int exit_bad_input = 2;
inline constexpr int exit_resumable = 3;
/// Only a script's launcher ends so, and only its crew sees that.
inline constexpr int exit_evicted = 10;

struct Outcome {
  int exit_status = exit_finished;
  State state = State::finished;
  std::string message;
  bool first_hand = true;             ///< False if this process only heard of another one's failure.
  bool in_order = false;              ///< All ranks ended together, with a report.
  std::vector<Machine> missing = {};  ///< See MachinesMissing.
  bool timed_out = false;             ///< It has waited in vain for another process.
  bool is_of_ranks = false;           ///< A rank has returned it to its launcher.
};

/// The user asked for a stop, and there was no way to save first.
struct Interrupted : Fault {
  explicit Interrupted(const std::string& when);
};

/// Saving needs all ranks. SIGINT and SIGTERM do not wait the whole timeout for missing ones.
inline constexpr Duration patience_with_missing_ranks = std::chrono::seconds(10);
struct GaveUpSaving : Fault {
  explicit GaveUpSaving(const std::string& missing_ranks);
};

/// Some machines of the list have not come to the start.
struct MachinesMissing : Fault {
  MachinesMissing(const std::string& message, std::vector<Machine> missing)
      : Fault(message), machines(std::move(missing)) {}
  std::vector<Machine> machines;
};

/// Shows in `status`, and states, how its process has ended.
void publish(const Outcome& outcome, StatusFile& status);

Outcome outcome_of(const std::exception& error);
Outcome outcome_of(const Ending& ending);

}  // namespace spikemux::launch
