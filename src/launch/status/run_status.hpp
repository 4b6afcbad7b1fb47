// The state of a run, put together from what its folder shows. Reading it never disturbs the run.
#pragma once

#include "launch/folder/files/manifest.hpp"
#include "launch/status/report_file.hpp"

namespace spikemux::launch {

struct RunStatus {
  State state = State::failed;
  Step done_step = 0;
  Step last_saved_step = 0;
  std::vector<Rank> waiting_for;
  std::vector<int> pids;          ///< Of the ranks that the caller can signal, in rank order.
  std::vector<Machine> evicted;   ///< By the latest command, as positions in its --hosts.
  std::string witness = {};       ///< Its address, if the run has one.
  std::string witness_away = {};  ///< Why a process of this folder waits for it.
  std::optional<Runaway> runaway = {};
};

/// A reader's first step. Over NFS, it would otherwise miss what was missing at an earlier look.
void look_anew_at_run(const Path& folder);

/// Throws InputError if the folder holds no run.
RunStatus read_run_status(const Path& folder);

/// RunStatus::last_saved_step, without reading the status of every process.
Step saved_step_shown_by(const Path& folder);

/// For a reader of the last saved state. Throws InputError if the run reached `last_step` without saving it.
void require_saved_end(const Path& folder, const Manifest& manifest, Step last_step);

/// A run.json of format 1 has no checksum, and of its options only the duration changes the record. This says
/// why that cannot be believed, unless the report or the copy of the model confirms it.
std::string doubt_about_duration(const Path& folder, const Manifest& manifest);

}  // namespace spikemux::launch
