// What the text of an edge file says beyond its four numbers, and what only the model can judge.
#pragma once

#include "simulator/model/edges/edge_text.hpp"
#include "simulator/model/model.hpp"

namespace spikemux::sim {

class EdgeChecks {
 public:
  EdgeChecks(const Model& model, const Projection& projection, const EdgeText& text)
      : model_(model),
        type_(model.synapse_types[projection.type]),
        receptor_(projection.receptor),
        ignored_(projection.file.ignored_columns),
        text_(text) {}

  /// Refuses the latest row if it says anything that the connection onto `target` will not have.
  void check_row(SourceId target) {
    if (header_.line != text_.header().line) read_header();
    if (has_checks_) check_cells(target);
  }
  /// Refuses rows that have a second reading. Call it after the last.
  void finish() const;

 private:
  struct Column {
    std::size_t position;
    bool is_checked;            ///< Otherwise nothing is known of it, and it must be empty.
    std::string accepted = {};  ///< The latest cell. Most rows repeat it.
  };

  void read_header();
  void check_cells(SourceId target);
  [[noreturn]] void refuse_cell(const Column& column, std::string_view objection) const;
  std::string objection_to(const EdgeTitle& title, std::string_view cell) const;
  bool fits_with_row_name() const;

  const Model& model_;
  const SynapseTypeSpec& type_;
  Receptor receptor_;
  const std::vector<std::string>& ignored_;
  const EdgeText& text_;
  EdgeHeader header_;
  bool has_checks_ = false;
  std::vector<Column> columns_;  ///< The further ones that are neither harmless nor ignored.
  /// A title that may have no cell, while each row begins with a name that has no title. 0 if there is none.
  std::size_t doubted_ = 0;
};

}  // namespace spikemux::sim
