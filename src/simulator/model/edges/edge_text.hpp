// Reads an edge file that is text, by the grammar in journal/edge-grammar.md.
#pragma once

#include <map>

#include "simulator/model/edge_rows.hpp"
#include "simulator/model/edges/decimal_marks.hpp"
#include "simulator/model/edges/edge_header.hpp"
#include "simulator/model/edges/line_reader.hpp"

namespace spikemux::sim {

/// Whatever needs the model is left to EdgeChecks.
class EdgeText {
 public:
  EdgeText(std::filesystem::path file, std::optional<ByteRange> part);

  /// False at the end of the file.
  bool next(EdgeRow& row);
  /// Of the latest row.
  const EdgeHeader& header() const { return header_; }
  std::span<const Cell> cells() const { return cells_; }
  const LineReader& lines() const { return lines_; }

 private:
  bool has_header() const { return header_.line != 0; }
  bool read_numbers(std::string_view line, const EdgeHeader& header);
  bool may_hold_row(std::string_view line);
  void offer(EdgeHeader header);
  void choose_header(std::string_view row);
  bool may_be_row(std::string_view comment, const EdgeHeader& header);
  void check_lines_above();
  [[noreturn]] void refuse_row(std::string_view line);
  [[noreturn]] void refuse_id(std::size_t column) const;
  void take_numbers(EdgeRow& row);
  void finish();

  std::filesystem::path file_;
  std::optional<ByteRange> part_;
  LineReader lines_;
  EdgeHeader header_;
  /// The layouts of the lines since the latest row that may be headers. The next row shows which is.
  std::vector<EdgeHeader> offers_;
  std::map<ColumnOrder, std::uint64_t> listed_orders_;  // by the comments since the last row, with a line
  std::map<std::uint64_t, std::string> descriptions_;   // the lines since then that name all columns
  EdgeHeader nearest_ = {.line = 1, .lacking = edge_columns.size(), .fault = "there is no header"};
  std::uint64_t titles_above_ = 0;
  bool has_rows_ = false;
  std::vector<Cell> cells_;
  std::array<Number, 4> numbers_;
  DecimalMarks marks_;
};

}  // namespace spikemux::sim
