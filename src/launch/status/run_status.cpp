#include "launch/status/run_status.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <map>
#include <set>
#include <thread>

#include "launch/folder/files/model_copy.hpp"
#include "launch/status/report_file.hpp"
#include "launch/system/files.hpp"
#include "launch/system/signals.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

struct ObservedStatus : ProcessStatus {
  bool is_absent = false;        ///< The process is dead or paused, and has not ended.
  bool has_other_clock = false;  ///< It is on another machine, or this one's clock may have been set back.
};
using Statuses = std::vector<ObservedStatus>;

/// A container shares its machine's boot, and a dead process's id may be another's by now.
bool can_signal(const ProcessStatus& rank, Digest boot) {
  return rank.alive && rank.boot == boot && rank.pid_namespace == this_pid_namespace() &&
         kill(rank.pid, 0) == 0;
}

/// A rank writes ten times a second. Another machine's writes arrive later, and by another clock.
bool is_paused(const ProcessStatus& rank, Digest boot, Duration now) {
  const Duration silence = std::chrono::abs(now - rank.written);
  if (rank.boot != boot) return silence > 15s;
  return silence > 2s || (silence > 250ms && can_signal(rank, boot) && is_stopped(rank.pid));
}

Statuses look_at_processes(const Path& folder) {
  const Digest boot = this_boot();
  const Duration now = calendar_time();  // first, lest this reader's own delays count as the ranks' silence
  Statuses statuses;
  for (ProcessStatus& status : read_process_statuses(folder)) {
    const bool is_absent = !has_ended(status.state) && (!status.alive || is_paused(status, boot, now));
    const bool has_other_clock = status.boot != boot || status.written > now;
    statuses.push_back({std::move(status), is_absent, has_other_clock});
  }
  return statuses;
}

/// Another clock may be behind or ahead, so a process that wrote by one is paused only if it also writes
/// nothing while the reader watches.
Statuses observe_processes(const Path& folder) {
  if (!make_system_disk()->is_folder(folder)) return {};
  const auto is_in_doubt = [](const ObservedStatus& status) {
    return status.role == Role::rank && status.is_absent && status.alive && status.has_other_clock;
  };
  const Statuses first = look_at_processes(folder);
  const auto is_unchanged = [&](const ObservedStatus& status) {
    return std::ranges::count(first, status.written, &ObservedStatus::written) > 0;
  };
  Statuses statuses = first;
  for (auto left = 2500ms; left > 0ms && std::ranges::any_of(statuses, is_in_doubt); left -= 500ms) {
    std::this_thread::sleep_for(500ms);
    statuses = look_at_processes(folder);
    for (ObservedStatus& status : statuses) {
      if (is_in_doubt(status)) status.is_absent = is_unchanged(status);
    }
  }
  return statuses;
}

/// An absent rank may have missed a recovery, so its step no longer counts once another rank has written.
Step newest_done_step(const Statuses& statuses) {
  Duration last_written{};
  for (const ObservedStatus& status : statuses) {
    if (status.role == Role::rank && !status.is_absent) last_written = std::max(last_written, status.written);
  }
  std::pair<Epoch, Step> newest;
  for (const ObservedStatus& status : statuses) {
    if (status.written >= last_written || !status.is_absent)
      newest = std::max(newest, {status.epoch, status.done_step});
  }
  return newest.second;
}

/// A half that has lost the witness to the other goes back to a generation of all machines. That has a higher
/// number than the one that runs without them, but no rank has joined it.
void drop_losing_side(Statuses& statuses) {
  const auto progress = [](const ProcessStatus& status) {
    return std::tuple(status.role == Role::rank && status.epoch != 0, status.generation, status.done_step);
  };
  const auto furthest = std::ranges::max_element(statuses, {}, progress);
  if (furthest == statuses.end() || !std::get<bool>(progress(*furthest))) return;
  const auto winner = std::ranges::find_if(statuses, [&](const ProcessStatus& status) {
    return status.role == Role::launcher && status.launcher == furthest->launcher;
  });
  if (winner == statuses.end()) return;
  std::set<std::uint64_t> losers;
  for (const ObservedStatus& status : statuses) {
    if (status.role == Role::launcher && status.generation > 0 && status.generation >= winner->generation &&
        status.launcher != winner->launcher && std::ranges::count(winner->evicted, status.index) > 0)
      losers.insert(status.launcher);
  }
  std::erase_if(statuses, [&](const ProcessStatus& status) { return losers.contains(status.launcher); });
}

/// In a shared folder, an evicted machine may live on or be resumed. Its ranks' numbers are now others'.
void drop_earlier_generations(Statuses& statuses) {
  std::uint64_t newest = 0;
  for (const ObservedStatus& status : statuses) {
    if (status.role == Role::rank && !status.is_absent) newest = std::max(newest, status.generation);
  }
  std::erase_if(statuses, [&](const ProcessStatus& status) { return status.generation < newest; });
}

/// Nor does it count again once the later generation has ended. A command that is only starting does, once
/// a machine of that generation has begun it; one that finds nobody in the folder removes the old statuses.
void drop_evicted(Statuses& statuses) {
  std::uint64_t newest = 0;
  for (const ObservedStatus& status : statuses) {
    if (status.role == Role::rank && status.epoch != 0) newest = std::max(newest, status.generation);
  }
  std::set<std::uint64_t> launchers;
  for (const ObservedStatus& status : statuses) {
    if (status.role == Role::launcher) launchers.insert(status.launcher);
  }
  const bool has_begun_anew = std::ranges::any_of(statuses, [&](const ProcessStatus& status) {
    return status.generation == newest && !launchers.contains(status.launcher);
  });
  std::erase_if(statuses, [&](const ProcessStatus& status) {
    const bool is_starting = status.role == Role::launcher && status.state != State::running;
    return status.generation < newest && !(is_starting && has_begun_anew);
  });
}

/// The processes of the commands that are going on, launchers first and ranks in order. A launcher vouches
/// for its ranks, also for one that it is about to restart, and takes them along when it dies. Ranks without
/// one vouch for each other.
Statuses current_of(Statuses statuses) {
  drop_evicted(statuses);
  std::set<std::uint64_t> commands;
  for (const ProcessStatus& status : statuses) {
    const bool vouches = status.role == Role::launcher || status.launcher == 0;
    if (vouches && status.alive && !has_ended(status.state)) commands.insert(status.launcher);
  }
  std::erase_if(statuses, [&](const ProcessStatus& status) { return !commands.contains(status.launcher); });
  drop_earlier_generations(statuses);
  std::sort(statuses.begin(), statuses.end(), [](const ProcessStatus& a, const ProcessStatus& b) {
    return std::pair(a.role, a.index) < std::pair(b.role, b.index);
  });
  return statuses;
}

std::vector<Machine> evicted_machines(const Statuses& statuses) {
  const auto knowledge = [](const ProcessStatus& status) {
    return std::tuple(status.role == Role::launcher, status.generation, status.evicted.size());
  };
  return statuses.empty() ? std::vector<Machine>()
                          : std::ranges::max_element(statuses, {}, knowledge)->evicted;
}

bool any_in(const Statuses& statuses, State state) {
  return std::any_of(statuses.begin(), statuses.end(), [&](const auto& one) { return one.state == state; });
}

/// Such a command leaves the last one's report in place.
bool has_failed_to_start(const Statuses& all) {
  const auto has_got_further = [](const ProcessStatus& status) {
    return status.epoch != 0 || status.state == State::stopped || status.was_refused;
  };
  return !all.empty() && std::ranges::none_of(all, has_got_further);
}

/// Whether only launchers are left, with nothing more to do than to see their ranks off.
bool is_over(const Statuses& current, bool reported) {
  bool a_rank_ended = false;
  for (const ProcessStatus& status : current) {
    if (status.role == Role::launcher && status.state != State::running) return false;
    if (status.role == Role::rank && status.alive && !has_ended(status.state)) return false;
    a_rank_ended |= has_ended(status.state);
  }
  return current.empty() || a_rank_ended || reported;
}

bool has_started(const ProcessStatus& rank) {
  return rank.state == State::running || (rank.state == State::waiting && rank.epoch != 0);
}

/// Whether `rank` has yet to join others that were running before it last wrote, and waits for nobody itself.
bool is_rebuilding(const ProcessStatus& rank, const Statuses& current) {
  return rank.state == State::building && rank.epoch == 0 && rank.waiting_for.empty() &&
         std::any_of(current.begin(), current.end(), [&](const ProcessStatus& other) {
           return other.role == Role::rank && has_started(other) && other.boot == rank.boot &&
                  other.written < rank.written;
         });
}

/// In a shared folder, each side of a cut names the other. The larger is believed, or else the one with the
/// first rank, which renews the witness. Gives the ranks of the others.
std::set<Rank> ranks_not_believed(const Statuses& current) {
  std::vector<const ProcessStatus*> waiting;
  std::map<Rank, unsigned> times_named;
  for (const ObservedStatus& status : current) {
    if (status.role != Role::rank || status.is_absent || has_ended(status.state) ||
        status.waiting_for.empty())
      continue;
    waiting.push_back(&status);
    for (const Rank rank : status.waiting_for) ++times_named[rank];
  }
  if (waiting.empty()) return {};
  const ProcessStatus& believed =
      *std::ranges::min(waiting, {}, [&](const ProcessStatus* status) { return times_named[status->index]; });
  std::set<Rank> others(believed.waiting_for.begin(), believed.waiting_for.end());
  others.erase(believed.index);
  return others;
}

void describe_live_run(const Statuses& current, RunStatus& run) {
  const Digest boot = this_boot();
  std::set<Rank> awaited;
  std::set<Rank> builders;
  const std::set<Rank> not_believed = ranks_not_believed(current);
  bool started = false;
  for (const ObservedStatus& status : current) {
    const bool is_rank = status.role == Role::rank;
    if (is_rank && can_signal(status, boot)) run.pids.push_back(status.pid);
    if (has_ended(status.state)) continue;
    if (is_rank && (status.is_absent || is_rebuilding(status, current))) {
      awaited.insert(status.index);
      continue;
    }
    if (!status.witness_away.empty()) run.witness_away = status.witness_away;
    if (!is_rank || !not_believed.contains(status.index))
      awaited.insert(status.waiting_for.begin(), status.waiting_for.end());
    if (is_rank && status.state == State::building) builders.insert(status.index);
    started |= is_rank && has_started(status);
  }
  if (any_in(current, State::failed)) {  // one rank's failure is the run's, though a paused one may linger
    run.state = State::failed;
    return;
  }
  // That some ranks take longer to build than others is no stop.
  if (!started && std::includes(builders.begin(), builders.end(), awaited.begin(), awaited.end()))
    awaited.clear();
  run.waiting_for.assign(awaited.begin(), awaited.end());
  const bool waiting = !awaited.empty() || any_in(current, State::waiting);
  run.state = waiting ? State::waiting : started ? State::running : State::building;
}

Step saved_step(const StoredSteps& stored, const std::optional<Ending>& ending) {
  return std::max(stored.saved, ending ? ending->last_saved_step : 0);
}

}  // namespace

Step saved_step_shown_by(const Path& folder) {
  const std::optional<Ending> ending = read_ending(folder);
  return saved_step(stored_steps(*make_system_disk(), folder), ending);
}

void look_anew_at_run(const Path& folder) {
  for (const Path& each :
       {plain_absolute(folder).parent_path(), folder, model_folder(folder), folder / "checkpoints"})
    forget_missing_names(each);
}

RunStatus read_run_status(const Path& folder) {
  look_anew_at_run(folder);
  Statuses all = observe_processes(folder);
  drop_losing_side(all);
  forget_missing_names(folder);  // Ranks that have ended have left a report.
  if (all.empty() && !has_manifest(folder)) throw InputError(fmt::format("{} holds no run", folder.string()));
  const std::optional<Ending> ending = read_ending(folder);

  RunStatus run;
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  run.last_saved_step = saved_step(stored, ending);
  if (stored.witness) run.witness = stored.witness->address;
  run.done_step = std::max(newest_done_step(all), run.last_saved_step);
  run.evicted = evicted_machines(all);

  if (const Statuses current = current_of(all); !is_over(current, ending.has_value())) {
    describe_live_run(current, run);
  } else if (ending) {
    run.state = ending->state == State::stopped && has_failed_to_start(all) ? State::failed : ending->state;
    run.done_step = std::max(run.done_step, ending->last_step);
    run.runaway = ending->runaway;
  } else {
    run.state = any_in(all, State::stopped) ? State::stopped : State::failed;
  }
  return run;
}

void require_saved_end(const Path& folder, const Manifest& manifest, Step last_step) {
  if (manifest.reference)
    throw InputError(folder.string() + ": a reference keeps no state or learned weights");
  const Ending ending = read_ending(folder).value_or(Ending());
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  if (stored.saved < ending.last_saved_step) {
    throw InputError(fmt::format(
        "{}: the file in record/ that says that step {} is saved is lost, which resume makes up for",
        folder.string(), ending.last_saved_step));
  }
  // In merged copies, the report and the duration may both be older than the record.
  const Step recorded_end = stored.recorded >= last_step ? stored.recorded : 0;
  if (stored.saved >= std::max(ending.last_step, recorded_end)) return;
  throw InputError(fmt::format(
      "{}: the run ended without a checkpoint, which resume with --checkpoint-every auto makes up for",
      folder.string()));
}

std::string doubt_about_duration(const Path& folder, const Manifest& manifest) {
  if (manifest.has_checksum || read_ending(folder)) return {};
  const std::string& duration = manifest.options.at("duration");
  if (manifest.revision == 0) {  // or a later command may have changed it
    const sim::Model model = sim::load_populations(model_folder(folder) / "model.toml");
    if (std::abs(model.last_step * model.step_ms - std::stod(duration)) < model.step_ms / 2) return {};
  }
  return fmt::format(
      "{} is from a release without checksums, and nothing confirms its duration of {} ms; give --duration",
      manifest_file(folder).string(), duration);
}

}  // namespace spikemux::launch
