// After brief_input_key comes an array of bytes. That has the spikes in flight, and for each port a Form and
// its sums. Items of releases up to 0.9.0 have plain sums in place of all this.
#include "simulator/engine/state/brief_input.hpp"

#include <algorithm>

#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/engine/delivery/passing_again.hpp"
#include "simulator/engine/neurons/sort_by_source.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/replay/stored_neuron.hpp"

namespace spikemux::sim {
namespace {

enum class Form : std::uint8_t { plain, differences };

/// Takes one neuron's pending input from `in`, and reads it port by port.
class PortsReader {
 public:
  PortsReader(SourceId neuron, Port ports, Step now, ByteReader& in) : in_(take_pending_input(ports, in)) {
    if (ByteReader ahead = in_; !ahead.empty() && ahead.varint() == brief_input_key) {
      in_ = ByteReader(ahead.view());
      volleys_ = SpikesInFlight::read(neuron, now, in_);
      has_forms_ = true;
    }
  }

  const std::vector<Volley>& volleys() const { return volleys_; }
  /// Of the next port, whose sums are then to be taken from sums().
  Form next_form() {
    const Form form = has_forms_ ? in_.get<Form>() : Form::plain;
    if (form > Form::differences) throw FormatError("a neuron's pending input has an unknown form");
    return form;
  }
  ByteReader& sums() { return in_; }

 private:
  ByteReader in_;
  std::vector<Volley> volleys_;
  bool has_forms_ = false;
};

}  // namespace

std::vector<Volley> volleys_in_items(const Network& network, Workers& workers, ItemReader& items, Step now) {
  std::vector<std::vector<Volley>> lists(workers.size());
  skip_learned_weights(network, workers, [&](Worker worker, std::uint32_t index, std::span<double> /*none*/) {
    const SourceId neuron = network.share().of_worker(worker)[index];
    Bytes item;
    items.read(neuron, item);
    ByteReader in(item);
    take_weights_and_state(network.model(), neuron, in);
    const PortsReader reader(neuron, population_of(network.model(), neuron).ports, now, in);
    std::ranges::copy(reader.volleys(), std::back_inserter(lists[worker]));
  });
  std::vector<Volley> all;
  for (const std::vector<Volley>& list : lists) all.insert(all.end(), list.begin(), list.end());
  sort_by_source(all);
  return all;
}

BriefInput::BriefInput(Network& network, DrawnDelivery* drawn, Communicator& communicator, Workers& workers,
                       PortInputs& input, std::optional<PortInputs>& room, std::vector<Volley> own)
    : network_(network), input_(input), own_(std::move(own)), workers_(workers.size()) {
  gather_volleys(communicator, own_, [&](std::span<const Volley> volleys) {
    if (!room) room.emplace(network.geometry(), network.grid(), workers, network.synapses_by_port());
    if (expected_ == nullptr) {
      expected_ = &*room;
      expected_->restart_at(input.now());
    }
    workers.run([&](Worker worker) {
      pass_again(network, worker, volleys, *expected_);
      if (drawn != nullptr) drawn->pass_again(worker, volleys, *expected_);
    });
  });
}

StoredInput BriefInput::stored(PortInputs& input, Port port) const { return {network_, input[port]}; }

std::size_t BriefInput::turn_to(Worker worker, std::uint32_t position) {
  const InputGeometry& geometry = network_.geometry();
  const std::uint32_t tile = position >> geometry.tile_bits;
  if (std::exchange(workers_[worker].tile, tile) == tile) return 0;
  workers_[worker].ports.resize(input_.size());
  const Share& share = network_.share();
  const std::uint32_t first_index = (tile << geometry.tile_bits) - share.first_position(worker);
  std::size_t neurons =
      std::min<std::size_t>(geometry.tile_size(), share.of_worker(worker).size() - first_index);
  while (!share.has_neuron(first_index + neurons - 1)) --neurons;
  return neurons;
}

bool BriefInput::save(Worker worker, std::uint32_t position, ByteWriter& out) {
  PerWorker& own = workers_[worker];
  bool is_exact = true;
  const std::size_t neurons = turn_to(worker, position);
  for (Port port = 0; neurons > 0 && port < input_.size(); ++port) {
    TileSums& sums = own.ports[port];
    sums.saved.resize(neurons);
    sums.are_plain = !write_differences(input_[port], expected_ != nullptr ? &(*expected_)[port] : nullptr,
                                        worker, own.tile.value(), sums.saved);
    if (sums.are_plain) is_exact &= stored(input_, port).save(worker, own.tile.value(), sums.saved);
  }
  const SourceId neuron = network_.share().neurons()[position];
  own.bytes.clear();
  ByteWriter inner(own.bytes);
  SpikesInFlight::save(own_, neuron, input_.now(), inner);
  for (const TileSums& sums : std::span(own.ports).first(population_of(network_.model(), neuron).ports)) {
    inner.put(sums.are_plain ? Form::plain : Form::differences);
    inner.raw(sums.saved[position % network_.geometry().tile_size()]);
  }
  out.varint(brief_input_key);
  out.array(own.bytes);
  return is_exact;
}

void BriefInput::load(Worker worker, std::uint32_t position, ByteReader& in) {
  PerWorker& own = workers_[worker];
  const std::size_t neurons = turn_to(worker, position);
  for (Port port = 0; neurons > 0 && port < input_.size(); ++port) {
    own.ports[port].expected.resize(neurons);
    if (expected_ != nullptr)
      stored(*expected_, port).list(worker, own.tile.value(), own.ports[port].expected);
  }
  const SourceId neuron = network_.share().neurons()[position];
  const Port ports = population_of(network_.model(), neuron).ports;
  PortsReader reader(neuron, ports, input_.now(), in);
  for (Port port = 0; port < ports; ++port) {
    const StoredInput input = stored(input_, port);
    if (reader.next_form() == Form::plain) {
      input.load(worker, position, reader.sums());
      continue;
    }
    read_differences(network_.grid(), network_.geometry().max_delay,
                     own.ports[port].expected[position % network_.geometry().tile_size()], reader.sums(),
                     own.restored);
    for (const StoredSum& sum : own.restored) input.add(worker, position, sum);
  }
}

WholeInput::WholeInput(const Model& model, SumKeys keys, const Network& network, Communicator& communicator,
                       Workers& workers, ItemReader& items, Step now)
    : model_(model),
      keys_(keys),
      now_(now),
      grid_(with_widest_sums(model)),
      synapses_(
          model, grid_,
          [&placement = network.placement(), rank = communicator.rank()](SourceId neuron) {
            return placement.rank_of(neuron) == rank;
          },
          all_volleys(communicator, volleys_in_items(network, workers, items, now))) {}

void WholeInput::copy(SourceId neuron, std::span<const double> learned, ByteReader& in,
                      ByteWriter& out) const {
  const Port ports = population_of(model_, neuron).ports;
  std::vector<std::map<std::pair<Step, bool>, std::vector<double>>> cells(ports);
  synapses_.pass(neuron, now_, learned, [&](Port port, Step arrival, double weight) {
    grid_.add(weight,
              cells[port].try_emplace({arrival - now_, weight < 0}, grid_.planes()).first->second.data(), 1);
  });
  PortsReader reader(neuron, ports, now_, in);
  for (Port port = 0; port < ports; ++port) {
    if (reader.next_form() == Form::plain) {
      out.raw(take_pending_input(1, reader.sums()));
      continue;
    }
    SumList expected, actual;
    for (const auto& [cell, planes] : cells[port]) {
      for (std::size_t plane = 0; plane < planes.size(); ++plane) {
        if (planes[plane] != 0) expected.push_back({cell.first, cell.second, plane, planes[plane]});
      }
    }
    read_differences(grid_, max_delay_steps, expected, reader.sums(), actual);
    write_stored_sums(grid_, keys_, actual, out);
  }
}

}  // namespace spikemux::sim
