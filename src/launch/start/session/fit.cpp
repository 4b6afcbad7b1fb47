#include "launch/start/session/fit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "launch/folder/files/room.hpp"
#include "launch/rehearsal/disk_need.hpp"
#include "launch/status/console.hpp"
#include "launch/system/cores.hpp"
#include "launch/system/limits.hpp"
#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/plan/plan.hpp"
#include "simulator/model/by_source.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::launch {
namespace {

constexpr double least_neurons_per_thread = 1000;
/// At a usual rate, so many synapses take as long as one neuron.
constexpr double synapses_per_neuron = 500;
/// Limits on a rank's memory with --shares auto: against an equal share's, and against its part of the
/// machine's.
constexpr double most_growth = 1.5;
constexpr double most_of_memory = 0.85;
/// A live move takes more, but only for some seconds.
constexpr double most_of_memory_in_a_move = 0.9;

/// A launcher's ranks share its cores. A rank without one may be bound to cores of its own.
unsigned cores_per_rank(Rank processes, const Group& group) {
  const unsigned usable = usable_core_count();
  const unsigned shared = group.role == Role::launcher ? usable : std::thread::hardware_concurrency();
  return std::clamp(shared / group.ranks_here(processes), 1U, usable);
}

std::vector<Rank> ranks_of(const Group& group, const Settings& settings) {
  const Machines members = Machines::in_blocks(std::vector<std::string>(group.members), settings.processes);
  return {members.ranks_on(group.member).begin(), members.ranks_on(group.member).end()};
}

/// How many processes as large as the largest this machine's ranks come to. Those of other members on it are
/// taken to be like this member's.
double load_here(const sim::Model& model, const Settings& settings, const Group& group) {
  const double ranks = group.ranks_here(settings.processes);
  if (settings.engine.shares.empty()) return ranks;
  const Placement placement = settings.engine.placement(model, settings.processes);
  const std::vector<Rank> own = ranks_of(group, settings);
  double neurons = 0;
  for (const Rank rank : own) neurons += placement.count_on(rank) * ranks / static_cast<double>(own.size());
  return std::min(neurons, static_cast<double>(placement.sources())) / placement.largest_count();
}

sim::Plan largest_plan(const sim::Model& model, const Settings& settings, const Group& group) {
  const Worker workers =
      workers_for(settings.engine.threads, cores_per_rank(settings.processes, group), settings.workers);
  return sim::plan(model, settings.processes, workers, settings.engine, typical_rate_hz);
}

/// Of all ranks on this machine.
double memory_here(const sim::Model& model, const Settings& settings, const Group& group) {
  const sim::Plan plan = largest_plan(model, settings, group);
  const double holders = group.role == Role::launcher ? 1 : group.ranks_here(settings.processes) / 2.0;
  return (plan.peak_rss - plan.inherited_bytes) * load_here(model, settings, group) +
         holders * plan.inherited_bytes;
}

int most_percent_by_room(const sim::Model& model, const Settings& settings, const Group& group,
                         const Path& folder) {
  const Rank here = group.ranks_here(settings.processes);
  const bool is_launcher = group.role == Role::launcher;
  const Machine machines = is_launcher ? group.members : (settings.processes + here - 1) / here;
  // Other launchers on this machine may use the same disk.
  const double own_part = is_launcher ? static_cast<double>(ranks_of(group, settings).size()) / here : 1;
  const ShareLimit limit(model, settings, machines, model.is_branch);
  // What looks spare in a budget may be meant for the steps that a later command keeps.
  if (settings.disk_budget && settings.keep_every_ms > 0) return limit.percent_in(0);
  const auto percent_in = [&](double room) {
    return limit.percent_in(settings.disk_budget ? std::min(room, static_cast<double>(*settings.disk_budget))
                                                 : room);
  };
  const double free = own_part * static_cast<double>(free_bytes(folder));
  // Measuring a folder takes a request for each file.
  if (percent_in(free) == percent_in(sim::infinity)) return percent_in(free);
  return percent_in(free + static_cast<double>(make_system_disk()->used_bytes(folder / "checkpoints")));
}

/// Empty unless the model would fit if its synapses were drawn at each spike.
std::string advice_to_draw(sim::Model model, Settings settings, const Group& group, double usable) {
  const sim::EngineOptions usual;
  const bool stores_all = std::exchange(settings.engine.sharing, usual.sharing) != usual.sharing ||
                          settings.engine.compression == Compression::off;
  settings.engine.compression = usual.compression;
  sim::wire_by_source(model);
  settings.engine.always_blocks |= sim::is_better_stored(model);
  const double needed = memory_here(model, settings, group);
  if (needed > usable || std::ranges::none_of(model.projections, &sim::Projection::by_source)) return {};
  return fmt::format(
      ". It would need {} if its static synapses were drawn at each spike, which gives another network for "
      "the "
      "same seed: put `wiring = \"by-source\"` under [simulation], or give a script `--wiring by-source`{}{}",
      size_text(needed), stores_all ? ", and leave out --sharing and --compression" : "",
      settings.engine.always_blocks ? "; then give `--sharing by-block`" : "");
}

}  // namespace

Thread default_threads(const sim::Model& model, Rank processes, const Group& group) {
  auto neurons = static_cast<double>(model.neurons());
  for (const sim::Projection& projection : model.projections)
    neurons += sim::bounds_of(model, projection).expected_connections / synapses_per_neuron;
  const double worthwhile = neurons / processes / least_neurons_per_thread;
  const auto by_cores =
      static_cast<Thread>(std::clamp<double>(worthwhile, 1, cores_per_rank(processes, group)));
  return std::min(group.threads.value_or(by_cores), max_threads);
}

std::string find_misfit(const sim::Model& model, const Settings& settings, const Group& group) {
  const auto usable = static_cast<double>(usable_memory_bytes());
  const double needed = memory_here(model, settings, group);
  if (needed <= usable) return {};
  return fmt::format(
      "the model is too large for this machine's memory: its {} neurons and their synapses need about {} in "
      "{} of {} processes here, and there are {}; `spikemux plan` shows what other layouts need{}",
      model.neurons(), size_text(needed), group.ranks_here(settings.processes), settings.processes,
      size_text(usable), advice_to_draw(model, settings, group, usable));
}

void check_memory(const sim::Model& model, const Path& model_file, const Settings& settings,
                  const Group& group) {
  const std::string misfit = find_misfit(model, settings, group);
  if (!misfit.empty()) throw InputError(model_file.string() + ": " + misfit);
}

void check_budget(const sim::Model& model, const Settings& settings) {
  const double bytes = stored_edge_bytes(model);
  if (!settings.disk_budget || bytes < static_cast<double>(*settings.disk_budget)) return;
  throw InputError(
      fmt::format("--disk-budget is too small even for the {} of the model's edge files; `spikemux plan` "
                  "tells what the run needs",
                  size_text(bytes)));
}

LargestShare largest_share(const sim::Model& model, const Settings& settings, const Group& group,
                           const Path& folder) {
  if (!settings.balances || group.members == 1) return {};
  const double allowed = std::min(
      most_growth * largest_plan(model, settings, group).peak_rss,
      most_of_memory * static_cast<double>(usable_memory_bytes()) / group.ranks_here(settings.processes));
  const double others = settings.processes - 1;
  Settings trial = settings;
  const auto fits = [&](double share) {
    trial.engine.shares.assign(settings.processes, (settings.processes - share) / others);
    trial.engine.shares.front() = share;
    try {
      return largest_plan(model, trial, group).peak_rss <= allowed;
    } catch (const InputError&) {  // so large a share passes a limit of the engine
      return false;
    }
  };
  const int by_room = most_percent_by_room(model, settings, group, folder);
  int fitting = 100;
  for (int too_large = by_room + 1; too_large > fitting + 1;) {
    const int percent = (fitting + too_large) / 2;
    (fits(percent / 100.0) ? fitting : too_large) = percent;
  }
  return {fitting / 100.0, by_room / 100.0};
}

double largest_live_share(const sim::Model& model, const Settings& settings, const Group& group) {
  if (!settings.balances || group.members == 1) return 0;
  const sim::Plan plan = largest_plan(model, settings, group);
  // No checkpoint is under way at the peak, when the rank has its engine and all of its items.
  const double needed = plan.peak_rss -
                        static_cast<double>(held_item_bytes(static_cast<std::uint64_t>(plan.weight_bytes))) +
                        2 * plan.checkpoint_bytes - plan.weight_bytes;
  return most_of_memory_in_a_move * static_cast<double>(usable_memory_bytes()) /
         group.ranks_here(settings.processes) / needed;
}

}  // namespace spikemux::launch
