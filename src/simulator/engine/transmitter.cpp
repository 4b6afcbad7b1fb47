#include "simulator/engine/transmitter.hpp"

#include <algorithm>

#include "simulator/engine/paced_prefetcher.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t batch_synapses = 256;
/// In synapses.
constexpr std::size_t prefetch_lead = 512;

std::size_t rows_for_batch(std::span<const RowSpike> rows) {
  std::size_t taken = 0;
  for (std::size_t synapses = 0; taken < rows.size() && synapses < batch_synapses; ++taken)
    synapses += rows[taken].count;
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
  if (history != nullptr) learner_.emplace(network, worker, *history);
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
  std::span<const double> releases;
  const auto finish = [&](std::span<const RowSpike> piece, DeliveryBatch& batch) {
    if (audit_ || reaches_parrots_[type] != 0) network_.find_targets(worker_, batch, positions_, delays_);
    if (audit_) audit(type, piece, batch);
    if (reaches_parrots_[type] != 0) count_for_parrots(batch);
    if (store.doubles().empty()) {
      batch.locate(network_.geometry());
      return deliver(batch);
    }
    parts_.start(network_.grid(), store, piece, releases, batch.weights.data());
    while (parts_.take(batch.weights.data())) {
      batch.locate(network_.geometry());
      deliver(batch);
    }
  };
  if (learns(store.type())) return learner_->transmit(store, rows, std::ref(finish));

  PacedPrefetcher records(rows, store.record(0), store.record_bytes(), prefetch_lead);
  if (has_trace(store.type())) {
    for (const RowSpike& row : rows) prefetch(&store.traces()[row.id]);
  }
  while (!rows.empty()) {
    const std::span<const RowSpike> piece = rows.first(rows_for_batch(rows));
    rows = rows.subspan(piece.size());
    batch_.unpack(store, piece, network_.geometry());
    records.advance(batch_.size);
    if (has_trace(store.type())) releases = apply_release(store, piece);
    finish(piece, batch_);
  }
}

std::span<const double> Transmitter::apply_release(SynapseStore& store, std::span<const RowSpike> batch) {
  for (const RowSpike& row : batch) traces_.add(store.type(), row.step, store.traces()[row.id]);
  const std::span<const double> releases = traces_.advance_all();
  const double* release = releases.data();
  float* weight = batch_.weights.data();
  for (const RowSpike& row : batch) {
    network_.grid().round({weight, row.count}, *release++, weight);
    weight += row.count;
  }
  return releases;
}

void Transmitter::audit(SynapseType type, std::span<const RowSpike> rows, const DeliveryBatch& batch) {
  const std::span<const SourceId> neurons = network_.share().neurons();
  const std::span<const std::uint16_t> model_types = network_.stores()[type].model_types();
  Digest sum = 0;
  std::size_t i = 0;
  for (const RowSpike& row : rows) {
    for (Slot slot = row.first; slot < row.first + row.count; ++slot, ++i) {
      sum +=
          delivery_digest(row.source, neurons[positions_[i]], model_types.empty() ? type : model_types[slot],
                          row.step + delays_[i], batch.weights[i]);
    }
  }
  digest_ += sum;
}

void Transmitter::count_for_parrots(DeliveryBatch& batch) {
  const std::span<const SourceId> neurons = network_.share().neurons();
  for (std::size_t i = 0; i < batch.size; ++i) {
    const SourceId target = neurons[positions_[i]];
    const NeuronRange* range = first_reaching(parrots_, target);
    if (range != nullptr && range->contains(target)) batch.weights[i] = 1;
  }
}

}  // namespace spikemux::sim
