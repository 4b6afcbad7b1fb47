#include "simulator/dynamics/learning/weight_events.hpp"

#include <algorithm>
#include <bit>
#include <tuple>

namespace spikemux::sim {

void move_to_samples(std::vector<WeightEvent>& events, std::vector<Sample>& samples) {
  const auto place_of = [](const WeightEvent& each) {
    return std::tuple(each.step, each.recorder, each.target);
  };
  const auto pair_of = [&](const WeightEvent& each) { return std::tuple(place_of(each), each.sender); };
  std::ranges::stable_sort(events, {},
                           [&](const WeightEvent& each) { return std::tuple(pair_of(each), each.synapse); });
  for (auto first = events.begin(), end = first; first != events.end(); first = end) {
    for (end = first + 1; end != events.end() && pair_of(*end) == pair_of(*first); ++end)
      end->turn = end[-1].synapse == end->synapse ? end[-1].turn + 1 : 0;
    // The synapses' numbers depend on the layout, and their weights do not.
    std::ranges::sort(first, end, {}, [](const WeightEvent& each) {
      return std::pair(each.turn, std::bit_cast<std::uint64_t>(each.weight));
    });
  }
  std::uint32_t index = 0;
  for (std::size_t i = 0; i < events.size(); ++i) {
    const WeightEvent& each = events[i];
    if (i > 0 && place_of(events[i - 1]) != place_of(each)) index = 0;
    for (const double value : {static_cast<double>(each.sender), each.weight + 0.0})
      samples.push_back({each.step, each.recorder, each.target, index++, value});
  }
  events.clear();
}

}  // namespace spikemux::sim
