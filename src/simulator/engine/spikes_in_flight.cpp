#include "simulator/engine/spikes_in_flight.hpp"

#include <algorithm>

#include "simulator/engine/synapse_store.hpp"

namespace spikemux::sim {

bool spikes_give_input(const Model& model) {
  return std::ranges::none_of(
      model.projections, [&](const Projection& each) { return has_trace(model.synapse_types[each.type]); });
}

void SpikesInFlight::add(std::span<const Spike> fired, Step arrived) {
  while (!volleys_.empty() && volleys_.front().step <= arrived) volleys_.pop_front();
  for (const Spike spike : fired) {
    if (!volleys_.empty() && volleys_.back().source == spike.source && volleys_.back().step == spike.step) {
      ++volleys_.back().count;
    } else {
      volleys_.push_back({spike.source, spike.step});
    }
  }
}

std::vector<Volley> SpikesInFlight::list(Step arrived) const {
  std::vector<Volley> list;
  std::ranges::copy_if(volleys_, std::back_inserter(list),
                       [&](Volley volley) { return volley.step > arrived; });
  std::ranges::sort(list);
  return list;
}

void SpikesInFlight::save(std::span<const Volley> list, SourceId neuron, Step now, ByteWriter& out) {
  const std::span own(std::ranges::lower_bound(list, neuron, {}, &Volley::source),
                      std::ranges::upper_bound(list, neuron, {}, &Volley::source));
  out.varint(own.size());
  for (const Volley volley : own) {
    out.varint(now - volley.step);
    out.varint(volley.count);
  }
}

void SpikesInFlight::load(SourceId neuron, Step now, ByteReader& in) {
  for (std::size_t left = in.count(2); left > 0; --left) {
    const std::uint64_t age = in.varint();
    const std::uint64_t count = in.varint();
    if (age >= now || count == 0 || count > max_multiplicity)
      throw FormatError("a neuron's spikes in flight do not fit the checkpoint");
    volleys_.push_back({neuron, static_cast<Step>(now - age), static_cast<std::uint32_t>(count)});
  }
}

std::vector<Volley> gather_volleys(Communicator& communicator, std::span<const Volley> own) {
  Bytes bytes;
  ByteWriter(bytes).raw(std::as_bytes(own));
  std::vector<Volley> all;
  for (const Bytes& part : communicator.all_gather(Channel::main, std::move(bytes))) {
    for (ByteReader in(part); !in.empty();) all.push_back(in.get<Volley>());
  }
  std::ranges::sort(all);
  return all;
}

}  // namespace spikemux::sim
