// A [[synapse_values]] section: parameters that some synapses have in place of their type's.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "simulator/model/model.hpp"
#include "simulator/model/synapse_choice.hpp"

namespace spikemux::sim {

struct SynapseValues {
  struct Listed {
    auto operator<=>(const Listed&) const = default;

    SourceId source = 0;
    SourceId target = 0;
    std::uint32_t turn = 0;  ///< Among the synapses of that pair, type and port, in the order of the wiring.
  };

  struct Column {
    double at(std::size_t row) const { return values[values.size() == 1 ? 0 : row]; }

    std::size_t position = 0;    ///< Among the parameters of the type's model.
    std::vector<double> values;  ///< One for all, or one for each listed synapse.
    double largest = 0;          ///< Of those, by magnitude.
  };

  SynapseChoice choice;
  std::optional<Port> port;    ///< Empty for all.
  std::vector<Listed> listed;  ///< Ascending. If there are none, it means all of the choice.
  std::vector<Column> columns;
  bool has_initial_values = false;
  Digest digest = 0;
};

/// One pass of a section over its chosen synapses.
class ValueFinder {
 public:
  ValueFinder(const Model& model, const SynapseValues& section);

  /// The synapse's row in the columns, if it has one. Those of one pair and port must come in their order,
  /// and on one thread.
  std::optional<std::size_t> row_of(SourceId source, SourceId target, Port port);

 private:
  const SynapseValues& section_;
  std::size_t ports_ = 1;            // that a pair may have among the section's
  std::vector<std::uint32_t> seen_;  // by the first row of each pair, and then by port
};

/// After the sections or the types have changed. Throws InputError if they do not fit each other.
void note_synapse_values(Model& model);

/// Why a network that has run with the one model cannot go on with the other's individual synapses of that
/// type. Empty if it can.
std::string obstacle_to_individual(const Model& before, const Model& now, SynapseType type);

}  // namespace spikemux::sim
