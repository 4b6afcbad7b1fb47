#include "simulator/engine/transmitter.hpp"

#include <algorithm>
#include <bitset>

namespace spikemux::sim {
namespace {

/// The first of some ascending ranges that does not end at or before `neuron`.
const NeuronRange* first_reaching(const std::vector<NeuronRange>& ranges, SourceId neuron) {
  const auto found = std::partition_point(
      ranges.begin(), ranges.end(), [&](NeuronRange range) { return range.first + range.size <= neuron; });
  return found == ranges.end() ? nullptr : &*found;
}

}  // namespace

Transmitter::Transmitter(Network& network, Worker worker, const SpikeHistory* history, bool audit)
    : network_(network),
      worker_(worker),
      history_(history),
      audit_(audit),
      reaches_parrots_(network.stores().size()),
      rules_(network.stores().size()) {
  const Model& model = network.model();
  for (const Population& population : model.populations) {
    if (population.model == NeuronModel::parrot_neuron) parrots_.push_back(population.neurons);
  }
  for (const Projection& projection : model.projections) {
    const NeuronRange* next = first_reaching(parrots_, projection.targets.first);
    if (next != nullptr && next->first < projection.targets.first + projection.targets.size) {
      reaches_parrots_[projection.type] = 1;
    }
  }
  for (SynapseType type = 0; type < model.synapse_types.size(); ++type) {
    needed_.push_back(audit || reaches_parrots_[type] != 0 || has_trace(model.synapse_types[type]));
  }
}

std::span<const RowSpike> Transmitter::transmit(SynapseType type, std::span<const RowSpike>& rows) {
  SynapseStore& store = network_.stores()[type];
  const std::span<const RowSpike> batch = take_batch(store, rows);
  decode(store, batch);
  if (learns(store.type())) {
    apply_stdp(type, batch);
  } else if (has_trace(store.type())) {
    apply_release(store, batch);
  }
  if (audit_) audit(type, batch);
  if (reaches_parrots_[type] != 0) count_for_parrots();
  return batch;
}

std::span<const RowSpike> Transmitter::take_batch(SynapseStore& store, std::span<const RowSpike>& rows) {
  // A learning synapse may be in a batch only once. One bit for each remainder of the ids may end a batch
  // too early, but never too late.
  std::bitset<16 * batch_synapses> seen;
  const bool once = learns(store.type());
  std::size_t taken = 0;
  for (size_ = 0; taken < rows.size() && size_ < batch_synapses; size_ += rows[taken++].count) {
    if (!once) continue;
    auto bit = seen[rows[taken].id % seen.size()];
    if (bit) break;
    bit = true;
  }
  if (size_ > addresses_.size()) {
    addresses_.resize(size_);
    weights_.resize(size_);
    positions_.resize(size_);
    delays_.resize(size_);
  }
  const std::span<const RowSpike> batch = rows.first(taken);
  rows = rows.subspan(taken);
  return batch;
}

void Transmitter::decode(const SynapseStore& store, std::span<const RowSpike> batch) {
  std::uint32_t* address = addresses_.data();
  float* weight = weights_.data();
  for (const RowSpike& row : batch) {
    store.get(row, address, weight);
    address += row.count;
    weight += row.count;
  }
}

void Transmitter::apply_release(SynapseStore& store, std::span<const RowSpike> batch) {
  float* weight = weights_.data();
  for (const RowSpike& row : batch) {
    SourceTrace& trace = store.traces()[row.id];
    advance_trace(store.type(), network_.model().step_ms, row.step, trace);
    network_.grid().round({weight, row.count}, release(trace), weight);
    weight += row.count;
  }
}

void Transmitter::apply_stdp(SynapseType type, std::span<const RowSpike> batch) {
  SynapseStore& store = network_.stores()[type];
  const double step_ms = network_.model().step_ms;
  network_.unpack(worker_, {addresses_.data(), size_}, positions_.data(), delays_.data());

  stdp_rows_.clear();
  std::size_t at = 0;
  for (const RowSpike& row : batch) {
    SourceTrace& trace = store.traces()[row.id];
    stdp_rows_.push_back({.trace = trace,
                          .step = row.step,
                          .targets = {positions_.data() + at, row.count},
                          .delays = {delays_.data() + at, row.count},
                          .weights = {store.learned(row.first), row.count}});
    advance_trace(store.type(), step_ms, row.step, trace);
    at += row.count;
  }
  if (!rules_[type]) {
    rules_[type] = std::make_unique<StdpRule>(std::get<StdpSynapse>(store.type().model), step_ms, *history_);
  }
  rules_[type]->transmit(stdp_rows_);

  float* effective = weights_.data();
  for (const StdpRow& row : stdp_rows_) {
    network_.grid().round(row.weights, effective);
    effective += row.weights.size();
  }
}

void Transmitter::audit(SynapseType type, std::span<const RowSpike> batch) {
  const std::span<const SourceId> neurons = network_.share().neurons();
  network_.unpack(worker_, {addresses_.data(), size_}, positions_.data(), delays_.data());
  Digest sum = 0;
  std::size_t i = 0;
  for (const RowSpike& row : batch) {
    for (const std::size_t end = i + row.count; i < end; ++i) {
      sum += delivery_digest(row.source, neurons[positions_[i]], type, row.step + delays_[i], weights_[i]);
    }
  }
  digest_ += sum;
}

void Transmitter::count_for_parrots() {
  const std::span<const SourceId> neurons = network_.share().neurons();
  for (std::size_t i = 0; i < size_; ++i) {
    const SourceId target = neurons[network_.target_position(worker_, addresses_[i])];
    const NeuronRange* range = first_reaching(parrots_, target);
    if (range != nullptr && range->contains(target)) weights_[i] = 1;
  }
}

}  // namespace spikemux::sim
