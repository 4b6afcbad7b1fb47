// A replay takes its steps in *parts*, one at a time. No parameter changes within a part, and a modulator's
// table for it is short.
#pragma once

#include <span>
#include <vector>

#include "simulator/dynamics/learning/modulation.hpp"
#include "spikemux/replay.hpp"

namespace spikemux::sim {

/// The spikes of one part. It only points to the trains.
class PartSpikes {
 public:
  /// The first part of the trains' steps, for these types. It keeps both arguments by reference.
  PartSpikes(std::span<const SynapseTypeSpec> types, const SpikeTrains& trains);
  /// Goes on to the next part. False if there is none.
  bool go_on();

  Interval steps() const { return steps_; }
  /// As SpikeTrains::read().
  void read(SourceId source, std::vector<Step>& steps) const { trains_.read(source, steps_, steps); }
  /// If not, the source has no spike in this part.
  bool may_fire(SourceId source) const { return trains_.has_any(source); }
  /// The source has no spike after this part and up to that step. It looks only some parts ahead.
  Step quiet_until(SourceId source, std::vector<Step>& scratch) const;

  /// Before the part is replayed: adds its steps to the modulation of that type of the model.
  void extend(const Model& model, SynapseType type, Modulation& modulation) const;
  /// Afterwards: drops the steps that all of the type's synapses have been caught up with.
  void shorten(const SynapseTypeSpec& type, Modulation& modulation) const;

 private:
  void begin_at(Step first);

  std::span<const SynapseTypeSpec> types_;
  const SpikeTrains& trains_;
  Interval steps_;
};

}  // namespace spikemux::sim
