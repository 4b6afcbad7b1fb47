#include "simulator/engine/neurons/neurons.hpp"

#include <algorithm>

namespace spikemux::sim {
namespace {

/// A worker with no more keeps their state and stimuli in its second-level cache.
constexpr std::size_t most_cached_neurons = 4096;

std::vector<SourceId> by_worker(const Share& share) {
  std::vector<SourceId> neurons;
  for (Worker worker = 0; worker < share.workers(); ++worker)
    neurons.insert(neurons.end(), share.of_worker(worker).begin(), share.of_worker(worker).end());
  return neurons;
}

}  // namespace

Neurons::Neurons(Network& network, Workers& workers, PortInputs& input)
    : network_(network),
      geometry_(network.geometry()),
      input_(input),
      samples_(network.model(), by_worker(network.share())),
      tiles_(geometry_.tiles),
      // With one tile each, none is ever left.
      claims_(workers.size(), geometry_.shares_work && geometry_.first_tile(1) > 1),
      results_(workers.size()),
      traces_(network),
      in_flight_(network.model(), workers.size()) {
  const Model& model = network.model();
  if (std::ranges::any_of(model.synapse_types, learns))
    history_ = std::make_unique<SpikeHistory>(model, network.share().neurons());
  workers_.resize(workers.size(), {TraceBatch(model.step_ms)});
  workers.run([&](Worker worker) {
    const std::size_t neurons = network.share().of_worker(worker).size();
    workers_[worker].tiles = (neurons + geometry_.tile_size() - 1) >> geometry_.tile_bits;
    workers_[worker].input.resize(input.size());
    for (std::uint32_t nth = 0; nth < workers_[worker].tiles; ++nth) {
      const std::uint32_t tile = geometry_.first_tile(worker) + nth;
      tiles_[tile] =
          std::make_unique<NeuronGroup>(model, neurons_of(tile), &samples_, neurons <= most_cached_neurons);
    }
  });
}

std::span<const SourceId> Neurons::neurons_of(std::uint32_t tile) const {
  const Share& share = network_.share();
  const std::uint32_t first = tile << geometry_.tile_bits;
  const Worker owner = share.worker_at(first);
  const std::span<const SourceId> rest = share.of_worker(owner).subspan(first - share.first_position(owner));
  return rest.first(std::min<std::size_t>(rest.size(), geometry_.tile_size()));
}

void Neurons::update(Worker worker, Interval interval) {
  Results& results = results_[worker];
  results.fired.clear();
  results.overflow = {};
  workers_[worker].next_interval = {interval.last + 1, interval.last + interval.steps()};
  workers_[worker].drawing_tile = 0;
  input_.begin_taking(worker);

  while (const std::optional<Claims::Claim> claim = claims_.claim(worker))
    update_tile(worker, geometry_.first_tile(claim->owner) + claim->piece, interval);
  in_flight_.add(worker, results.fired, interval.last);
  if (traces_.any()) remember_spikes(worker);
}

void Neurons::update_tile(Worker worker, std::uint32_t tile, Interval interval) {
  Results& results = results_[worker];
  NeuronGroup& group = *tiles_[tile];
  const std::span input(workers_[worker].input.data(), group.ports());
  for (Interval part{0, interval.first - 1}; part.last < interval.last;) {
    part = geometry_.part_of_window(part.last + 1, interval.last);
    const bool with_rests = group.has_inherited_input();
    for (Port port = 0; port < input.size(); ++port)
      input[port] = input_[port].take(worker, tile, part, neurons_of(tile), with_rests);
    results.overflow = first_overflow(results.overflow, group.update(part, input, results.fired));
    for (Port port = 0; port < input.size(); ++port) input_[port].end_taking(worker, tile, part);
  }
}

void Neurons::remember_spikes(Worker worker) {
  for (const Spike spike : results_[worker].fired) {
    const std::uint32_t position = network_.share().position_of(spike.source);
    traces_.add(position, spike.step, workers_[worker].trace_batch);
    if (network_.learning_onto(position) > 0) history_->add(position, spike.step);
  }
}

bool Neurons::draw_ahead(Worker worker) {
  PerWorker& own = workers_[worker];
  if (own.drawing_tile == workers_[worker].tiles) return false;
  if (!tiles_[geometry_.first_tile(worker) + own.drawing_tile]->draw_ahead(own.next_interval))
    ++own.drawing_tile;
  return true;
}

void Neurons::reset(Worker worker) {
  for (std::uint32_t nth = 0; nth < workers_[worker].tiles; ++nth)
    tiles_[geometry_.first_tile(worker) + nth]->reset();
  for (std::uint32_t index = 0; history_ && index < network_.share().of_worker(worker).size(); ++index)
    history_->clear(network_.share().first_position(worker) + index);
}

std::size_t Neurons::bytes() const {
  std::size_t sum = history_ ? history_->bytes() : 0;
  for (const std::unique_ptr<NeuronGroup>& tile : tiles_) sum += tile ? tile->bytes() : 0;
  return sum;
}

}  // namespace spikemux::sim
