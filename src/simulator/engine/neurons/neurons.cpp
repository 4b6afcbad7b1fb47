#include "simulator/engine/neurons/neurons.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace spikemux::sim {
namespace {

/// A worker with no more keeps their state and stimuli in its second-level cache.
constexpr std::size_t most_cached_neurons = 4096;

std::vector<SourceId> by_worker(const Share& share) {
  std::vector<SourceId> neurons;
  for (Worker worker = 0; worker < share.workers(); ++worker) {
    for (std::uint32_t index = 0; const SourceId neuron : share.of_worker(worker)) {
      if (share.has_neuron(index++)) neurons.push_back(neuron);
    }
  }
  return neurons;
}

/// Calls add(position, step) for each spike. What a neuron keeps of its spikes has long left the caches.
template <class Keeper, class Add>
void add_spikes(const Share& share, std::span<const Spike> spikes, const Keeper& keeper, Add add) {
  std::array<std::uint32_t, 32> room{};
  while (!spikes.empty()) {
    const std::span positions(room.data(), std::min(room.size(), spikes.size()));
    for (std::size_t i = 0; i < positions.size(); ++i) positions[i] = share.position_of(spikes[i].source);
    keeper.prefetch_for_adding(positions);
    for (std::size_t i = 0; i < positions.size(); ++i) add(positions[i], spikes[i].step);
    spikes = spikes.subspan(positions.size());
  }
}

}  // namespace

Neurons::Neurons(Network& network, Workers& workers, PortInputs& input)
    : network_(network),
      geometry_(network.geometry()),
      input_(input),
      samples_(network.model(), by_worker(network.share())),
      tiles_(geometry_.tiles),
      tile_neurons_(geometry_.tiles),
      // With one tile each, none is ever left. A ring's worker adds late rows to it right after its own
      // update, so no other worker may still be taking from it.
      claims_(workers.size(),
              geometry_.shares_work && geometry_.first_tile(1) > 1 && geometry_.ring_steps == 0),
      results_(workers.size()),
      traces_(network),
      in_flight_(network.model(), workers.size()) {
  const Model& model = network.model();
  if (std::ranges::any_of(model.synapse_types, learns))
    history_ = std::make_unique<SpikeHistory>(model, network.share().neurons());
  has_visits_ =
      std::ranges::any_of(model.synapse_types, [](const auto& each) { return each.visits.has_value(); });
  workers_.resize(workers.size(), {TraceBatch(model.step_ms)});
  deal_tiles();
  const bool stay_cached = network.share().size() <= workers.size() * most_cached_neurons;
  workers.run([&](Worker worker) {
    workers_[worker].input.resize(input.size());
    for (const std::uint32_t tile : workers_[worker].tiles) {
      tiles_[tile] = std::make_unique<NeuronGroup>(model, neurons_of(tile), &samples_, stay_cached);
      for (Port port = 0; geometry_.ring_steps > 0 && port < tiles_[tile]->ports(); ++port)
        input[port].make_ring(worker, tile);
    }
  });
}

void Neurons::deal_tiles() {
  const Share& share = network_.share();
  const auto cut = [&](std::span<const SourceId> neurons, const auto& home_of) {
    for (std::size_t first = 0; first < neurons.size(); first += geometry_.tile_size()) {
      const auto tile =
          static_cast<std::uint32_t>((&neurons[first] - share.neurons().data()) >> geometry_.tile_bits);
      tile_neurons_[tile] =
          neurons.subspan(first, std::min<std::size_t>(geometry_.tile_size(), neurons.size() - first));
      workers_[home_of(static_cast<double>(first) / static_cast<double>(neurons.size()))].tiles.push_back(
          tile);
    }
  };
  for (std::uint32_t block = 0; block < share.blocks(); ++block)
    cut(share.of_block(block), [&](double part) { return share.home_of(block, part); });
  for (Worker worker = 0; share.blocks() == 0 && worker < share.workers(); ++worker)
    cut(share.of_worker(worker), [&](double /*part*/) { return worker; });
}

// Where a tile takes far longer than the others, it must begin first, and those are left for other workers.
void Neurons::offer_tiles(Worker worker) {
  PerWorker& own = workers_[worker];
  if (own.slowest != 0) std::swap(own.tiles.front(), own.tiles[std::exchange(own.slowest, 0)]);
  claims_.offer(worker, own.tiles.size());
}

void Neurons::update(Worker worker, Interval interval, bool are_held) {
  Results& results = results_[worker];
  results.fired.clear();
  results.overflow = {};
  workers_[worker].next_interval = {interval.last + 1, interval.last + interval.steps()};
  workers_[worker].undrawn.clear();
  input_.begin_taking(worker);

  Duration longest{};
  while (const std::optional<Claims::Claim> claim = claims_.claim(worker)) {
    const bool is_timed =
        geometry_.shares_work && claim->owner == worker && workers_[worker].tiles.size() > 1;
    const TimePoint start = is_timed ? std::chrono::steady_clock::now() : TimePoint();
    update_tile(worker, workers_[claim->owner].tiles[claim->piece], interval);
    if (const Duration time = is_timed ? std::chrono::steady_clock::now() - start : Duration();
        time > 2 * longest)
      longest = time, workers_[worker].slowest = claim->piece;
  }
  if (has_silent_)
    std::erase_if(results.fired, [&](Spike spike) { return is_silent(network_.model(), spike.source); });
  input_.help_taking(worker);
  input_.advance_to(worker, interval.last);
  if (!are_held) note_sent(worker, results.fired, interval.last);
  workers_[worker].lacks_history = history_ != nullptr;
  // Their deliveries look at spikes that are still on their way. None of those overlaps with this update.
  if (has_visits_) complete_history(worker);
}

void Neurons::complete_history(Worker worker) {
  if (!std::exchange(workers_[worker].lacks_history, false)) return;
  add_spikes(network_.share(), results_[worker].fired, *history_, [&](std::uint32_t position, Step step) {
    if (network_.keeps_spikes(position)) history_->add(position, step);
  });
}

void Neurons::update_tile(Worker worker, std::uint32_t tile, Interval interval) {
  Results& results = results_[worker];
  NeuronGroup& group = *tiles_[tile];
  workers_[worker].undrawn.push_back(&group);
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

void Neurons::note_sent(Worker worker, std::span<const Spike> fired, Step now) {
  in_flight_.add(worker, fired, now);
  if (!traces_.any()) return;
  add_spikes(network_.share(), fired, traces_, [&](std::uint32_t position, Step step) {
    traces_.add(position, step, workers_[worker].trace_batch);
  });
}

bool Neurons::draw_ahead(Worker worker) {
  PerWorker& own = workers_[worker];
  if (own.undrawn.empty()) return false;
  if (!own.undrawn.back()->draw_ahead(own.next_interval)) own.undrawn.pop_back();
  return true;
}

void Neurons::reset(Worker worker) {
  for (const std::uint32_t tile : workers_[worker].tiles) tiles_[tile]->reset();
  for (std::uint32_t index = 0; history_ && index < network_.share().of_worker(worker).size(); ++index)
    history_->clear(network_.share().first_position(worker) + index);
}

void Neurons::renew(Workers& workers, const Renewal& renewal) {
  has_silent_ = has_silent_neurons(network_.model());
  if (renewal.recorders) samples_ = SampleStore(network_.model(), by_worker(network_.share()));
  workers.run([&](Worker worker) {
    for (const std::uint32_t tile : workers_[worker].tiles) tiles_[tile]->renew(renewal);
  });
  if (renewal.tau_minus && history_) renew_history();
}

void Neurons::renew_history() {
  auto renewed = std::make_unique<SpikeHistory>(network_.model(), network_.share().neurons());
  for (std::uint32_t position = 0; position < network_.share().neurons().size(); ++position) {
    Bytes saved;
    ByteWriter out(saved);
    history_->save(position, out);
    ByteReader in(saved);
    renewed->load(position, in);
  }
  history_ = std::move(renewed);
}

double Neurons::read(SourceId neuron, const Recordable& what) {
  const std::uint32_t position = network_.share().position_of(neuron);
  return tile_at(position).read(position % geometry_.tile_size(), what);
}

std::size_t Neurons::bytes() const {
  std::size_t sum = history_ ? history_->bytes() : 0;
  for (const std::unique_ptr<NeuronGroup>& tile : tiles_) sum += tile ? tile->bytes() : 0;
  return sum;
}

}  // namespace spikemux::sim
