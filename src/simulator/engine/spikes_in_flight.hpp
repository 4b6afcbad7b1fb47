// Pending input in its smallest form: the spikes whose input has not all arrived.
//
// Static synapses give a spike the same input whenever it passes them. So a checkpoint of a model that has no
// others holds each neuron's last few spikes instead of its pending sums, and loading it passes them again.
#pragma once

#include <deque>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::sim {

/// Whether the model's pending input follows from its last spikes.
bool spikes_give_input(const Model& model);

/// A source's spikes in one step. A parrot may fire millions.
struct Volley {
  SourceId source = 0;
  Step step = 0;
  std::uint32_t count = 1;
  friend auto operator<=>(const Volley&, const Volley&) = default;
};

/// The last spikes of one worker's neurons.
class SpikesInFlight {
 public:
  /// Adds an interval's spikes, and forgets those that were sent in step `arrived` or before.
  void add(std::span<const Spike> fired, Step arrived);
  void clear() { volleys_.clear(); }

  /// Those sent after step `arrived`, by source.
  std::vector<Volley> list(Step arrived) const;
  /// Writes one neuron's part of such a list, as of step `now`.
  static void save(std::span<const Volley> list, SourceId neuron, Step now, ByteWriter& out);
  void load(SourceId neuron, Step now, ByteReader& in);

 private:
  std::deque<Volley> volleys_;  // by interval, except for those that were loaded
};

/// Collective: all processes' volleys, by source.
std::vector<Volley> gather_volleys(Communicator& communicator, std::span<const Volley> own);

}  // namespace spikemux::sim
