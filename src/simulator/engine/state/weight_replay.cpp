#include "simulator/engine/state/weight_replay.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/engine/neurons/spikes_in_flight.hpp"
#include "simulator/engine/rows/row_traces.hpp"
#include "simulator/engine/state/brief_input.hpp"
#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/engine/state/learning_rows.hpp"
#include "simulator/engine/state/modulated_synapses.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/replay/slices.hpp"
#include "simulator/replay/stored_neuron.hpp"

namespace spikemux::sim {
namespace {

/// With so many synapses for each past spike, a gap for every one of those takes little room and time.
constexpr std::uint64_t synapses_per_gap = 64;
/// A shorter row is read sooner than its source is looked up.
constexpr std::uint32_t long_row = 16;

std::uint32_t position_of(const Network& network, Worker worker, std::uint32_t index) {
  return network.share().first_position(worker) + index;
}

const Model& model_until(Step step, const Model& model) {
  return model.origin && step <= model.origin->step ? model.origin->model : model;
}

/// The weight that the wiring draws for all of the projection's synapses, if that is one number.
std::optional<double> common_weight_of(const Projection& projection) {
  const Distribution& weight = projection.weight;
  if (projection.rule == Rule::from_file || weight.kind != Distribution::Kind::constant) return std::nullopt;
  if (!has_doubles(projection)) return first_weight(static_cast<float>(weight.mean * weight.scale));
  const auto stays = [&](std::size_t population) { return has_doubles_onto(projection, population); };
  return std::ranges::all_of(projection.given_onto, stays) ? std::optional(first_weight(weight.mean))
                                                           : std::nullopt;
}

/// By type. None unless all synapses of each learning type start with one weight.
std::optional<std::vector<double>> common_first_weights(const Model& model) {
  std::vector<double> weights(model.synapse_types.size());
  std::vector<bool> is_known(weights.size());
  for (const Projection& projection : model.projections) {
    if (!learns(model.synapse_types[projection.type])) continue;
    const std::optional<double> weight = common_weight_of(projection);
    if (!weight || (is_known[projection.type] && std::bit_cast<std::uint64_t>(*weight) !=
                                                     std::bit_cast<std::uint64_t>(weights[projection.type])))
      return std::nullopt;
    weights[projection.type] = *weight;
    is_known[projection.type] = true;
  }
  return weights;
}

/// Calls visit(position) for each of this process's neurons, on its worker.
template <class Visit>
void for_each_position(const Network& network, Workers& workers, const Visit& visit) {
  workers.run([&](Worker worker) {
    for (std::uint32_t index = 0; index < network.share().of_worker(worker).size(); ++index)
      visit(position_of(network, worker, index));
  });
}

void load_history(ByteView stored, std::uint32_t position, SpikeHistory& history) {
  if (ByteReader in(stored); !in.empty()) history.load(position, in);
}

void load_factors(Network& network, Workers& workers, const Past& past, ReplayTargets& targets) {
  skip_learned_weights(network, workers, [&](Worker worker, std::uint32_t index, std::span<double> /*none*/) {
    const std::uint32_t position = position_of(network, worker, index);
    if (network.learning_onto(position) == 0) return;
    Bytes item;
    past.end->read(network.share().neurons()[position], item);
    targets.load_factors(position, past, item);
  });
}

}  // namespace

void draw_first_weights(const Model& model, Network& network, Workers& workers) {
  if (const auto common = common_first_weights(model)) {
    LearningRows rows(network, all_slices);
    return workers.run([&](Worker worker) {
      rows.pass(worker, [&](const LearningRow& row) {
        for (std::size_t i = 0; i < row.targets.size(); ++i) row.weights[i].value = (*common)[row.type];
        if (const std::optional<double> own = initial_own(model.synapse_types[row.type])) {
          for (std::size_t i = 0; i < row.targets.size(); ++i) own_after(row.weights[i]).value = *own;
        }
      });
    });
  }
  const Rank rank =
      network.share().neurons().empty() ? 0 : network.placement().rank_of(network.share().neurons()[0]);
  const Wiring wiring(
      model, [&](SourceId target) { return network.placement().rank_of(target) == rank; },
      [&](SynapseType type) { return learns(model.synapse_types[type]); });
  std::vector<std::optional<double>> owns(model.synapse_types.size());
  std::ranges::transform(model.synapse_types, owns.begin(), initial_own);
  write_learned_weights(network, workers, [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    if (weights.empty()) return;
    const auto lists =
        connections_onto(wiring, network.share().neurons().subspan(position_of(network, worker, index), 1));
    for (auto next = weights.begin(); const std::size_t i : stored_order(lists.front())) {
      *next++ = lists.front()[i].weight;
      if (const std::optional<double> own = owns[lists.front()[i].type]) *next++ = *own;
    }
  });
}

bool WeightReplay::acts_on(SourceId source, Slices needed) const {
  return (is_in(needed, source) && traces_.has_any(source)) ||
         std::ranges::count(network_.model().synapse_types, source, &SynapseTypeSpec::transmitter) > 0;
}

WeightReplay::Stages::Stages(const Model& of_steps, const Network& network, SpikeHistory& of_engine)
    : model(of_steps),
      history(&model == &network.model() ? of_engine : of_origin.emplace(model, network.share().neurons())),
      trim(model),
      modulations(model) {}

void WeightReplay::run_stage(Communicator& communicator, const Past& past, SpikeHistory& history,
                             bool are_first) {
  step_ = past.step;
  const Model& model = model_until(step_, network_.model());
  const bool is_first = past.base == nullptr || (past.needed & ~past.stored) == 0;
  if (is_first) begin(model, history);
  Stages& stages = stages_.value();
  if (past.base != nullptr) {
    load_base(communicator, past);
  } else if (!past.has_stayed && (!are_first || &model != &network_.model())) {
    draw_first_weights(model, network_, workers_);
  }
  std::vector<std::uint32_t> positions = targets_;
  if (past.has_stayed)
    std::erase_if(positions,
                  [&](std::uint32_t at) { return past.has_stayed(network_.share().neurons()[at]); });
  ReplayTargets targets(model, network_.share().neurons(), positions, stages.history);
  if (RoundFactors::count(model, past.base_step, past.step) > 0)
    load_factors(network_, workers_, past, targets);
  Shortcuts& shortcuts = stages.shortcuts;
  is_first ? shortcuts.begin(network_, workers_, past) : shortcuts.go_on(network_, workers_, past.shortcuts);
  const bool is_last = past.needed == all_slices;
  if (is_last && past.shortcuts.empty()) stages.list_room = {};
  LearningRows rows(network_, past.needed);
  while (const SpikeTrains* trains = past.next_spikes()) {
    if (past.has_stayed && positions.empty()) continue;  // The others need only its spikes.
    targets.tabulate_decays();
    PartSpikes spikes(model.synapse_types, *trains);
    do replay_part(past, spikes, rows, targets);
    while (spikes.go_on());
    shortcuts.arrive_at(trains->steps().last, network_, workers_, stages.list_room);
  }
  if (!is_last) return;
  if (stages.of_origin)
    for_each_position(network_, workers_,
                      [&](std::uint32_t position) { history.swap_spikes(position, stages.history); });
  stages_.reset();
  if (past.has_stayed) load_stayers(past, history);
  former_histories_ = {};
}

void WeightReplay::keep_histories(Share former, std::vector<Bytes> histories) {
  former_share_ = std::move(former);
  former_histories_ = std::move(histories);
}

void WeightReplay::load_stayers(const Past& past, SpikeHistory& history) {
  std::vector<Bytes> items(workers_.size());
  const auto load = [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    const std::uint32_t position = position_of(network_, worker, index);
    const SourceId neuron = network_.share().neurons()[position];
    if (!past.has_stayed(neuron)) return;
    if (past.present == nullptr)
      return load_history(former_histories_.at(former_share_.value().position_of(neuron)), position, history);
    past.present->read(neuron, items[worker]);
    const StoredNeuron present(network_.model(), neuron, items[worker]);
    present.copy_weights(weights);
    load_history(present.history, position, history);
  };
  past.present != nullptr ? write_chosen_weights(network_, workers_, past.has_stayed, load)
                          : skip_learned_weights(network_, workers_, load);
}

void WeightReplay::begin(const Model& model, SpikeHistory& history) {
  stages_.reset();
  for_each_position(network_, workers_, [&](std::uint32_t position) { history.clear(position); });
  stages_.emplace(model, network_, history);
  traces_.reset_rows(model, workers_);
  if (is_heard_.empty()) find_targets_and_sources();
}

void WeightReplay::find_targets_and_sources() {
  const auto neurons = static_cast<SourceId>(network_.model().neurons());
  is_heard_.resize(neurons);
  for (SynapseType type = 0; type < network_.stores().size(); ++type) {
    if (!learns(network_.stores()[type].type())) continue;
    if (network_.blocks() != nullptr) {
      for (const SourceRange range : network_.blocks()->sources(type))
        std::fill(is_heard_.begin() + range.first, is_heard_.begin() + range.end, true);
      continue;
    }
    for (Worker worker = 0; worker < (network_.geometry().shares_rows ? 1 : workers_.size()); ++worker)
      network_.exchange().for_each_row(worker, type, [&](const Row& row) { is_heard_[row.source] = true; });
  }
  for (std::uint32_t position = 0; position < network_.share().neurons().size(); ++position) {
    if (!network_.keeps_spikes(position)) continue;
    targets_.push_back(position);
    is_heard_[network_.share().neurons()[position]] = true;
  }
  for (const SynapseTypeSpec& type : network_.model().synapse_types) {
    if (type.transmitter) is_heard_[*type.transmitter] = true;
  }
}

void WeightReplay::load_base(Communicator& communicator, const Past& past) {
  Stages& stages = stages_.value();
  const Model& model = stages.model;
  const Slices beginning = past.stored & past.needed;
  std::vector<Bytes> buffers(workers_.size());
  const auto is_replayed = [&](SourceId neuron) { return !past.has_stayed || !past.has_stayed(neuron); };
  const auto load = [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    const std::uint32_t position = position_of(network_, worker, index);
    const SourceId neuron = network_.share().neurons()[position];
    past.base->read(neuron, buffers[worker]);
    const StoredNeuron stored(model, neuron, buffers[worker]);
    if (is_replayed(neuron)) {
      stored.copy_weights(weights);
      load_history(stored.history, position, stages.history);
    }
    stages.modulations.load(model, neuron, stored.modulations);
    if (ByteReader in(stored.traces); !in.empty() && is_in(beginning, neuron)) traces_.load(position, in);
  };
  past.has_stayed ? write_chosen_weights(network_, workers_, is_replayed, load)
                  : write_learned_weights(network_, workers_, load, past.stored, &stages.list_room);
  if (past.base_step == past.step && past.needed == all_slices) return;  // Else a later stage needs them.
  share_modulations(model, network_.placement(), communicator, stages.modulations);
  traces_.restore_rows(communicator, workers_, beginning);
}

void WeightReplay::replay_part(const Past& past, const PartSpikes& spikes, LearningRows& rows,
                               ReplayTargets& targets) {
  Stages& stages = stages_.value();
  const Model& model = stages.model;
  const Interval steps = spikes.steps();
  for (auto& [type, modulation] : stages.modulations) spikes.extend(model, type, modulation);
  targets.begin(steps, past.step);
  {
    // Only the silent sources that fire in this part ask for old spikes.
    NeededSpikes asked(stages.history, NeededSpikes::usually_silent_before(model, steps.first));
    const bool chooses =
        asked.candidates() * synapses_per_gap > learned_weight_bytes(network_) / sizeof(double);
    if (chooses)
      add_silent_rows(model, network_, workers_, past.needed, asked,
                      [&](SourceId source) { return spikes.may_fire(source); });
    targets.take(spikes, chooses ? &asked : nullptr, &workers_);
  }
  workers_.run([&](Worker worker) {
    // Meanwhile the others claim its rows.
    if (worker == 0 && past.look_ahead) past.look_ahead();
    RowReplayer replayer(model, stages.modulations, targets, spikes);
    rows.pass(
        worker, [&](const LearningRow& row) { stages.shortcuts.add_rest(row, replayer); },
        [&](SynapseType type, const Row& row, const SourceTrace& /*trace*/) {
          return row.count < long_row || spikes.may_fire(row.source) || replayer.changes_all(type);
        },
        std::bind_front(&Shortcuts::skipped_by_all, &stages.shortcuts));
    replayer.finish();
  });
  rows.rewind();
  if (steps.last == past.step && past.needed == all_slices) return;
  for (auto& [type, modulation] : stages.modulations) spikes.shorten(model.synapse_types[type], modulation);
  advance_traces(spikes, past.needed);
  if (HistoryTrim::is_due(steps))
    stages.trim.trim(network_, workers_, steps, steps.last + 1, past.needed, stages.history);
}

void WeightReplay::advance_traces(const PartSpikes& spikes, Slices slices) {
  const Model& model = stages_.value().model;
  workers_.run([&](Worker worker) {
    constexpr std::size_t spikes_a_batch = 512;
    TraceBatch batch(model.step_ms);
    std::size_t waiting = 0;
    std::vector<Step> steps;
    for (SynapseType type = 0; type < network_.stores().size(); ++type) {
      if (network_.stores()[type].traces().empty() || !learns(network_.stores()[type].type())) continue;
      const SynapseTypeSpec& spec = model.synapse_types[network_.row_types().model_type(type)];
      const auto advance = [&](SourceId source, SourceTrace& trace) {
        spikes.read(source, steps);
        for (const Step step : steps) batch.add(spec, step, trace);
        if ((waiting += steps.size()) < spikes_a_batch) return;
        batch.advance_all();
        waiting = 0;
      };
      for_own_traces(network_, worker, type, slices, {0, static_cast<SourceId>(model.neurons())}, advance);
    }
    batch.advance_all();
  });
}

void WeightReplay::make_whole(Communicator& communicator, SpikeHistory& history, ItemReader& brief,
                              ItemWriter& whole) const {
  const Model& model = model_until(step_, network_.model());
  const SumKeys keys = network_.model().sum_keys;
  const bool has_factors = has_normalization(model);
  const WholeInput input(model, &model == &network_.model() ? keys : keys.of_origin(), network_, communicator,
                         workers_, brief, step_);
  read_learned_weights(network_, workers_,
                       [&](Worker worker, std::uint32_t index, std::span<double> weights) {
                         const std::uint32_t position = position_of(network_, worker, index);
                         const SourceId neuron = network_.share().neurons()[position];
                         Bytes without;
                         brief.read(neuron, without);
                         if (has_factors && !weights.empty())
                           without.resize(without.size() - RoundFactors::stored_bytes(without));
                         ByteReader in(without);
                         read_weight_list(in, {});
                         Bytes item;
                         ByteWriter out(item);
                         out.array(weights);
                         ByteReader past_state(without);
                         take_weights_and_state(model, neuron, past_state);
                         out.raw(in.raw(in.rest().size() - past_state.rest().size()));
                         input.copy(neuron, weights, in, out);
                         const ByteView spikes = StoredNeuron(model, neuron, without).history;
                         out.raw(in.raw(in.rest().size() - spikes.size()));
                         const bool is_partial = !spikes.empty() && history.load(position, in);
                         is_partial ? history.save(position, out) : out.raw(spikes);
                         whole.add(neuron, item);
                       });
}

Digest digest_of_weights(Network& network, Workers& workers, const SpikeHistory& history) {
  std::map<SynapseType, CatchingUp> modulated;
  for (const auto& [type, modulation] : network.modulations())
    modulated.emplace(type, catching_up_of(network, history, type).value());
  LearningRows rows(network, all_slices);
  std::vector<Digest> sums(workers.size());
  workers.run([&, neurons = network.share().neurons()](Worker worker) {
    Digest sum = 0;
    rows.pass(worker, [&](const LearningRow& row) {
      for (std::size_t i = 0; i < row.targets.size(); ++i) {
        const double weight = !modulated.contains(row.type) ? row.weights[i].value
                                                            : modulated.at(row.type).present_weight(
                                                                  {*row.trace, row.targets[i], row.delays[i]},
                                                                  learned_at(row.weights[i]));
        sum += weight_digest(row.source, neurons[row.targets[i]], weight);
      }
    });
    sums[worker] = sum;
  });
  return std::reduce(sums.begin(), sums.end());
}

}  // namespace spikemux::sim
