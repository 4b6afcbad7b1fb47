#include "simulator/engine/state/neuron_items.hpp"

#include "simulator/engine/state/history_trim.hpp"
#include "simulator/engine/state/learned_weights.hpp"
#include "simulator/engine/state/weight_replay.hpp"

namespace spikemux::sim {

NeuronItems::NeuronItems(Network& network, Workers& workers, Neurons& neurons, PortInputs& input,
                         RoundFactors& factors, IndividualSynapses& individual)
    : network_(network),
      share_(network.share()),
      workers_(workers),
      neurons_(neurons),
      input_(input),
      factors_(factors),
      individual_(individual),
      keeps_spikes_(spikes_give_input(network.model())),
      scratch_(workers.size()) {
  for (Port port = 0; port < input.size(); ++port) stored_input_.emplace_back(network, input[port]);
}

bool NeuronItems::save(ItemWriter& items, Slices slices, bool serves_replay, BriefInput* brief) {
  has_factors_ = serves_replay && factors_.any();
  const Step now = input_.now();
  saves_link_ = slices != 0 && slices != all_slices;
  saved_volleys_.reset();
  if (keeps_spikes_ && now - std::min(now, network_.longest_delay()) >= sums_loaded_at_)
    saved_volleys_ = neurons_.in_flight().list(now);
  saved_spikes_.reset();
  if (slices != all_slices && neurons_.history() != nullptr) {
    saved_spikes_.emplace(*neurons_.history(), silent_before_in_items(network_.model(), slices, now));
    add_silent_rows(network_.model(), network_, workers_, slices, *saved_spikes_);
  }
  const auto save = [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    save_neuron(worker, index, weights, items, brief);
  };
  individual_.gather_traces();
  const auto is_wanted = [&](SourceId neuron) { return items.wants(neuron); };
  if (slices == all_slices && !std::ranges::all_of(share_.neurons(), is_wanted)) {
    read_chosen_weights(network_, workers_, is_wanted, save);
  } else {
    read_learned_weights(network_, workers_, save, slices, &list_room_);
  }
  if (slices == all_slices) list_room_ = {};
  saved_volleys_.reset();
  saved_spikes_.reset();
  bool is_exact = true;
  for (Scratch& scratch : scratch_) {
    scratch.tile_input.clear();
    is_exact &= std::exchange(scratch.is_exact, true);
  }
  return is_exact;
}

void NeuronItems::save_neuron(Worker worker, std::uint32_t index, std::span<const double> weights,
                              ItemWriter& items, BriefInput* brief) {
  const InputGeometry& geometry = network_.geometry();
  const std::uint32_t position = share_.first_position(worker) + index;
  const std::uint32_t in_tile = index % geometry.tile_size();
  const SourceId neuron = share_.neurons()[position];
  auto& [item, tile_input, is_exact] = scratch_[worker];
  item.clear();
  ByteWriter out(item);
  out.array(weights);
  neurons_.tile_at(position).save(in_tile, out);
  const Port ports = population_of(network_.model(), neuron).ports;
  if (saved_volleys_ || saves_link_) {
    StoredInput::save_nothing(ports, out);
  } else if (brief != nullptr) {
    is_exact &= brief->save(worker, position, out);
  } else {
    if (in_tile == 0) {
      tile_input.resize(neurons_.tile_at(position).ports());
      for (Port port = 0; port < tile_input.size(); ++port) {
        tile_input[port].resize(neurons_.neurons_of(position >> geometry.tile_bits).size());
        is_exact &= stored_input_[port].save(worker, position >> geometry.tile_bits, tile_input[port]);
      }
    }
    for (Port port = 0; port < ports; ++port) out.raw(tile_input[port][in_tile]);
  }
  neurons_.traces().save(position, out);
  network_.modulations().save(network_.model(), neuron, out);
  if (network_.keeps_spikes(position))
    neurons_.history()->save(position, out, saved_spikes_ ? &*saved_spikes_ : nullptr);
  if (network_.learning_onto(position) > 0 && has_factors_) factors_.save(position, out);
  if (saved_volleys_) SpikesInFlight::save(*saved_volleys_, neuron, input_.now(), out);
  individual_.save(position, out);
  items.add(neuron, item);
}

void NeuronItems::load(ItemReader& items, BriefInput* brief) {
  const bool is_brief = brief != nullptr;
  has_factors_ = is_brief && factors_.any();
  sums_loaded_at_ = 0;
  const auto load = [&](Worker worker, std::uint32_t index, std::span<double> weights) {
    load_neuron(worker, index, weights, items, brief);
  };
  individual_.forget_traces();
  write_learned_weights(network_, workers_, load, is_brief ? 0 : all_slices);
  individual_.scatter_traces();
}

void NeuronItems::load_neuron(Worker worker, std::uint32_t index, std::span<double> weights,
                              ItemReader& items, BriefInput* brief) {
  const std::uint32_t position = share_.first_position(worker) + index;
  const SourceId neuron = share_.neurons()[position];
  items.read(neuron, scratch_[worker].item);
  ByteReader in(scratch_[worker].item);
  read_weight_list(in, weights);
  neurons_.tile_at(position).load(index % network_.geometry().tile_size(), in);
  const Port ports = population_of(network_.model(), neuron).ports;
  if (brief != nullptr) {
    brief->load(worker, position, in);
  } else {
    for (Port port = 0; port < ports; ++port) stored_input_[port].load(worker, position, in);
  }
  neurons_.traces().load(position, in);
  network_.modulations().load(network_.model(), neuron,
                              Modulations::take_stored(network_.model(), neuron, in));
  if (network_.keeps_spikes(position) && neurons_.history()->load(position, in) && brief == nullptr)
    throw FormatError("a neuron's whole state lacks some of its past spikes");
  if (network_.learning_onto(position) > 0 && has_factors_)
    factors_.load(position, in.raw(RoundFactors::stored_bytes(in.rest())));
  individual_.load(position, in);
  if (keeps_spikes_ && !in.empty()) {
    neurons_.in_flight().load(worker, neuron, input_.now(), in);
  } else if (sums_loaded_at_ != input_.now()) {
    sums_loaded_at_ = input_.now();
  }
  if (!in.empty()) throw FormatError("a neuron's stored state is too long");
}

void NeuronItems::reset() {
  sums_loaded_at_ = 0;
  workers_.run([&](Worker worker) { neurons_.reset(worker); });
  if (neurons_.history() != nullptr) draw_first_weights(network_.model(), network_, workers_);
  neurons_.traces().clear();
  individual_.forget_traces();
  network_.modulations() = Modulations(network_.model());
}

}  // namespace spikemux::sim
