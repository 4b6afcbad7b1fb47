// The columns of an edge file that say more about a connection than its ends, weight and delay, as NEST's own
// tables do. The projection decides all that, so a row must agree with it.
#pragma once

#include <functional>

#include "launch/conversion/edges/edge_table.hpp"
#include "launch/conversion/edges/edge_titles.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::conversion {

class ColumnCheck {
 public:
  ColumnCheck(const sim::Model& model, const sim::SynapseTypeSpec& type, const EdgeTable& table)
      : model_(model), type_(type), table_(table) {}

  /// Refuses the table's latest row if one of its further fields contradicts the synapse type, or if the unit
  /// of its weight contradicts its target.
  void check_row(SourceId target);

 private:
  /// Says what is wrong with a field that is not empty; empty if nothing is.
  using Judge = std::function<std::string(std::string_view field)>;

  struct Column {
    std::size_t position;
    Judge judge;
    std::string last_accepted = {};  ///< Most rows repeat it.
  };

  Judge judge_of(const std::string& title) const;
  Judge judge_of_parameter(std::string_view name, TitleMatch match) const;
  void read_header();
  void check_unit(SourceId target) const;

  const sim::Model& model_;
  const sim::SynapseTypeSpec& type_;
  const EdgeTable& table_;
  std::uint64_t header_line_ = 0;
  std::vector<Column> columns_;
  std::optional<sim::WeightEffect> weight_effect_;  ///< That the header's unit stands for.
};

}  // namespace spikemux::conversion
