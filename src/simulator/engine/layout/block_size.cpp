// Chooses between blocks of consecutive neurons and dealing them out one by one.
//
// All processes must choose alike, so it goes by the model and the options, and never by the machine. The
// costs are rough core-ns; journal/blocks.md has the measurements.
#include <cmath>

#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/engine/layout/feeds.hpp"
#include "simulator/engine/layout/input_geometry.hpp"
#include "simulator/engine/layout/patches.hpp"

namespace spikemux::sim {
namespace {

/// The sums of a window then fit half of a small second-level cache.
constexpr std::uint64_t usual_block = 1024;
/// A thread that would have so many gets blocks of twice the size, whose rows are longer.
constexpr std::uint64_t many_blocks = 8;
/// With longer intervals, those would not be one tile.
constexpr Step longest_interval_of_large_blocks = 15;
/// A smaller one would not repay the fixed costs of its update.
constexpr std::uint32_t smallest_block = 64;
/// No other process can help out, so each needs a fair sample of the areas.
constexpr std::uint64_t fewest_blocks_of_several_processes = 16;

// Of a delivery.
constexpr double ring_cost = 1.5;
constexpr double queue_cost = 3.3;
constexpr double handover_cost = 1.4;
/// A learning synapse's extra, where its targets' spikes do not stay in the first-level cache.
constexpr double far_history_cost = 2.5;
// Of a spike in a table.
constexpr double look_up_cost = 5;
constexpr double short_row_cost = 5;
constexpr double long_row_cost = 25;
constexpr double due_part_cost = 50;
// Of an interval.
constexpr double feed_cost = 30;
constexpr double block_cost = 1000;
constexpr double meeting_cost = 5000;  ///< For each worker. Sharing by target needs none.

std::uint64_t divide_up(std::uint64_t a, std::uint64_t b) { return (a + b - 1) / b; }

/// Each thread gets the same number of whole blocks.
std::uint32_t block_size_for(const Model& model, Rank processes, Thread threads) {
  const std::uint64_t per_thread = divide_up(model.neurons(), std::uint64_t{processes} * threads);
  const bool are_large =
      per_thread >= many_blocks * usual_block && model.interval_steps <= longest_interval_of_large_blocks;
  const std::uint64_t largest = are_large ? 2 * usual_block : usual_block;
  const std::uint64_t fewest = processes > 1 ? divide_up(fewest_blocks_of_several_processes, threads) : 1;
  return static_cast<std::uint32_t>(divide_up(per_thread, std::max(fewest, divide_up(per_thread, largest))));
}

/// What all processes together spend while each neuron fires once.
class Costs {
 public:
  Costs(const Model& model, Rank processes, const EngineOptions& options)
      : model_(model),
        grid_(model),
        limits_(options.delivery),
        processes_(processes),
        threads_(processes_ * options.threads),
        neurons_(static_cast<double>(model.neurons())),
        intervals_(1 / (usual_activity * model.interval_steps)) {}

  double one_by_one() const {
    double synapses = 0, learning = 0;
    for (const Projection& projection : model_.projections) {
      const double own = feed_of(model_, projection, projection.targets).synapses;
      synapses += own;
      learning += learns(model_.synapse_types[projection.type]) ? own : 0;
    }
    const Step delay = delay_reached(model_, processes_);
    // Beside learning rows and their targets' spikes, a ring leaves the caches a little sooner.
    const bool has_ring = ring_fits(delay, limits_.ring_bytes / 6 * (learning > synapses / 2 ? 5 : 6));
    const bool are_histories_near = neurons_ / threads_ <= (has_ring ? 4 : 1) * usual_block;
    const double by_target = of_rows(neurons_ * threads_, synapses) +
                             synapses * (has_ring ? ring_cost : queue_cost) +
                             (are_histories_near ? 0 : learning * far_history_cost);
    const double by_source = of_rows(neurons_ * processes_, synapses) +
                             synapses * (queue_cost + handover_cost) + learning * far_history_cost +
                             threads_ * intervals_ * meeting_cost;
    return std::min(by_target, by_source);
  }

  double in_blocks(std::uint32_t size) const {
    if (grid_.has_doubles()) return infinity;  // Such a weight goes through a queue in three parts.
    const Step near = near_delay(model_);
    const bool has_rings = ring_fits(near, limits_.block_ring_bytes());
    double cost = intervals_ * (threads_ * meeting_cost + neurons_ / size * block_cost);
    double short_rows = 0, in_short_rows = 0, extra_if_pooled = 0;
    for (const Projection& projection : model_.projections) {
      const Feed feed = feed_of(model_, projection, {projection.targets.first, size});
      if (feed.synapses == 0) continue;
      const double due = feed.mean_part_due(model_.interval_steps);
      const bool is_kept =
          !has_rings && !has_trace(model_.synapse_types[projection.type]) && due >= limits_.shortest_part_due;
      const double each = has_rings && feed.max_delay <= near ? ring_cost
                          : is_kept                           ? ring_cost + due_part_cost / due
                                                              : queue_cost;
      const double blocks = std::max(1.0, 1.0 * projection.targets.size / size);
      const double rows = blocks * (feed.sources.end - feed.sources.first), synapses = blocks * feed.synapses;
      cost += synapses * each + blocks * intervals_ * feed_cost;
      const double extra =
          synapses * (queue_cost - each + handover_cost +
                      (learns(model_.synapse_types[projection.type]) ? far_history_cost : 0));
      if (extra >= rows * limits_.own_row_ns) {
        cost += of_rows(rows, synapses);
        continue;
      }
      short_rows += rows;
      in_short_rows += synapses;
      extra_if_pooled += extra;
    }
    const double pooled_rows = neurons_ * processes_;
    return cost + std::min(of_rows(short_rows, in_short_rows),
                           of_rows(pooled_rows, in_short_rows) + extra_if_pooled);
  }

 private:
  static double of_rows(double look_ups, double synapses) {
    return look_ups * look_up_cost + std::min(look_ups * long_row_cost, synapses * short_row_cost / 2);
  }
  bool ring_fits(Step steps, std::size_t bytes) const {
    return 2.0 * steps * neurons_ / threads_ * static_cast<double>(InputGeometry::cell_bytes(grid_)) <=
           static_cast<double>(bytes);
  }

  const Model& model_;
  InputGrid grid_;
  DeliveryLimits limits_;
  double processes_;
  double threads_;  // of all processes
  double neurons_;
  double intervals_;
};

std::uint32_t choose_block_size(const Model& model, Rank processes, const EngineOptions& options) {
  if (options.compression == Compression::off) return 1;
  if (options.delivery.block_neurons > 0) return options.delivery.block_neurons;
  const auto for_drawing = block_size_for_drawing(model, std::uint64_t{processes} * options.threads);
  if (for_drawing && options.sharing == Sharing::automatic)
    return options.always_blocks || !is_better_stored(model) ? *for_drawing : 1;
  const std::uint32_t size = block_size_for(model, processes, options.threads);
  if (options.always_blocks) return size;
  if (options.sharing != Sharing::automatic || size < smallest_block ||
      patches_pay(model, processes, options.threads))
    return 1;
  const Costs costs(model, processes, options);
  constexpr double margin = 0.9;
  return costs.in_blocks(size) < margin * costs.one_by_one() ? size : 1;
}

}  // namespace

Placement EngineOptions::placement(const Model& model, Rank processes) const {
  if (moved) return *moved;
  if (const std::uint32_t size = choose_block_size(model, processes, *this); size > 1) {
    return shares.empty() ? Placement::blocks(model.neurons(), processes, size)
                          : Placement::blocks(model.neurons(), shares, size);
  }
  const Placement dealt = in_turn(model, processes, shares);
  return patches_pay(model, processes, threads) ? in_patches(model, dealt) : dealt;
}

}  // namespace spikemux::sim
