// DIR/report.json. It exists only while the folder's latest command has ended in order.
#pragma once

#include <functional>

#include <nlohmann/json.hpp>
#include <optional>

#include "launch/status/status_file.hpp"
#include "simulator/model/model.hpp"
#include "spikemux/run.hpp"

namespace spikemux::launch {

using Report = nlohmann::ordered_json;

/// What the reports of a run and of the reference share. `result` has the slowest process's times.
Report common_report(const sim::Model& model, const RunResult& result, std::uint64_t synapses,
                     Duration build);

Path report_file(const Path& folder);
/// Throws DiskError if the folder has saved later steps, or `has_gone_on` otherwise, as when this machine has
/// slept and was evicted.
void write_report(const Path& folder, const Report& report, const std::function<bool()>& has_gone_on = {});
void remove_report(const Path& folder, Disk& disk);
/// So that a sleeper that has begun one cannot finish it. Call it before saving.
void remove_drafts_of_report(const Path& folder);

/// The population that --stop-above has stopped a run for.
struct Runaway {
  std::string population;
  double rate_hz = 0;
};

struct Ending {
  State state = State::finished;
  Step last_step = 0;
  Step last_saved_step = 0;
  std::string summary;       ///< A line for the user.
  Step first_step = 0;       ///< Of that command ...
  std::string release = {};  ///< ... and whose it was.
  std::optional<Runaway> runaway = {};
};

Ending ending_of(const Report& report);
/// Empty if there is no readable report, or if run.json or the mark shows that it is of an earlier command.
std::optional<Ending> read_ending(const Path& folder);
/// The last step of that ending. 0 without one, and if the report cannot be read.
Step reported_step_in(const Path& folder);

}  // namespace spikemux::launch
