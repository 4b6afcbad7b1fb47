#include "simulation/world.hpp"

#include "simulation/faults.hpp"
#include "simulation/histories/history.hpp"

namespace spikemux::simulation {
namespace {

/// More than all faults and their timeouts take together.
constexpr Duration time_limit = 600s;

/// In the seeds from this one on, all models learn, and have slices. Every second one loses racks.
constexpr std::uint64_t first_seed_with_slices = 1'000'000'000;

/// From this one on they also keep shards on eight or more machines, and most faults meet a move of those.
constexpr std::uint64_t first_seed_with_shards = 1'500'000'000;

/// In each half of a billion, the seeds from this one on have long records.
constexpr std::uint64_t first_seed_with_long_records = 250'000'000;

/// In each quarter of a billion with slices, the seeds from this one on make live moves.
constexpr std::uint64_t first_seed_with_live_moves = 125'000'000;

/// Before those, the seeds from this one on are changed from outside.
constexpr std::uint64_t first_seed_with_changes = 100'000'000;

/// Before those and in the same place elsewhere, the seeds from this one on keep steps.
constexpr std::uint64_t first_seed_with_kept_steps = 50'000'000;

/// The seeds from this one on are histories of machines that are replaced and come back.
constexpr std::uint64_t first_seed_of_histories = 2'000'000'000;

Model draw_model(std::uint64_t seed, Chance& chance) {
  Model model = Model::draw(chance);
  if (seed >= first_seed_with_slices) model.is_replayable = model.has_slices = true;
  model.has_racks = model.has_slices && seed % 2 == 0;
  model.has_shards = seed >= first_seed_with_shards;
  model.has_long_record = seed % (2 * first_seed_with_long_records) >= first_seed_with_long_records;
  model.has_live_moves =
      model.has_slices && seed % (2 * first_seed_with_live_moves) >= first_seed_with_live_moves;
  model.has_changes = model.has_slices && !model.has_live_moves &&
                      seed % (2 * first_seed_with_live_moves) >= first_seed_with_changes;
  const std::uint64_t in_eighth = seed % first_seed_with_live_moves;
  model.keeps_steps = in_eighth >= first_seed_with_kept_steps && in_eighth < first_seed_with_changes;
  return model;
}

struct World {
  World(std::uint64_t seed, StackPool& stacks, Detail detail)
      : timeline(seed, stacks, detail), model(draw_model(seed, timeline.chance())) {}

  Timeline timeline;
  Model model;
  Checker checker{timeline, model};
  Network network{timeline};
  Cluster cluster{timeline, network, checker, model,
                  [this](Process& process, Stage stage) { faults.on_stage(process, stage); }};
  Onlooker onlooker{timeline, checker, cluster};
  Faults faults{timeline, network, checker, cluster, onlooker};
};

}  // namespace

Outcome simulate(std::uint64_t seed, StackPool& stacks, Detail detail) {
  if (seed >= first_seed_of_histories) return play_history(seed, stacks, detail);
  World world(seed, stacks, detail);
  Timeline& timeline = world.timeline;
  timeline.after(time_limit, [&] { timeline.fail("stop: the faults have ended, but the run does not"); });
  timeline.run();
  return {timeline.violation(), timeline.history(), world.faults.struck(), world.onlooker.outages_judged(),
          timeline.now()};
}

}  // namespace spikemux::simulation
