#include "simulator/engine/transmitter.hpp"

#include <algorithm>
#include <bitset>

#include "simulator/engine/paced_prefetcher.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// Enough to fill the vectors of the STDP rule, and few enough to stay in the cache.
constexpr std::size_t learning_batch_synapses = 4096;
constexpr std::size_t batch_synapses = 256;
/// In synapses.
constexpr std::size_t prefetch_lead = 512;

std::size_t rows_for_batch(std::span<const RowSpike> rows, bool learning) {
  std::size_t taken = 0;
  std::size_t synapses = 0;
  if (!learning) {
    while (taken < rows.size() && synapses < batch_synapses) synapses += rows[taken++].count;
    return taken;
  }
  // A learning synapse may be in a batch only once. One bit for each remainder of the ids may end a batch
  // too early, but never too late.
  std::bitset<4 * learning_batch_synapses> seen;
  while (taken < rows.size() && synapses < learning_batch_synapses && !seen[rows[taken].id % seen.size()]) {
    seen.set(rows[taken].id % seen.size());
    synapses += rows[taken++].count;
  }
  return taken;
}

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
      audit_(audit),
      reaches_parrots_(network.stores().size()),
      traces_(network.model().step_ms) {
  if (history != nullptr) stdp_.emplace(network.model().step_ms, *history);
  const Model& model = network.model();
  for (const Population& population : model.populations) {
    if (population.model->counts_spikes) parrots_.push_back(population.neurons);
  }
  for (const Projection& projection : model.projections) {
    const NeuronRange* next = first_reaching(parrots_, projection.targets.first);
    if (next != nullptr && next->first < projection.targets.first + projection.targets.size) {
      reaches_parrots_[network.row_types().of(projection.type)] = 1;
    }
  }
}

void Transmitter::transmit(SynapseType type, std::span<const RowSpike> rows,
                           const std::function<void(const DeliveryBatch&)>& deliver) {
  SynapseStore& store = network_.stores()[type];
  const bool learning = learns(store.type());
  PacedPrefetcher records(rows, store.record(0), store.record_bytes(),
                          learning ? learning_batch_synapses : prefetch_lead);
  PacedPrefetcher learned(rows.first(learning ? rows.size() : 0), store.learned(0), sizeof(double), 0);
  if (has_trace(store.type())) {
    for (const RowSpike& row : rows) prefetch(&store.traces()[row.id]);
  }
  while (!rows.empty()) {
    const std::span<const RowSpike> batch = rows.first(rows_for_batch(rows, learning));
    rows = rows.subspan(batch.size());
    batch_.unpack(store, batch, network_.geometry());
    records.advance(batch_.size);
    learned.advance(batch_.size);

    if (learning || audit_ || reaches_parrots_[type] != 0)
      network_.find_targets(worker_, batch_, positions_, delays_);
    if (learning) {
      apply_stdp(type, batch);
    } else if (has_trace(store.type())) {
      apply_release(store, batch);
    }
    if (audit_) audit(type, batch);
    if (reaches_parrots_[type] != 0) count_for_parrots();
    batch_.locate(network_.geometry());
    deliver(batch_);
  }
}

void Transmitter::apply_release(SynapseStore& store, std::span<const RowSpike> batch) {
  for (const RowSpike& row : batch) traces_.add(store.type(), row.step, store.traces()[row.id]);
  const double* release = traces_.advance_all().data();
  float* weight = batch_.weights.data();
  for (const RowSpike& row : batch) {
    network_.grid().round({weight, row.count}, *release++, weight);
    weight += row.count;
  }
}

void Transmitter::apply_stdp(SynapseType type, std::span<const RowSpike> batch) {
  SynapseStore& store = network_.stores()[type];
  stdp_rows_.clear();
  std::size_t at = 0;
  for (const RowSpike& row : batch) {
    SourceTrace& trace = store.traces()[row.id];
    stdp_rows_.push_back({.trace = trace,
                          .step = row.step,
                          .targets = {positions_.data() + at, row.count},
                          .delays = {delays_.data() + at, row.count},
                          .weights = {store.learned(row.first), row.count}});
    traces_.add(store.type(), row.step, trace);
    at += row.count;
  }
  traces_.advance_all();
  stdp_->transmit(std::get<StdpSynapse>(store.type().model), stdp_rows_);

  float* effective = batch_.weights.data();
  for (const StdpRow& row : stdp_rows_) {
    network_.grid().round(row.weights, effective);
    effective += row.weights.size();
  }
}

void Transmitter::audit(SynapseType type, std::span<const RowSpike> batch) {
  const std::span<const SourceId> neurons = network_.share().neurons();
  const std::span<const std::uint16_t> model_types = network_.stores()[type].model_types();
  Digest sum = 0;
  std::size_t i = 0;
  for (const RowSpike& row : batch) {
    for (Slot slot = row.first; slot < row.first + row.count; ++slot, ++i) {
      sum +=
          delivery_digest(row.source, neurons[positions_[i]], model_types.empty() ? type : model_types[slot],
                          row.step + delays_[i], batch_.weights[i]);
    }
  }
  digest_ += sum;
}

void Transmitter::count_for_parrots() {
  const std::span<const SourceId> neurons = network_.share().neurons();
  for (std::size_t i = 0; i < batch_.size; ++i) {
    const SourceId target = neurons[positions_[i]];
    const NeuronRange* range = first_reaching(parrots_, target);
    if (range != nullptr && range->contains(target)) batch_.weights[i] = 1;
  }
}

}  // namespace spikemux::sim
