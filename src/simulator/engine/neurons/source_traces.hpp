// Gets the rows' traces through a checkpoint.
//
// A trace depends only on its source's spikes, so all processes hold the same one. Storing it with the
// targets would repeat it for every synapse. Instead the source's own process keeps a copy, stores that with
// the source, and tells the others when it loads.
#pragma once

#include <set>
#include <vector>

#include "simulator/engine/rows/network.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

/// The traces of this process's own neurons, by position. Different neurons may be changed at the same time.
class SourceTraces {
 public:
  explicit SourceTraces(Network& network);

  /// How many all processes hold once every neuron has fired.
  static double predict_count(const Model& model);
  static double predict_bytes(double count) { return count * sizeof(Entry); }
  static constexpr double saved_bytes = 20;  ///< Of each.

  bool any() const { return !types_.empty(); }
  /// `batch` is the caller's scratch space.
  void add(std::uint32_t position, Step step, TraceBatch& batch);
  void prefetch_for_adding(std::span<const std::uint32_t> positions) const {
    for (const std::uint32_t position : positions) prefetch(&entries_[position]);
    for (const std::uint32_t position : positions) prefetch_to_write(entries_[position].data());
  }

  /// Its last_step is 0 before the neuron's first spike.
  SourceTrace of(std::uint32_t position, SynapseType type) const;

  void save(std::uint32_t position, ByteWriter& out) const;
  void load(std::uint32_t position, ByteReader& in);
  void clear();

  /// Gives every row its type's initial trace.
  void reset_rows(Workers& workers);
  /// Collective: gives every row its source's trace.
  void restore_rows(Communicator& communicator, Workers& workers);

 private:
  struct TypeSources {
    SynapseType type;
    NeuronRange sources;  // covers those of all its projections
  };
  struct Entry {
    SynapseType type;
    SourceTrace trace;
  };

  /// Those with a trace, by row type and then by source. With blocks, one stands for all of a source.
  void for_own_rows(Worker worker, const std::function<void(SynapseType, const Row&)>& visit) const;
  /// This process's traces, by row type and then by source.
  Bytes list_by_type(Rank rank) const;

  Network& network_;
  std::vector<TypeSources> types_;
  std::set<SynapseType> row_types_;  // which hold the synapses of types_, and may be named by no projection
  std::vector<std::vector<Entry>> entries_;  // empty until a neuron's first spike
};

}  // namespace spikemux::sim
