// Gets the rows' traces through a checkpoint.
//
// A trace depends only on its source's spikes, so all processes hold the same one. Storing it with the
// targets would repeat it for every synapse. Instead the source's own process keeps a copy, stores that with
// the source, and tells the others when it loads.
#pragma once

#include <map>
#include <vector>

#include "simulator/engine/rows/network.hpp"
#include "spikemux/prefetch.hpp"
#include "spikemux/replay.hpp"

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
  /// Whether that neuron, of any process, is a source of such synapses.
  bool has_any(SourceId source) const {
    return std::ranges::any_of(types_, [&](const auto& type) { return type.second.contains(source); });
  }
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

  /// Gives every row the initial trace that its type has in the network's model, or in its origin's.
  void reset_rows(const Model& model, Workers& workers);
  /// Collective: gives the rows of these slices their sources' traces. A source without one changes no row.
  /// They travel in rounds, so that a process never holds many for which it has no row.
  void restore_rows(Communicator& communicator, Workers& workers, Slices slices = all_slices);

 private:
  struct Entry {
    SynapseType type;
    SourceTrace trace;
  };
  /// Neighbouring sources in a round.
  struct Stretch {
    SynapseType type;  // which stands for all that share its rows
    SourceRange sources;
    std::size_t first_place;  // among the round's traces

    std::size_t end_place() const { return first_place + (sources.end - sources.first); }
  };

  /// The first type that has the same rows. Equal types have equal traces.
  SynapseType first_equal(SynapseType type) const;
  /// Collective. They come by type and then by source.
  void restore_round(Communicator& communicator, Workers& workers, Slices slices,
                     std::span<const Stretch> round);
  /// This process's traces in a round, each after the distance of its place from the last one's.
  Bytes list_own(Rank rank, std::span<const Stretch> round) const;

  Network& network_;
  std::map<SynapseType, SourceRanges> types_;
  std::vector<std::vector<Entry>> entries_;  // empty until a neuron's first spike
};

}  // namespace spikemux::sim
