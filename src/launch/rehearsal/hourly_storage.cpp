#include "launch/rehearsal/hourly_storage.hpp"

#include <algorithm>

#include "simulator/engine/plan/recording_bytes.hpp"
#include "spikemux/save_times.hpp"

namespace spikemux::launch {
namespace {

using Replayable = CheckpointPolicy::Replayable;
using When = CheckpointPolicy::When;

constexpr double hour_s = 3600;
/// A file is created, synced, renamed, checked and removed. A process checks its right once for a save, and
/// one on each disk sees to the folders and the mark.
constexpr double calls_of_a_file = 5;
constexpr double calls_of_a_process = 3;
constexpr double calls_of_a_disk = 190;
/// With its share of the merging.
constexpr double calls_of_a_segment = 40;
constexpr double segment_bytes = 8e6;
/// Up to this, a whole checkpoint counts as cheap.
constexpr double most_cheap_bytes = 135e6;
constexpr double most_links = 16;
/// The most of a simulation's time that its replay takes, with the usual rules.
constexpr double replay_share = 0.6;

/// What one process stores in an hour, with the copies.
struct Stored {
  double files = 0;
  double bytes = 0;

  void add(double count, double size) {
    files += count;
    bytes += count * size;
  }
};

Stored stored_states(const Settings& settings, const CheckpointPolicy& policy, const sim::Plan& plan,
                     Machine disks, double saves, double model_ms) {
  Stored stored;
  const bool is_automatic = settings.weights == Replayable::automatic;
  const bool are_whole = settings.weights == Replayable::copied || settings.checkpoints_per_cycle == 1 ||
                         plan.weight_bytes <= (is_automatic ? most_cheap_bytes : 0);
  if (are_whole) {
    stored.add(saves * (disks > 3 ? 3 : std::min(disks, 2U)), plan.checkpoint_bytes);
    return stored;
  }
  stored.add(saves * std::min(disks, 2U), plan.brief_bytes());
  // A slice is half a cycle old on average.
  const auto cycles_for = [&](Duration replay) {
    return std::min(saves, hour_s * replay_share / (2 * to_seconds(replay)));
  };
  const auto add_links = [&](double copies, double cycles, double links_of_a_cycle) {
    const double links = std::min(saves, cycles * links_of_a_cycle);
    if (links > 0) stored.add(copies * links, plan.weight_bytes * cycles / links + plan.link_bytes());
  };
  if (settings.weights_every_ms > 0) {
    add_links(2, std::min(saves, model_ms / settings.weights_every_ms), most_links);
    return stored;
  }
  if (!is_automatic) {
    add_links(2, saves / settings.checkpoints_per_cycle, settings.checkpoints_per_cycle);
    return stored;
  }
  const double sent = cycles_for(longest_replay_on(policy, disks, {}));
  add_links(2, sent, most_links);
  const double all = cycles_for(quick_replay({}, shortest_period(policy)));
  if (disks > 1) add_links(1, all - sent, most_links);
  return stored;
}

}  // namespace

HourlyStorage hourly_storage(const sim::Model& model, const Settings& settings, const sim::Plan& plan,
                             const DiskUse& use, double real_time_factor) {
  const CheckpointPolicy policy = checkpoint_policy(settings, model.step_ms);
  const double model_ms = 1000 * hour_s / real_time_factor;
  double saves = 0;
  if (policy.when == When::automatic) saves = hour_s / to_seconds(shortest_period(policy));
  if (policy.when == When::periodic)
    saves = model_ms / (std::max(policy.period, model.interval_steps) * model.step_ms);
  Settings saving = settings;
  if (!sim::can_replay(model)) saving.weights = Replayable::copied;
  const Stored own = stored_states(saving, policy, plan, use.disks, saves, model_ms);

  const double duration_ms = model.last_step * model.step_ms;
  const double record =
      duration_ms > 0 ? sim::stored_record_bytes(model, use.rate_hz) * model_ms / duration_ms : 0;
  const double records = use.disks > 3 ? 3 : 2;
  return {real_time_factor, settings.processes * own.bytes + records * record,
          settings.processes * (own.files * calls_of_a_file + saves * calls_of_a_process) +
              saves * use.disks * calls_of_a_disk + records * record / segment_bytes * calls_of_a_segment};
}

}  // namespace spikemux::launch
