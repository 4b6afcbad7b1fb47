#include "simulator/engine/worker_state.hpp"

#include "simulator/engine/learned_weights.hpp"

namespace spikemux::sim {

using Clock = std::chrono::steady_clock;

WorkerState::WorkerState(Network& network, Worker worker, SpikeHistory* history, SourceTraces& traces,
                         bool audit)
    : network_(network),
      worker_(worker),
      history_(history),
      traces_(traces),
      trace_batch_(network.model().step_ms),
      input_(network.geometry(), network.grid(), network.plan().ring),
      transmitter_(network, worker, history, audit),
      deliverer_(network, worker, transmitter_, input_),
      audit_(audit),
      keeps_spikes_(spikes_give_input(network.model())) {
  const std::span<const SourceId> neurons = network.share().of_worker(worker);
  const std::size_t tile_size = network.geometry().tile_size();
  for (std::size_t first = 0; first < neurons.size(); first += tile_size) {
    tiles_.emplace_back(network.model(), neurons.subspan(first, std::min(tile_size, neurons.size() - first)));
  }
}

void WorkerState::deliver() {
  const TimePoint start = Clock::now();
  const Duration in_exchange = network_.exchange().deliver(worker_, deliverer_);
  deliver_time_ += Clock::now() - start - in_exchange;
}

void WorkerState::update(Interval interval) {
  const TimePoint start = Clock::now();
  fired_.clear();
  samples_.clear();
  overflow_ = {};
  next_ = {interval.last + 1, interval.last + interval.steps()};
  drawing_tile_ = 0;
  for (std::uint32_t tile = 0; tile < tiles_.size(); ++tile) {
    for (Interval part{0, interval.first - 1}; part.last < interval.last;) {
      part = network_.geometry().part_of_window(part.last + 1, interval.last);
      const InputRows input = input_.take(part, tile, network_.share().of_worker(worker_));
      overflow_ = first_overflow(overflow_, tiles_[tile].update(part, input, fired_, samples_));
    }
  }
  input_.advance_to(interval.last);
  if (keeps_spikes_) in_flight_.add(fired_, arrived());
  if (traces_.any()) remember_spikes();
  update_time_ += Clock::now() - start;
}

void WorkerState::remember_spikes() {
  for (const Spike spike : fired_) {
    const std::uint32_t position = network_.share().position_of(spike.source);
    traces_.add(position, spike.step, trace_batch_);
    if (network_.learning_onto(position) > 0) history_->add(position, spike.step);
  }
}

bool WorkerState::draw_ahead() {
  if (drawing_tile_ == tiles_.size()) return false;
  if (!tiles_[drawing_tile_].draw_ahead(next_)) ++drawing_tile_;
  return true;
}

void WorkerState::complete_audit() {
  if (audit_) deliverer_.finish_rows();
}

void WorkerState::begin_save() {
  complete_audit();
  if (saves_spikes()) {
    saved_volleys_ = spikes_in_flight();
  } else {
    deliverer_.finish_rows();
  }
}

void WorkerState::save(std::uint32_t index, std::span<const double> weights, ItemWriter& items) {
  const std::uint32_t position = position_of(index);
  item_.clear();
  ByteWriter out(item_);
  out.array(weights);
  tile_of(index).save(in_tile(index), out);
  if (saves_spikes()) {
    PendingInput::save_nothing(out);
  } else {
    if (in_tile(index) == 0) input_.save(index >> network_.geometry().tile_bits, tile_input_);
    out.raw(tile_input_[in_tile(index)]);
  }
  traces_.save(position, out);
  if (network_.learning_onto(position) > 0) history_->save(position, out);
  const SourceId neuron = network_.share().neurons()[position];
  if (saves_spikes()) SpikesInFlight::save(saved_volleys_, neuron, input_.now(), out);
  items.add(neuron, item_);
  if (index + 1 == network_.share().of_worker(worker_).size()) tile_input_.clear();
}

void WorkerState::clear_input(Step step) {
  input_.restart_at(step);
  deliverer_.clear();
  transmitter_.set_digest(0);
  in_flight_.clear();
  first_kept_after_ = 0;
}

void WorkerState::load(std::uint32_t index, std::span<double> weights, ItemReader& items) {
  const std::uint32_t position = position_of(index);
  items.read(network_.share().neurons()[position], item_);
  ByteReader in(item_);
  read_weight_list(in, weights);
  tile_of(index).load(in_tile(index), in);
  input_.load(index, in);
  traces_.load(position, in);
  if (network_.learning_onto(position) > 0) history_->load(position, in);
  if (keeps_spikes_ && !in.empty()) {
    in_flight_.load(network_.share().neurons()[position], input_.now(), in);
  } else {
    first_kept_after_ = input_.now();
  }
  if (!in.empty()) throw FormatError("a neuron's stored state is too long");
}

void WorkerState::reset_neurons() {
  clear_input(0);
  for (NeuronGroup& tile : tiles_) tile.reset();
  for (std::uint32_t index = 0; history_ != nullptr && index < network_.share().of_worker(worker_).size();
       ++index)
    history_->clear(position_of(index));
}

std::size_t WorkerState::bytes() const {
  std::size_t sum = input_.bytes() + deliverer_.bytes();
  for (const NeuronGroup& tile : tiles_) sum += tile.bytes();
  return sum;
}

}  // namespace spikemux::sim
