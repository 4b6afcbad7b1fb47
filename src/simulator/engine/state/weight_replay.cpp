#include "simulator/engine/state/weight_replay.hpp"

#include <algorithm>
#include <numeric>

#include "simulator/engine/neurons/spikes_in_flight.hpp"
#include "simulator/engine/state/brief_input.hpp"
#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/engine/state/learning_rows.hpp"
#include "simulator/engine/state/modulated_synapses.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/given_weights.hpp"
#include "simulator/replay/phases.hpp"
#include "simulator/replay/slices.hpp"
#include "simulator/replay/stored_neuron.hpp"

namespace spikemux::sim {
namespace {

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

/// Collective. A source's traces are in its own item, and every process needs them.
void load_base(const Model& model, Network& network, Communicator& communicator, Workers& workers,
               const Past& past, ReplaySources& sources, ReplayTargets& targets,
               LargeArray<double>& list_room) {
  std::vector<Bytes> buffers(workers.size());
  std::vector<Bytes> presents(workers.size());
  std::vector<Bytes> traces(workers.size());
  const auto load = [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    const std::uint32_t position = position_of(network, worker, index);
    const SourceId neuron = network.share().neurons()[position];
    past.base->read(neuron, buffers[worker]);
    const StoredNeuron stored(model, neuron, buffers[worker]);
    if (past.has_stayed && past.has_stayed(neuron)) {
      past.present->read(neuron, presents[worker]);
      ByteReader in(presents[worker]);
      read_weight_list(in, weights);
    } else {
      stored.copy_weights(weights);
    }
    targets.load(position, stored.history);
    sources.modulations().load(model, neuron, stored.modulations);
    if (stored.traces.empty() || !is_in(past.stored & past.needed, neuron)) return;
    ByteWriter(traces[worker]).put(neuron);
    ByteWriter(traces[worker]).raw(stored.traces);
  };
  write_learned_weights(network, workers, load, past.stored, &list_room);
  if (past.base_step == past.step && past.needed == all_slices) return;  // Else a later stage needs them.
  share_modulations(model, network.placement(), communicator, sources.modulations());
  Bytes own;
  for (const Bytes& part : traces) ByteWriter(own).raw(part);
  const std::vector<Bytes> all = communicator.all_gather(Channel::main, std::move(own));
  workers.run([&](Worker worker) {
    for (std::size_t rank = worker; rank < all.size(); rank += workers.size()) {
      for (ByteReader in(all[rank]); !in.empty();) sources.load(in.get<SourceId>(), in);
    }
  });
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

bool acts_on(const Model& model, SourceId source, Slices needed) {
  return is_in(needed, source) ||
         std::ranges::count(model.synapse_types, source, &SynapseTypeSpec::transmitter) > 0;
}

void WeightReplay::run_stage(Network& network, Communicator& communicator, Workers& workers, const Past& past,
                             bool are_first) {
  step_ = past.step;
  const Model& model = model_until(step_, network.model());
  // All stages have one model, since a branch begins with a whole checkpoint.
  const bool is_first = past.base == nullptr || (past.needed & ~past.stored) == 0;
  ReplaySources sources = is_first ? ReplaySources(model) : std::move(sources_.value());
  sources_.reset();
  const bool is_last = past.needed == all_slices;
  ReplayTargets targets(model, network.share().neurons(), workers.size());
  if (past.base != nullptr) {
    load_base(model, network, communicator, workers, past, sources, targets, list_room_);
  } else if (!are_first || &model != &network.model()) {
    draw_first_weights(model, network, workers);
  }
  if (RoundFactors::count(model, past.base_step, past.step) > 0)
    load_factors(network, workers, past, targets);
  is_first ? shortcuts_.begin(network, workers, past) : shortcuts_.go_on(network, workers, past.shortcuts);
  if (is_last && past.shortcuts.empty()) list_room_ = {};
  LearningRows rows(network, past.needed);
  std::vector<Interval> needed;
  while (const SpikeTrains* all = past.next_spikes()) {
    targets.tabulate_decays();
    for (const auto& spikes : cut_into_phases(model, *all)) {
      sources.begin(*spikes);
      targets.begin(spikes->steps(), past.step);
      workers.run([&](Worker worker) { targets.take(worker, needed, *spikes); });
      workers.run([&](Worker worker) {
        RowReplayer replayer(model, sources, targets, *spikes);
        rows.pass(worker, [&](const LearningRow& row) { shortcuts_.add_rest(row, replayer); });
        replayer.finish();
      });
      rows.rewind();
      if (spikes->steps().last < past.step || !is_last) needed = sources.pass(*spikes, past.needed, workers);
    }
    shortcuts_.arrive_at(all->steps().last, network, workers, list_room_);
  }
  if (!is_last) return void(sources_.emplace(std::move(sources)));
  list_room_ = {};
  shortcuts_ = {};
}

void WeightReplay::make_whole(Network& network, Communicator& communicator, Workers& workers,
                              ItemReader& brief, ItemWriter& whole) const {
  const Model& model = model_until(step_, network.model());
  const SumKeys keys = network.model().sum_keys;
  const bool has_factors = has_normalization(model);
  const WholeInput input(model, &model == &network.model() ? keys : keys.of_origin(), network, communicator,
                         workers, brief, step_);
  read_learned_weights(network, workers, [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    const SourceId neuron = network.share().neurons()[position_of(network, worker, index)];
    Bytes without;
    brief.read(neuron, without);
    if (has_factors && !weights.empty()) without.resize(without.size() - RoundFactors::stored_bytes(without));
    ByteReader in(without);
    read_weight_list(in, {});
    Bytes item;
    ByteWriter out(item);
    out.array(weights);
    ByteReader past_state(without);
    take_weights_and_state(model, neuron, past_state);
    out.raw(in.raw(in.rest().size() - past_state.rest().size()));
    input.copy(neuron, weights, in, out);
    out.raw(in.rest());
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
        const double weight = row.trace == nullptr ? row.weights[i].value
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
