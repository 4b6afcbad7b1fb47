// Keeps a process's IndividualStores in step with the model, and takes their traces into items and back.
#pragma once

#include <memory>
#include <vector>

#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

class IndividualSynapses {
 public:
  IndividualSynapses(Network& network, Workers& workers);

  /// After an edit. If that only appends sections, this touches only their synapses.
  void follow_model();

  /// Roughly, if all synapses that may have a trace of their own do.
  std::uint64_t saved_bytes() const;
  /// Lists the own traces by target, for save().
  void gather_traces();
  /// Writes nothing if there are none. Different neurons may be saved or loaded at the same time.
  void save(std::uint32_t position, ByteWriter& out);
  /// Forgets all own traces. Makes room for load(), until scatter_traces() has put what that read in place.
  void forget_traces();
  void load(std::uint32_t position, ByteReader& in);
  void scatter_traces();

 private:
  struct Kept {
    auto key() const { return std::tuple(type, port, source, turn); }

    SynapseType type = 0;
    Port port = 0;
    SourceId source = 0;
    std::uint32_t turn = 0;
    SourceTrace trace;
  };

  void apply(const SynapseValues& section);
  /// Calls visit(worker, position, synapse, trace) for all of the types that have own traces.
  template <class Visit>
  void for_each_trace(Visit visit);

  Network& network_;
  Workers& workers_;
  std::vector<std::vector<std::shared_ptr<const SynapseValues>>> applied_;  // by the model's type
  std::vector<std::vector<Kept>> by_target_;                                // by position, ascending
};

}  // namespace spikemux::sim
