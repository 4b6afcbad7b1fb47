#include "simulator/engine/delivery/transmitter.hpp"

#include <algorithm>

#include "simulator/engine/input/double_weights.hpp"
#include "simulator/engine/rows/row_batches.hpp"
#include "spikemux/prefetch.hpp"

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
    : network_(network), worker_(worker), audit_(audit), traces_(network.model().step_ms) {
  if (history != nullptr) learner_.emplace(network, worker, *history);
  const Model& model = network.model();
  for (const Population& population : model.populations) {
    if (population.model->counts_spikes) parrots_.push_back(population.neurons);
  }
}

void Transmitter::transmit(SynapseType type, std::span<const RowSpike> rows,
                           const std::function<void(DeliveryBatch&)>& deliver) {
  SynapseStore& store = network_.stores()[type];
  const bool reaches_parrots = network_.bounds()[type].reaches_parrots;
  const bool releases_part = has_trace(store.type()) && !learns(store.type());
  const auto finish = [&](std::span<const RowSpike> pieces, DeliveryBatch& batch) {
    const auto releases = releases_part ? apply_release(store, pieces, batch) : std::span<const double>();
    if (audit_) audit(type, pieces, batch);
    if (reaches_parrots) count_for_parrots(batch);
    if (!store.doubles().empty()) find_doubles(network_.grid(), store, pieces, releases, batch);
    deliver(batch);
    batch.doubles.clear();
  };
  if (learns(store.type())) return learner_->transmit(type, rows, std::ref(finish));
  if (releases_part) {
    for (const RowSpike& row : rows) prefetch(&store.traces()[row.id]);
  }
  RowBatches batches(store, rows);
  for (std::span<const RowSpike> some = batches.next(); !some.empty(); some = batches.next()) {
    network_.unpack(worker_, type, some, batch_);
    finish(some, batch_);
  }
}

std::span<const double> Transmitter::apply_release(SynapseStore& store, std::span<const RowSpike> rows,
                                                   DeliveryBatch& batch) {
  for (const RowSpike& row : rows) traces_.add(store.type(), row.step, store.traces()[row.id]);
  const std::span<const double> releases = traces_.advance_all();
  network_.grid().round_plastic(batch.weights.data(), rows, releases);
  return releases;
}

void Transmitter::audit(SynapseType type, std::span<const RowSpike> rows, const DeliveryBatch& batch) {
  const std::span<const SourceId> neurons = network_.share().neurons();
  const std::span<const std::uint16_t> model_types = network_.stores()[type].model_types();
  const SynapseType model_type = network_.row_types().model_type(type);
  const Port port = network_.row_types().port(type);
  Digest sum = 0;
  std::size_t i = 0;
  for (const RowSpike& row : rows) {
    for (Slot slot = row.first; slot < row.first + row.count; ++slot, ++i) {
      sum += delivery_digest(row.source, neurons[batch.positions[i]],
                             digest_key(model_types.empty() ? model_type : model_types[slot], port),
                             row.step + batch.delays[i], batch.weights[i]);
    }
  }
  digest_ += sum;
}

void Transmitter::count_for_parrots(DeliveryBatch& batch) {
  const std::span<const SourceId> neurons = network_.share().neurons();
  for (std::size_t i = 0; i < batch.size; ++i) {
    const SourceId target = neurons[batch.positions[i]];
    const NeuronRange* range = first_reaching(parrots_, target);
    if (range != nullptr && range->contains(target)) batch.weights[i] = 1;
  }
}

}  // namespace spikemux::sim
