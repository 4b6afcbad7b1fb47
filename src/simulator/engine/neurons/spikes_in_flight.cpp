#include "simulator/engine/neurons/spikes_in_flight.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/engine/neurons/sort_by_source.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// In two or three bytes each, since every process gets them.
Bytes pack(std::span<const Volley> volleys) {
  Bytes bytes;
  if (volleys.empty()) return bytes;
  ByteWriter out(bytes);
  const Step last = std::ranges::max(volleys, {}, &Volley::step).step;
  out.put(last);
  for (SourceId source = 0; const Volley volley : volleys) {
    out.varint(std::uint64_t{volley.source - std::exchange(source, volley.source)} << 1 |
               (volley.count > 1 ? 1 : 0));
    out.varint(last - volley.step);
    if (volley.count > 1) out.varint(volley.count);
  }
  return bytes;
}

void unpack(ByteView bytes, std::vector<Volley>& into) {
  if (bytes.empty()) return;
  ByteReader in(bytes);
  const auto last = in.get<Step>();
  for (SourceId source = 0; !in.empty();) {
    const std::uint64_t key = in.varint();
    source += static_cast<SourceId>(key >> 1);
    into.push_back({source, static_cast<Step>(last - in.varint()),
                    key % 2 == 1 ? static_cast<std::uint32_t>(in.varint()) : 1});
  }
}

}  // namespace

SpikesInFlight::SpikesInFlight(const Model& model, Worker workers) : lists_(workers) {
  if (!spikes_give_input(model) && std::ranges::none_of(model.synapse_types, learns)) return;
  struct Edge {
    bool begins;
    Step delay;
  };
  std::multimap<SourceId, Edge> edges;
  for (const Projection& projection : model.projections) {
    const Step delay = bounds_of(model, projection).max_delay;
    edges.insert({projection.sources.first, {true, delay}});
    edges.insert({projection.sources.first + projection.sources.size, {false, delay}});
  }
  std::multiset<Step> delays = {0};
  reaches_.push_back({0, 0});
  for (const auto& [source, edge] : edges) {
    edge.begins ? delays.insert(edge.delay) : delays.erase(delays.find(edge.delay));
    if (reaches_.back().first != source) reaches_.push_back({source, 0});
    reaches_.back().longest_delay = *delays.rbegin();
  }
}

void SpikesInFlight::restart(Step longest_delay) {
  longest_delay_ = longest_delay;
  for (List& list : lists_) list = {};
}

bool SpikesInFlight::has_arrived(Volley volley, Step now) const {
  if (now - volley.step >= longest_delay_) return true;
  const auto after = std::ranges::upper_bound(reaches_, volley.source, {}, &Reach::first);
  return now - volley.step >= std::prev(after)->longest_delay;
}

void SpikesInFlight::add(Worker worker, std::span<const Spike> fired, Step now) {
  if (reaches_.empty()) return;
  auto& [volleys, size_when_pruned] = lists_[worker];
  if (constexpr std::size_t few = 256; volleys.size() > 2 * size_when_pruned + few) {
    std::erase_if(volleys, [&](Volley volley) { return has_arrived(volley, now); });
    size_when_pruned = volleys.size();
  }
  for (const Spike spike : fired) {
    if (!volleys.empty() && volleys.back().source == spike.source && volleys.back().step == spike.step) {
      ++volleys.back().count;
    } else {
      volleys.push_back({spike.source, spike.step});
    }
  }
}

std::vector<Volley> SpikesInFlight::list(Step now) const {
  std::vector<Volley> all;
  for (const List& list : lists_) {
    std::ranges::copy_if(list.volleys, std::back_inserter(all),
                         [&](Volley volley) { return !has_arrived(volley, now); });
  }
  std::ranges::sort(all);
  return all;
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

std::vector<Volley> SpikesInFlight::read(SourceId neuron, Step now, ByteReader& in) {
  std::vector<Volley> volleys(in.count(2));
  for (Volley& volley : volleys) {
    const std::uint64_t age = in.varint();
    const std::uint64_t count = in.varint();
    if (age >= now || count == 0 || count > max_multiplicity)
      throw FormatError("a neuron's spikes in flight do not fit the checkpoint");
    volley = {neuron, static_cast<Step>(now - age), static_cast<std::uint32_t>(count)};
  }
  return volleys;
}

void SpikesInFlight::load(Worker worker, SourceId neuron, Step now, ByteReader& in) {
  for (const Volley volley : read(neuron, now, in)) {
    if (!has_arrived(volley, now)) lists_[worker].volleys.push_back(volley);
  }
}

void gather_volleys(Communicator& communicator, std::span<const Volley> own,
                    const std::function<void(std::span<const Volley>)>& visit) {
  constexpr std::uint64_t volleys_at_once = 1 << 18;
  const std::uint64_t total = all_reduce(communicator, Channel::main, {own.size()}, Reduction::sum)[0];
  for (std::uint64_t rounds = (total + volleys_at_once - 1) / volleys_at_once; rounds > 0; --rounds) {
    const std::span<const Volley> some = own.first((own.size() + rounds - 1) / rounds);
    own = own.subspan(some.size());
    std::vector<Volley> all;
    for (const Bytes& part : communicator.all_gather(Channel::main, pack(some))) unpack(part, all);
    sort_by_source(all);
    visit(all);
  }
}

std::vector<Volley> all_volleys(Communicator& communicator, std::span<const Volley> own) {
  std::vector<Volley> all;
  gather_volleys(communicator, own,
                 [&](std::span<const Volley> some) { all.insert(all.end(), some.begin(), some.end()); });
  sort_by_source(all);
  return all;
}

}  // namespace spikemux::sim
