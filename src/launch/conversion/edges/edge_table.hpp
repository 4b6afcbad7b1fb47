// The numbers in an edge file, as each release up to 0.5.1 found them. All files in this folder are frozen: a
// mended reading would give a stored run another network.
#pragma once

#include <array>

#include "launch/conversion/release.hpp"
#include "simulator/model/edges/line_reader.hpp"

namespace spikemux::conversion {

class EdgeTable {
 public:
  enum Column { source, target, weight, delay, other };
  using Row = std::array<double, other>;  ///< By Column.

  /// Reads up to the header.
  EdgeTable(const std::filesystem::path& file, Release release, std::optional<sim::ByteRange> part = {});
  bool is_strict() const { return is_strict_; }

  /// False at the end of the file. A value may be infinite or NaN.
  bool next(Row& row);
  /// The titles in the latest row's header, which a file may repeat in another order.
  const std::vector<std::string>& titles() const { return header_.titles; }
  const std::vector<Column>& columns() const { return header_.columns; }
  /// Whether only spaces say where a title ends.
  bool has_bare_words() const { return header_.separator == ' ' && !header_.has_quotes; }
  /// Whether the latest row may have a name, and no field that counts for that title.
  bool may_be_no_column(std::size_t position) const;
  const std::string& title_of(Column column) const;
  std::uint64_t header_line() const { return header_.line; }
  /// The latest row's text in a column that is `other`, by its position among the titles.
  std::string_view field(std::size_t position) const { return fields_[position]; }
  /// The latest row's value in any column; NaN if it is no number.
  double number_at(std::size_t position, const Row& row) const;
  std::uint64_t line_number() const { return lines_.line_number(); }
  /// Throws an InputError that names the line of the latest row.
  [[noreturn]] void refuse(std::string_view cause) const { lines_.refuse(cause); }
  [[noreturn]] void refuse_at(std::uint64_t line, std::string_view cause) const {
    lines_.refuse_at(line, cause);
  }

 private:
  struct Header {
    char separator = ',';  ///< A space stands for any run of spaces and tabs.
    std::vector<Column> columns;
    std::vector<std::string> titles;
    bool is_comment = false;
    std::uint64_t line = 0;
    bool has_quotes = false;
    bool has_rows = false;
  };

  std::optional<std::string_view> next_line();
  std::optional<Header> header_in(std::string_view line) const;
  bool adopt_header(std::string_view line);
  bool split_to_width(std::string_view line);
  bool has_empty_first_cell(std::string_view line);
  void read_comment(std::string_view line);
  void refuse_if_a_header(std::string_view comment, char separator) const;
  void refuse_if_a_row(std::string_view comment);
  std::size_t width(const std::vector<std::string>& titles) const;
  void follow_commented_header(Header header);
  bool read_plain_row(std::string_view line, Row& row);
  bool read_any_row(std::string_view line, Row& row);
  bool quotes_end_as_in_r() const;
  bool has_row_name() const;
  void fit_row_to_header();
  bool is_a_row_but_for_quotes(std::string_view line);
  void split_record(std::string_view line);
  double read_number(std::string_view text, Column column);
  void note_comma(std::string_view number);
  void check_decimal_marks(bool at_end) const;

  sim::LineReader lines_;
  bool is_strict_;
  bool is_since_0_5_1_;
  bool skips_comments_;
  Header header_;
  /// From a later comment. It serves if the first row shows that a sentence has passed for the header.
  std::optional<Header> spare_header_;
  bool has_rows_ = false;
  bool is_padded_ = false;      ///< The latest row had empty fields beyond the header's.
  bool begins_like_r_ = false;  ///< Its first field is in quotes, and its numbers are not.
  std::string record_;          ///< A row that spans lines.
  std::vector<std::string_view> fields_;

  // "1,234" and "1.234" mean different numbers in different countries, so a file must show which it means.
  bool has_point_ = false;
  bool has_decimal_comma_ = false;
  std::uint64_t first_comma_line_ = 0;
  std::string first_comma_number_;
};

}  // namespace spikemux::conversion
