#include "simulator/engine/delivery/transmitter.hpp"

#include <algorithm>

#include "simulator/dynamics/learning/broken_weight.hpp"
#include "simulator/engine/input/double_weights.hpp"
#include "simulator/engine/rows/row_batches.hpp"
#include "simulator/synapses/individual.hpp"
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

Transmitter::Transmitter(Network& network, Worker worker, const SpikeHistory* history, bool audit,
                         Deliver deliver)
    : network_(network),
      worker_(worker),
      audit_(audit),
      deliver_(std::move(deliver)),
      history_(history),
      traces_(network.model().step_ms) {
  for (const Recorder& each : network.model().recorders) {
    if (std::holds_alternative<WeightRecorder>(each.model)) recorders_.push_back(&each);
  }
  if (history != nullptr) {
    learner_.emplace(network, worker, *history, audit || !recorders_.empty(),
                     [this](SynapseType type, std::span<const RowSpike> rows, DeliveryBatch& batch) {
                       pass_on(type, rows, {}, batch);
                     });
  }
  const Model& model = network.model();
  for (const Population& population : model.populations) {
    if (population.model->counts_spikes) parrots_.push_back(population.neurons);
  }
}

void Transmitter::transmit(SynapseType type, std::span<const RowSpike> rows, const Arrival* arrivals) {
  SynapseStore& store = network_.stores()[type];
  if (arrivals == nullptr && has_trace(store.type())) {
    for (const RowSpike& row : rows) prefetch_trace(store.traces()[row.id]);
  }
  if (is_individual(store.type())) return transmit_individually(type, rows, arrivals);
  if (learns(store.type())) {
    return arrivals != nullptr ? learner_->add(type, rows, arrivals)
                               : learner_->add_unsorted(type, rows, pass_traces(store, rows).data());
  }
  // The traces of one batch's few rows would not fill a vector.
  const Arrival* passed =
      arrivals == nullptr && has_trace(store.type()) ? pass_traces(store, rows).data() : nullptr;
  RowBatches batches(store, rows);
  for (std::span<const RowSpike> some = batches.next(); !some.empty(); some = batches.next()) {
    Lines lines = batches.list_lines();
    const std::size_t third = lines.size() / 3;
    lines = fetch_first(lines, third);
    network_.unpack(worker_, type, some, batch_);
    lines = fetch_first(lines, third);
    releases_.clear();
    if (passed != nullptr || (arrivals != nullptr && has_trace(store.type()))) {
      for (const RowSpike& row : some)
        releases_.push_back((passed != nullptr ? passed[&row - rows.data()] : arrivals[row.id]).value);
      network_.grid().round_plastic(batch_.weights.data(), some, releases_);
    }
    fetch_all(lines);
    pass_on(type, some, releases_, batch_);
  }
}

void Transmitter::transmit_again(SynapseType type, std::span<const RowSpike> rows) {
  SynapseStore& store = network_.stores()[type];
  if (!learns(store.type())) return transmit(type, rows);
  if (store.type().is_silent) return;
  RowBatches batches(store, rows);
  for (std::span<const RowSpike> some = batches.next(); !some.empty(); some = batches.next()) {
    fetch_all(batches.list_lines());
    network_.unpack(worker_, type, some, batch_);
    float* weight = batch_.weights.data();
    for (const RowSpike& row : some) {
      const LearnedWeights learned = store.learned(row.first);
      for (std::size_t i = 0; i < row.count; ++i) *weight++ = static_cast<float>(learned[i].value);
    }
    network_.grid().round_plastic({batch_.weights.data(), batch_.size});
    if (network_.bounds()[type].reaches_parrots) count_for_parrots(batch_);
    deliver_(type, batch_);
  }
}

/// Learning rows without any value of their own still take the kernel.
void Transmitter::transmit_individually(SynapseType type, std::span<const RowSpike> rows,
                                        const Arrival* arrivals) {
  SynapseStore& store = network_.stores()[type];
  const double step_ms = network_.model().step_ms;
  IndividualRows& individual = individual_.try_emplace(type, store, step_ms, history_).first->second;
  const Arrival* passed = arrivals == nullptr ? pass_traces(store, rows).data() : nullptr;
  common_rows_.clear();
  common_arrivals_.clear();
  for (const RowSpike& row : rows) {
    const Arrival& arrival = passed != nullptr ? passed[&row - rows.data()] : arrivals[row.id];
    if (learns(store.type()) && individual.is_common(row)) {
      common_rows_.emplace_back(row).id = common_arrivals_.size();
      common_arrivals_.push_back(common_arrival(store.type(), step_ms, arrival));
      continue;
    }
    network_.unpack(worker_, type, {&row, 1}, batch_);
    if (learns(store.type())) {
      individual.learn(row, *arrival.before, batch_);
      network_.grid().round_plastic({batch_.weights.data(), batch_.size});
      pass_on(type, {&row, 1}, {}, batch_);
    } else {
      individual.release(row, *arrival.before, singles_, releases_);
      network_.grid().round_plastic(batch_.weights.data(), singles_, releases_);
      pass_on(type, singles_, releases_, batch_);
    }
  }
  if (common_rows_.empty()) return;
  passed != nullptr ? learner_->add_unsorted(type, common_rows_, common_arrivals_.data())
                    : learner_->add(type, common_rows_, common_arrivals_.data());
}

void Transmitter::finish() {
  if (learner_) learner_->finish();
}

void Transmitter::check_weights() const {
  if (broken_ != nullptr) throw BrokenWeight(*broken_);
  if (learner_) learner_->check_weights();
}

void Transmitter::clear() {
  broken_ = nullptr;
  digest_ = 0;
  events_.clear();
  if (learner_) learner_->clear();
}

void Transmitter::pass_on(SynapseType type, std::span<const RowSpike> rows, std::span<const double> releases,
                          DeliveryBatch& batch) {
  SynapseStore& store = network_.stores()[type];
  if (as_defined(store.type().model) != nullptr &&
      !std::ranges::all_of(releases, [](double release) { return std::isfinite(release); }))
    broken_ = &store.type();
  if (audit_) audit(type, rows, batch);
  if (!recorders_.empty() && has_trace(store.type())) record(type, rows, batch);
  if (store.type().is_silent) return;
  if (network_.bounds()[type].reaches_parrots) count_for_parrots(batch);
  if (!store.doubles().empty()) find_doubles(network_.grid(), store, rows, releases, batch);
  deliver_(type, batch);
  batch.doubles.clear();
}

std::span<const Arrival> Transmitter::pass_traces(SynapseStore& store, std::span<const RowSpike> rows) {
  for (const RowSpike& row : rows) traces_.add(store.type(), row.step, store.traces()[row.id]);
  return traces_.advance_all();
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

void Transmitter::record(SynapseType type, std::span<const RowSpike> rows, const DeliveryBatch& batch) {
  const std::span<const SourceId> neurons = network_.share().neurons();
  SynapseStore& store = network_.stores()[type];
  Step earliest = max_step;
  for (const RowSpike& row : rows) earliest = std::min(earliest, row.step);
  for (const Recorder* recorder : recorders_) {
    if (recorder->stop < earliest) continue;  // A script's loop may have closed thousands.
    for (std::size_t end = 0; const RowSpike& row : rows) {
      const std::size_t first = std::exchange(end, end + row.count);
      if (!records(*recorder, network_.row_types().model_type(type), {row.step, row.source})) continue;
      for (std::size_t i = first; i < end; ++i) {
        const SourceId target = neurons[batch.positions[i]];
        if (!recorder->neurons.contains(target)) continue;
        const double weight =
            learns(store.type()) ? store.learned(row.first)[i - first].value : batch.weights[i];
        events_.push_back({row.step, recorder->id, target, row.source, weight,
                           (row.first + i - first) * network_.stores().size() + type});
      }
    }
  }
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
