#include "simulator/engine/plan/plan.hpp"

#include <cmath>
#include <map>
#include <tuple>

#include "simulator/dynamics/groups/neuron_group.hpp"
#include "simulator/dynamics/learning/modulation.hpp"
#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/input/double_weights.hpp"
#include "simulator/engine/input/pending_input.hpp"
#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/engine/layout/patches.hpp"
#include "simulator/engine/neurons/source_traces.hpp"
#include "simulator/engine/neurons/spikes_in_flight.hpp"
#include "simulator/engine/plan/block_plan.hpp"
#include "simulator/engine/plan/fullest.hpp"
#include "simulator/engine/plan/individual_bytes.hpp"
#include "simulator/engine/plan/model_bytes.hpp"
#include "simulator/engine/plan/recording_bytes.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/engine/state/normalizing.hpp"
#include "simulator/model/members.hpp"
#include "simulator/model/projection_space.hpp"
#include "simulator/replay/replay_targets.hpp"

namespace spikemux::sim {
namespace {

/// The program, its libraries and its connections, and each worker's stack and scratch space.
constexpr double process_bytes = 15e6;
constexpr double worker_bytes = 0.5e6;
/// A worker's StdpKernel.
constexpr double learner_bytes = 0.9e6;
/// Measured: a neuron's place in lists and in a checkpoint's index.
constexpr double listed_neuron_bytes = 48;
/// A spike in its worker's list, the process's, the record's and those in flight, which all grow by doubling.
constexpr double fired_spike_bytes = 2 * (3 * sizeof(Spike) + sizeof(Volley));
/// A row of an edge file, while the file is being read and afterwards.
constexpr double read_edge_bytes = 34;
constexpr double kept_edge_bytes = 10;
/// A neuron's learned weights are saved in one piece: as a list, as its item, and in the file's block.
constexpr double saved_list_bytes = 3 * sizeof(double);
/// Measured: the buffers of a save with many weights.
constexpr double most_saving_bytes = 5e6;
/// A spike history holds a horizon after each source's last spike, and no plan can know when those are.
constexpr double history_s = 2;

/// A step of a modulator's table in an item, and in a vector that grows by doubling.
constexpr double saved_point_bytes = 2 * sizeof(double);
constexpr double held_point_bytes = 2 * sizeof(Modulation::Point);

/// In a BriefInput: a neuron's head, the head and checksum of each port, and a difference with its key.
constexpr double brief_neuron_bytes = 3;
constexpr double brief_port_bytes = 6;
constexpr double difference_bytes = 7;

/// A type, and a range of sources.
using Group = std::tuple<SynapseType, SourceId, std::uint32_t>;

/// The chance that a projection leads from one of its sources to none of `parts` equal parts of its targets.
double miss_chance(const Projection& projection, double connections, double parts) {
  const double reached_parts = std::min<double>(parts, target_count(projection));
  const double per_part = connections / source_count(projection) / reached_parts;
  const double targets = target_count(projection) / reached_parts;
  double miss = 0;
  if (projection.rule == Rule::one_to_one) {
    miss = 1 - per_part;
  } else if (projection.rule == Rule::from_file) {
    miss = std::exp(-per_part);
  } else {
    const bool repeats = projection.allow_multapses && (projection.rule == Rule::fixed_indegree ||
                                                        projection.rule == Rule::fixed_outdegree ||
                                                        projection.rule == Rule::fixed_total_number);
    miss = repeats ? std::exp(-per_part) : std::pow(std::max(0.0, 1 - per_part / targets), targets);
  }
  const double share_of_sources = static_cast<double>(source_count(projection)) / projection.sources.size;
  return 1 - (1 - miss) * share_of_sources * reached_parts / parts;
}

/// The entries that all processes get if every neuron fires once.
double entries_of_all_sources(const Model& model, Rank processes, double patches, const RowTypes& row_types,
                              const EngineOptions& options) {
  const bool off = options.compression == Compression::off;
  const double parts = static_cast<double>(processes) * (off ? options.threads : 1);
  std::map<Group, double> misses, in_reach;
  for (const Projection& projection : model.projections) {
    const double connections = bounds_of(model, projection).expected_connections;
    if (connections == 0) continue;
    const Group group{off ? row_types.of(projection) : 0, projection.sources.first, projection.sources.size};
    misses.try_emplace(group, 1).first->second *= miss_chance(projection, connections, parts);
    in_reach[group] = std::max(in_reach[group], share_heard(model, projection, patches));
  }
  double entries = 0;
  for (const auto& [group, miss] : misses)
    entries += std::get<2>(group) * std::min(1 - miss, in_reach[group]) * parts;
  return entries;
}

/// What the fullest process's synapses add up to.
struct Census {
  std::vector<FanOut> fan_outs;
  std::vector<SynapseType> types;  // of each fan-out
  std::vector<double> by_port;     // synapses
  double on_all_processes = 0;
  double synapses = 0;
  double learning = 0;
  double from_files = 0;
  double bytes_of_drawn = 0;
  double delay_steps = 0;       // summed over synapses
  double fleeting_steps = 0;    // the same for those that do not keep what they have delivered
  double learning_squares = 0;  // the squares of the learning ones' delays
  double queued_items = 0;      // if a spike passes each synapse
  double item_steps = 0;        // their delays' sum

  Census(const Model& model, std::span<const double> by_projection, const RowTypes& row_types,
         const InputGrid& grid, double patches, bool draws)
      : by_port(ports_of(model)) {
    std::map<Group, FanOut> groups;
    for (std::size_t index = 0; index < by_projection.size(); ++index) {
      const Projection& projection = model.projections[index];
      const double connections = by_projection[index];
      on_all_processes += bounds_of(model, projection).expected_connections;
      if (connections == 0) continue;
      if (draws && projection.by_source) {
        bytes_of_drawn +=
            drawn_bytes(projection, connections / bounds_of(model, projection).expected_connections *
                                        projection.targets.size);
      } else {
        FanOut& group = groups[{row_types.of(projection), projection.sources.first, projection.sources.size}];
        group.sources =
            std::max(group.sources, projection.sources.size * share_heard(model, projection, patches));
        group.connections += connections;
      }
      synapses += connections;
      by_port[port_of(projection.receptor)] += connections;
      learning += connections * learned_doubles(model.synapse_types[projection.type]);
      if (projection.rule == Rule::from_file) from_files += connections;
      const double delay = mean_delay_steps(model, projection);
      delay_steps += connections * delay;
      if (!can_pass_again(model.synapse_types[projection.type])) fleeting_steps += connections * delay;
      if (learns(model.synapse_types[projection.type])) learning_squares += connections * delay * delay;
      const double items = connections * (grid.has_doubles(projection.type) ? parts_of_a_double : 1);
      queued_items += items;
      item_steps += items * delay;
    }
    for (const auto& [group, fan_out] : groups) {
      fan_outs.push_back(fan_out);
      types.push_back(std::get<0>(group));
    }
  }
};

struct TypeSize {
  double synapses = 0;
  double rows = 0;
};

/// By row type. `settings` name a sharing.
std::vector<TypeSize> sizes_by_type(const Census& census, const ExchangeOptions& settings, Worker workers) {
  std::map<SynapseType, std::vector<FanOut>> by_type;
  for (std::size_t i = 0; i < census.fan_outs.size(); ++i)
    by_type[census.types[i]].push_back(census.fan_outs[i]);
  std::vector<TypeSize> sizes(settings.synapse_types);
  for (const auto& [type, fan_outs] : by_type) {
    for (const FanOut& fan_out : fan_outs) sizes[type].synapses += fan_out.connections;
    sizes[type].rows = Exchange::predict(settings, workers, fan_outs, 0).rows;
  }
  return sizes;
}

/// Moves the pool's share of each type's synapses to its pooled part.
void split_sizes(const BlockPlan& blocks, const RowTypes& row_types, std::span<TypeSize> sizes) {
  for (SynapseType type = 0; type < sizes.size(); ++type) {
    const auto [synapses, sources] = blocks.types[type];
    const SynapseType whole = row_types.whole_of(type);
    sizes[type].rows = sources;
    if (type == whole || synapses == 0) continue;
    sizes[type].synapses = sizes[whole].synapses * synapses / (synapses + blocks.types[whole].synapses);
    sizes[whole].synapses = std::max(0.0, sizes[whole].synapses - sizes[type].synapses);
  }
}

/// The synapses' arrays, as used and with the rest of their last huge pages.
struct StoreBytes {
  double used = 0;
  double held = 0;

  StoreBytes(const Model& model, const RowTypes& row_types, const InputGrid& grid,
             const InputGeometry& geometry, std::span<const TypeBounds> bounds,
             std::span<const TypeSize> sizes) {
    for (SynapseType type = 0; type < sizes.size(); ++type) {
      const SynapseTypeSpec& spec = model.synapse_types[row_types.model_type(type)];
      for (const double bytes : SynapseStore::predict_bytes(
               spec, RecordFormat(spec, bounds[type], grid, geometry), sizes[type].synapses, sizes[type].rows,
               grid.has_doubles(row_types.model_type(type)))) {
        used += bytes;
        held += static_cast<double>(large_array_footprint(static_cast<std::size_t>(std::min(bytes, 1e19))));
      }
    }
  }
};

/// Rice-coded gaps between a sender's spikes take about this much.
double bytes_per_entry(double spikes_per_step, Compression compression) {
  if (compression == Compression::off) return sizeof(std::uint64_t);
  return spikes_per_step > 0 ? (std::max(0.0, -std::log2(spikes_per_step)) + 1.5) / 8 : 0;
}

/// The steps in the tables of all modulators. Every process holds them, and their transmitters' items too.
double tabulated_steps(const Model& model) {
  const auto types = std::ranges::count_if(
      model.synapse_types, [](const SynapseTypeSpec& type) { return type.transmitter.has_value(); });
  return static_cast<double>(types) * (std::min(model.last_step, Modulation::period) + 1);
}

/// What a replay holds beside the engine, for so many targets and heard sources.
double replay_bytes(const Model& model, double targets, double sources, double rate_hz) {
  const double spikes_per_step = rate_hz * model.step_ms / 1000;
  // A gap of 128 steps or more takes a second byte.
  const double spike_bytes = 1 + std::exp(-128 * spikes_per_step);
  const double all = spikes_per_step * model.last_step;
  const double of_turn = std::min(all, train_bytes_at_once / spike_bytes);
  const double earlier = std::min(all - of_turn, rate_hz * history_s);
  // The history has a turn's spikes until it is trimmed, and the next turn's are gathered meanwhile.
  return targets * (ReplayTargets::predict_bytes(model, earlier + of_turn) +
                    SpikeHistory::predict_bytes(model, of_turn) - SpikeHistory::predict_bytes(model, 0)) +
         2 * sources * (sizeof(void*) + 1 + of_turn * spike_bytes);
}

/// Pending input is summed apart for each sign.
double signs_of_weights(const Model& model) {
  const auto inhibits = [&](const Projection& each) { return bounds_of(model, each).weights.low < 0; };
  return std::ranges::any_of(model.projections, inhibits) ? 2 : 1;
}

}  // namespace

Plan plan(const Model& model, Rank processes, Worker workers, const EngineOptions& options, double rate_hz) {
  const Placement placement = options.placement(model, processes);
  const std::uint32_t most_neurons = placement.largest_count();
  const double neurons = most_neurons;
  // As if all processes were like the largest.
  const double parts = options.shares.empty() ? processes : static_cast<double>(model.neurons()) / neurons;
  const double spikes_per_step = rate_hz * model.step_ms / 1000;
  const double firing_share = spikes_per_step * model.interval_steps;
  const RowTypes row_types(model, options, false, placement, workers);
  const InputGrid grid(model);
  const Fullest fullest = find_fullest(model, placement, parts);
  const double patches =
      placement.block_size() == 1 && patches_pay(model, processes, options.threads) ? processes : 1;
  const Census census(model, fullest.synapses, row_types, grid, patches, placement.block_size() > 1);
  ExchangeOptions settings = exchange_options(model, placement, workers, row_types, options);
  ExchangeForecast exchange = Exchange::predict(settings, workers, census.fan_outs, firing_share);
  double burst_exchange_bytes =
      Exchange::predict(settings, workers, census.fan_outs, std::max(1.0, firing_share)).buffer_bytes;
  settings.sharing = exchange.sharing;

  const PortCounts ports(model);
  const Step near = near_delay(model);
  const double ring_allowance = drawn_queue_bytes(model);
  const auto process_for = [&](Step longest_delay) {
    return InputGeometry::Process{
        Share::largest(most_neurons, placement.block_size(), even_threads(options, workers), workers),
        workers,
        model.interval_steps,
        longest_delay,
        ports,
        placement.block_size(),
        near,
        ring_allowance};
  };
  const auto geometry_for = [&](Step longest_delay) {
    return InputGeometry(process_for(longest_delay), exchange.sharing, grid, options.delivery);
  };
  InputGeometry geometry = geometry_for(delay_bound(model));
  // A run goes by the delays that it has drawn. If they stay short, it may have rings, which take more than
  // queues.
  Step ring_steps = delay_reached(model, parts);
  while (ring_steps < geometry.max_delay && geometry_for(ring_steps + 1).is_direct) ++ring_steps;
  const InputGeometry shorter = geometry_for(ring_steps);
  std::vector<TypeBounds> bounds = bounds_by_type(model, row_types);
  std::vector<TypeSize> sizes = sizes_by_type(census, settings, workers);
  const auto input_bytes = [&](double queued) {
    double bytes = 0;
    for (const double synapses : census.by_port) {
      bytes += PendingInput::predict_bytes(geometry, grid, workers, synapses,
                                           synapses > 0 ? synapses / census.synapses * queued : 0);
    }
    return bytes;
  };
  const double ring_bytes =
      shorter.is_direct ? ports.most * PendingInput::predict_bytes(shorter, grid, workers, 0, 0) : 0;
  const double pending = census.delay_steps * spikes_per_step;
  // Queues are longest just before an update, by half an interval's deliveries.
  double queued = census.item_steps * spikes_per_step + census.queued_items * firing_share / 2;
  const double second_input_bytes = census.learning > 0 ? std::max(input_bytes(queued), ring_bytes) : 0;
  double entries = entries_of_all_sources(model, processes, patches, row_types, options);
  double next_input_bytes = 0;
  if (placement.block_size() > 1) {
    const BlockPlan blocks(model, row_types, process_for(geometry.max_delay), options, placement,
                           fullest.rank);
    exchange.table_bytes = blocks.index_bytes;
    exchange.setup_bytes = blocks.counter_bytes;
    exchange.buffer_bytes = blocks.buffer_bytes(firing_share);
    burst_exchange_bytes = blocks.buffer_bytes(std::max(1.0, firing_share));
    split_sizes(blocks, row_types, sizes);
    narrow_delays(blocks.all_feeds, bounds);
    geometry.has_pool = blocks.has_pool;
    queued *= blocks.queued_share;
    if (processes > 1 && geometry.adds_ahead(census.synapses, options.delivery))
      next_input_bytes = ports.most * PendingInput::predict_next_input_bytes(geometry, grid);
    entries = blocks.heard_sources * processes;
  }
  const StoreBytes stores(model, row_types, grid, geometry, bounds, sizes);
  const double traces = SourceTraces::predict_count(model) / parts;

  const IndividualBytes individual(model, fullest.synapses);

  Plan result{.synapses = census.on_all_processes,
              .synapse_bytes = stores.used + census.bytes_of_drawn + individual.arrays,
              .table_bytes = exchange.table_bytes,
              .buffer_bytes = exchange.buffer_bytes};
  const double histories = census.learning > 0 ? neurons : 0;
  result.neuron_bytes =
      NeuronGroup::predict_bytes(model, neurons / static_cast<double>(model.neurons()), options.threads) +
      std::max(input_bytes(queued), ring_bytes) + next_input_bytes +
      histories * SpikeHistory::predict_bytes(model, rate_hz * history_s) +
      Normalizing::predict_bytes(model, histories, workers);
  result.burst_buffer_bytes = burst_exchange_bytes + input_bytes(census.queued_items + queued) -
                              input_bytes(0) + neurons * fired_spike_bytes;

  double heard = 0;
  for (SynapseType type = 0; type < sizes.size(); ++type)
    heard += learns(model.synapse_types[row_types.model_type(type)]) ? sizes[type].rows : 0;
  heard = std::min(heard + histories, static_cast<double>(model.neurons()));
  const double saving_or_replaying = std::max(
      second_input_bytes +
          static_cast<double>(held_item_bytes(static_cast<std::uint64_t>(census.learning) * sizeof(double))),
      can_replay(model) ? replay_bytes(model, histories, heard, rate_hz) : 0);
  const double while_running = result.buffer_bytes + result.neuron_bytes + saving_or_replaying +
                               individual.while_saving + tabulated_steps(model) * held_point_bytes +
                               SourceTraces::predict_bytes(traces) + sample_bytes(model, parts, rate_hz) +
                               workers * weight_list_bytes(census.learning / workers) +
                               (census.learning > 0 ? workers * learner_bytes : 0) +
                               largest_learning_indegree(model) * saved_list_bytes +
                               std::min(most_saving_bytes, census.learning * sizeof(double));
  const double built = census.from_files * kept_edge_bytes + stores.held + census.bytes_of_drawn +
                       individual.arrays + result.table_bytes;
  result.inherited_bytes = 2 * position_bytes(model);
  result.peak_rss =
      result.inherited_bytes + model_bytes(model) + space_bytes(model) +
      (patches > 1 ? patch_bytes(model) : 0) + process_bytes + workers * worker_bytes +
      neurons * listed_neuron_bytes + record_bytes(model, rate_hz) +
      std::max(census.from_files * read_edge_bytes, built + std::max(exchange.setup_bytes, while_running));

  const double cells = signs_of_weights(model) * ports.mean * neurons * geometry.max_delay;
  const auto cells_hit_by = [&](double deliveries) { return cells * -std::expm1(-deliveries / cells); };
  const double volley_bytes = 2 * spikes_per_step * geometry.max_delay;
  // A whole checkpoint stores a cell's sum on each plane, and a float32 has digits on two of them.
  const auto planes = static_cast<double>(grid.planes());
  const double sums = planes * cells_hit_by(std::min(1.0, 2 / planes) * census.item_steps * spikes_per_step);
  result.input_bytes =
      spikes_give_input(model) ? neurons * (1 + ports.mean + volley_bytes) : sums * (sizeof(double) + 2);
  // A learning synapse differs from what it has delivered if its source has fired again since.
  const double differing =
      spikes_per_step * (census.fleeting_steps + spikes_per_step * census.learning_squares / 2);
  result.brief_input_bytes = neurons * (brief_neuron_bytes + ports.mean * brief_port_bytes + volley_bytes) +
                             cells_hit_by(std::min(differing, pending)) * difference_bytes;
  result.weight_bytes = census.learning * sizeof(double);
  result.checkpoint_bytes = neurons * NeuronGroup::saved_bytes(model) + result.input_bytes +
                            result.weight_bytes + individual.saved +
                            tabulated_steps(model) * saved_point_bytes + traces * SourceTraces::saved_bytes +
                            histories * SpikeHistory::predict_saved_bytes(model, rate_hz * history_s);

  result.entries = firing_share * entries;
  result.entry_bytes = result.entries * bytes_per_entry(spikes_per_step, options.compression);
  return result;
}

}  // namespace spikemux::sim
