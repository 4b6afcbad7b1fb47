#include "launch/conversion/edges/edge_table.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <utility>

#include "launch/conversion/edges/csv.hpp"
#include "launch/conversion/edges/edge_titles.hpp"
#include "simulator/model/values/names.hpp"

namespace spikemux::conversion {
namespace {

using Column = EdgeTable::Column;

constexpr auto none = std::string_view::npos;
constexpr std::string_view separators = ",;\t| ";
constexpr std::string_view column_names[] = {"source", "target", "weight", "delay"};
constexpr std::uint64_t most_lines_above_header = 1000;

/// Only the letters and digits count, so "# Source" and "delay (ms)" are known, but "delay (s)" is not.
Column column_named(std::string_view title, bool is_strict) {
  const std::string name = letters_of(title);
  if (title.find("\u00b5") != none || title.find("\u03bc") != none) return EdgeTable::other;
  if (is_strict && (name == "weight" || name == "delay") && has_other_script(title)) return EdgeTable::other;
  if (const auto effect = weight_effect_in(title))
    return is_strict || effect != sim::WeightEffect::conductance ? EdgeTable::weight : EdgeTable::other;
  if (name == "delayms") return EdgeTable::delay;
  return static_cast<Column>(std::ranges::find(column_names, name) - std::begin(column_names));
}

/// NumPy writes its header as a comment.
std::vector<std::string> titles_in(std::string_view line, char separator, bool is_strict) {
  if (is_comment(line)) line.remove_prefix(line.find_first_of("#%") + 1);
  std::vector<std::string_view> fields;
  const auto is_separated_by = [&](char other) {
    split_fields(line, other, fields);
    return other != ' ' && fields.size() - std::ranges::count(fields, "") >= EdgeTable::other;
  };
  // A word that passes for a title would make up for a column of row names, and shift all others.
  const bool has_words = is_strict && separator == ' ';
  if (has_words && std::ranges::any_of(separators, is_separated_by)) return {};
  split_fields(line, separator, fields);
  const std::vector<std::string> titles(fields.begin(), fields.end());
  return has_words ? join_words(titles) : titles;
}

std::vector<Column> columns_in(std::string_view line, char separator, bool is_strict) {
  std::vector<Column> columns;
  for (const std::string& title : titles_in(line, separator, is_strict))
    columns.push_back(column_named(title, is_strict));
  return columns;
}

sim::Names missing_from(const std::vector<Column>& columns) {
  sim::Names missing;
  for (int column = 0; column < EdgeTable::other; ++column) {
    if (std::ranges::find(columns, column) == columns.end()) missing.push_back(column_names[column]);
  }
  return missing;
}

/// Empty if no column is named twice.
std::string_view repeated_in(const std::vector<Column>& columns) {
  for (int column = 0; column < EdgeTable::other; ++column) {
    if (std::ranges::count(columns, column) > 1) return column_names[column];
  }
  return {};
}

std::string with_plain_sign(std::string_view text) {
  constexpr std::string_view minus_sign = "\u2212";
  std::string number(text.starts_with('+') && !text.starts_with("+-") ? text.substr(1) : text);
  if (number.starts_with(minus_sign)) number.replace(0, minus_sign.size(), 1, '-');
  return number;
}

bool parse_number(std::string_view text, double& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size();
}

/// In any spelling that a file may have.
std::optional<double> number_in(std::string_view text) {
  double value = 0;
  std::string number = with_plain_sign(text);
  std::ranges::replace(number, ',', '.');
  return parse_number(number, value) ? std::optional(value) : std::nullopt;
}

/// Whether text follows a comment's marks at once, as in a cell such as #NV.
bool may_be_a_cell(std::string_view comment) {
  const std::size_t text = comment.find_first_not_of("#%", comment.find_first_of("#%"));
  return text != none && comment[text] != '"' &&
         comment.substr(text).starts_with(trimmed(comment.substr(text)));
}

/// Whether a tab follows the marks, which may end a cell such as ###.
bool is_bare_mark(std::string_view comment) {
  const std::size_t text = comment.find_first_not_of("#%", comment.find_first_of("#%"));
  return text != none && comment[text] == '\t';
}

/// Whether a tab before a # ends an empty title, such as that of a table's index. Before a known title it
/// indents a commented header.
bool has_empty_first_title(std::string_view line) {
  std::vector<std::string_view> titles;
  if (!is_comment(line) || !split_fields(line, '\t', titles) || !titles.front().empty()) return false;
  const std::string_view marked = *std::ranges::find_if_not(titles, &std::string_view::empty);
  return !letters_of(marked).empty() && column_named(marked, true) == EdgeTable::other &&
         missing_from(columns_in(line, '\t', true)).empty();
}

bool looks_like_a_row(std::string_view line) {
  std::vector<std::string_view> fields;
  double ignored = 0;
  return std::ranges::any_of(separators, [&](char separator) {
    split_fields(line, separator, fields);
    return std::ranges::all_of(fields, [&](auto field) { return parse_number(field, ignored); }) &&
           fields.size() >= EdgeTable::other;
  });
}

/// For a file without a header: says which line came nearest to one.
class HeaderDiagnosis {
 public:
  void consider(std::string_view line, std::uint64_t number, bool is_strict) {
    for (const char separator : separators) {
      const std::vector<Column> columns = columns_in(line, separator, is_strict);
      const sim::Names missing = missing_from(columns);
      if (missing.size() >= fewest_missing_) continue;
      fewest_missing_ = missing.size();
      line_ = number;
      cause_ = missing.empty() ? fmt::format("the header has more than one column {}", repeated_in(columns))
                               : fmt::format("the header {} has no column {}", sim::in_quotes(line),
                                             fmt::join(missing, ", "));
    }
  }

  [[noreturn]] void refuse(const sim::LineReader& lines) const {
    lines.refuse_at(line_, cause_ + "; an edge file needs source,target,weight,delay above its rows");
  }

 private:
  std::size_t fewest_missing_ = EdgeTable::other;
  std::uint64_t line_ = 1;
  std::string cause_ = "there is no header";
};

/// Whether the comma could just as well group thousands, as in 1,234.
bool may_group_thousands(std::string_view number) {
  if (number.starts_with('-')) number.remove_prefix(1);
  const std::size_t comma = number.find(',');
  return comma >= 1 && comma <= 3 && number.size() == comma + 4 && number.front() != '0' &&
         number.find_first_not_of("0123456789,") == none;
}

}  // namespace

EdgeTable::EdgeTable(const std::filesystem::path& file, Release release, std::optional<sim::ByteRange> part)
    : lines_(file, part),
      is_strict_(release >= Release::v0_5),
      is_since_0_5_1_(release >= Release::v0_5_1),
      skips_comments_(release == Release::v0_2) {
  HeaderDiagnosis diagnosis;
  while (const auto line = next_line()) {
    if (line->find('\0') != none) refuse("this is not text in UTF-8; save the file as CSV in UTF-8");
    if (adopt_header(*line)) return;
    if (looks_like_a_row(*line) || lines_.line_number() > most_lines_above_header) break;
    diagnosis.consider(*line, lines_.line_number(), is_strict_);
  }
  diagnosis.refuse(lines_);
}

std::optional<std::string_view> EdgeTable::next_line() {
  const std::optional<std::string_view> line = lines_.next();
  if (!line || !skips_comments_) return line;
  return !spreadsheet_error_in(*line).empty() || (has_rows_ && is_comment(*line)) ? "" : *line;
}

const std::string& EdgeTable::title_of(Column column) const {
  return header_.titles[std::ranges::find(header_.columns, column) - header_.columns.begin()];
}

double EdgeTable::number_at(std::size_t position, const Row& row) const {
  const Column column = header_.columns[position];
  return column == other ? number_in(fields_[position]).value_or(NAN) : row[column];
}

/// A spreadsheet pads some lines with separators.
std::size_t EdgeTable::width(const std::vector<std::string>& titles) const {
  const auto last = std::find_if_not(titles.rbegin(), titles.rend(), [](auto& each) { return each.empty(); });
  return is_since_0_5_1_ ? titles.rend() - last : titles.size();
}

std::optional<EdgeTable::Header> EdgeTable::header_in(std::string_view line) const {
  const bool has_quotes = line.find('"') != none;
  std::string unmarked;
  if (is_since_0_5_1_ && has_empty_first_title(line)) line = unmarked = "\"\"" + std::string(line);
  for (const char separator : separators) {
    std::vector<Column> columns = columns_in(line, separator, is_strict_);
    if (!missing_from(columns).empty()) continue;
    if (!repeated_in(columns).empty()) break;
    std::vector<std::string> titles = titles_in(line, separator, is_strict_);
    for (std::size_t index = 0; is_since_0_5_1_ && index < titles.size(); ++index) {
      if (columns[index] != other && has_unit_symbol(titles[index]))
        refuse(fmt::format("the unit in {} cannot be read; spell it in plain letters",
                           sim::in_quotes(titles[index])));
    }
    return Header{separator,        std::move(columns),   std::move(titles),
                  is_comment(line), lines_.line_number(), has_quotes};
  }
  return std::nullopt;
}

bool EdgeTable::adopt_header(std::string_view line) {
  std::optional<Header> header = header_in(line);
  if (!header) return false;
  header_ = std::move(*header);
  if (is_strict_) spare_header_.reset();
  return true;
}

/// Whether the line has a field for each column, and beyond those only padding.
bool EdgeTable::split_to_width(std::string_view line) {
  if (!split_fields(line, header_.separator, fields_)) return false;
  while (fields_.size() > header_.columns.size() && fields_.back().empty()) fields_.pop_back();
  return fields_.size() == header_.columns.size();
}

/// Whether a tab before a # ends the empty first cell of a row or a header. It may also indent a comment.
bool EdgeTable::has_empty_first_cell(std::string_view line) {
  if (!is_since_0_5_1_) return false;
  if (has_empty_first_title(line)) return true;
  if (!(may_be_a_cell(line) || is_bare_mark(line)) || !split_to_width(line) || !fields_.front().empty())
    return false;
  return std::ranges::any_of(fields_, [](std::string_view field) { return number_in(field).has_value(); });
}

/// Refuses what only looks like a comment, since skipping it would silently give another network.
void EdgeTable::read_comment(std::string_view line) {
  const std::string_view with_last_cells = line.substr(line.find_first_of("#%"));
  line = trimmed(line);
  if (const std::string_view error = spreadsheet_error_in(line); !error.empty())
    refuse(fmt::format("the row begins with a spreadsheet's error, {}", error));
  if (is_strict_) refuse_if_a_row(is_since_0_5_1_ ? with_last_cells : line);
  if (has_rows_ && !header_.is_comment && !is_strict_) return;
  std::optional<Header> header = header_in(line);
  for (const char separator : separators) {
    if (!header && is_strict_ && (is_since_0_5_1_ || separator == header_.separator))
      refuse_if_a_header(line, separator);
  }
  if (!header) return;
  if (has_rows_) {
    follow_commented_header(*std::move(header));
  } else {
    spare_header_ = std::move(header);
  }
}

/// A spreadsheet's errors begin with #, in each language otherwise, and so do colours and some labels.
void EdgeTable::refuse_if_a_row(std::string_view comment) {
  const std::size_t text = comment.find_first_not_of("#%");
  std::string closed(comment);  // A note may go on in the next line.
  if (is_since_0_5_1_ && !split_fields(closed, header_.separator, fields_)) closed += '"';
  const bool is_cell =
      may_be_a_cell(comment) || (is_since_0_5_1_ && header_.separator == '\t' && is_bare_mark(comment));
  if (!is_cell || !split_to_width(closed)) return;
  const bool is_commented_out = header_.columns.front() != other &&
                                number_in(fields_.front().substr(std::min(text, fields_.front().size())));
  bool has_values = false;
  for (std::size_t index = 1; index < fields_.size(); ++index) {
    if (header_.columns[index] == other || fields_[index].empty()) continue;
    if (!number_in(fields_[index]) && !is_comment(fields_[index])) return;
    has_values = true;
  }
  if (is_commented_out || !has_values) return;
  refuse(fmt::format(
      "this row begins with {}, {}; if it is a comment, put a space after its {}",
      sim::in_quotes(fields_.front()),
      header_.columns.front() == other ? "which needs quotes" : "which may be a spreadsheet's error",
      comment.front()));
}

/// For a comment that is no header of known titles. It may be that of a joined file in other units.
void EdgeTable::refuse_if_a_header(std::string_view comment, char separator) const {
  const std::vector<std::string> titles = titles_in(comment, separator, true);
  const auto is_named = [&](std::string_view column) {
    return std::ranges::any_of(titles, [&](const std::string& each) {
      return column == "weight" || column == "delay" ? letters_of(each).starts_with(column)
                                                     : letters_of(each) == column;
    });
  };
  if (width(titles) != width(header_.titles) || !std::ranges::all_of(column_names, is_named)) return;
  const auto is_in_words = [](const std::string& title, const std::string& own) {
    const std::string word = letters_of(title), singular = letters_of(own);
    return word.size() == title.size() && (word == singular || word == singular + 's');
  };
  if (separator != header_.separator && std::ranges::equal(titles, header_.titles, is_in_words)) return;
  const sim::Names unknown = missing_from(columns_in(comment, separator, true));
  if (!unknown.empty())
    refuse(fmt::format("this header gives the {} in a unit that cannot be read", unknown.front()));
}

/// One with another number of titles is a sentence, or else the next row is refused.
void EdgeTable::follow_commented_header(Header header) {
  if (width(header.titles) != width(header_.titles)) return;
  header.columns.resize(header_.columns.size(), other);
  header.titles.resize(header_.titles.size());
  if (header.columns != header_.columns) {
    lines_.refuse_at(
        header.line,
        "this names the columns in another order than the header; if it is a new header, remove its #");
  }
  if (!is_strict_ || (!is_since_0_5_1_ && header.separator != header_.separator)) return;
  header.separator = header_.separator;
  header.has_quotes = header_.has_quotes;
  header.has_rows = header_.has_rows;
  header_ = std::move(header);  // for its units
}

bool EdgeTable::next(Row& row) {
  while (const auto line = next_line()) {
    is_padded_ = begins_like_r_ = false;
    if (!read_plain_row(*line, row) && !read_any_row(*line, row)) continue;
    if (is_strict_ && spare_header_) follow_commented_header(*std::exchange(spare_header_, std::nullopt));
    has_rows_ = header_.has_rows = true;
    return true;
  }
  check_decimal_marks(true);
  return false;
}

/// The fast way, for a row without quotes, decimal commas or other surprises.
bool EdgeTable::read_plain_row(std::string_view line, Row& row) {
  const char* at = line.data();
  const char* const end = at + line.size();
  fields_.resize(header_.columns.size());
  for (std::size_t index = 0; index < header_.columns.size(); ++index) {
    if (index > 0 && (at == end || *at++ != header_.separator)) return false;
    while (at != end && *at == ' ') ++at;
    const Column column = header_.columns[index];
    if (column == other) {
      const auto ends = [&](char c) {
        return c == header_.separator || c == '\t' || c == '"' || c == '#' || c == '%';
      };
      fields_[index] = {at, std::find_if(at, end, ends)};
      at += fields_[index].size();
      continue;
    }
    std::uint32_t id = 0;
    auto result = std::from_chars(at, column <= target ? end : at, id);
    row[column] = id;
    if (result.ec != std::errc() || (result.ptr != end && *result.ptr != header_.separator)) {
      result = std::from_chars(at, end, row[column]);
      if (result.ec != std::errc()) return false;
      has_point_ = has_point_ || std::find(at, result.ptr, '.') != result.ptr;
    }
    at = result.ptr;
  }
  return at == end;
}

/// False for a line that holds no row.
bool EdgeTable::read_any_row(std::string_view line, Row& row) {
  if (is_comment(line) && !has_empty_first_cell(line)) {
    read_comment(line);
    return false;
  }
  split_record(line);
  if (std::ranges::all_of(fields_, &std::string_view::empty)) return false;
  // Files that were joined repeat their header, and a comment may have passed for the first one.
  const bool may_be_header = record_.empty() && line.find_first_of("yY") != none;
  if (may_be_header && adopt_header(line)) return false;

  begins_like_r_ = record_.empty() && line.starts_with('"') && quotes_end_as_in_r();
  // R quotes its titles too, and pads no row.
  const bool keeps_last =
      is_since_0_5_1_ && has_row_name() && header_.has_quotes && header_.columns.back() == other;
  is_padded_ = !keeps_last && fields_.size() > header_.columns.size() && fields_.back().empty();
  while (is_padded_ && fields_.size() > header_.columns.size() && fields_.back().empty()) fields_.pop_back();
  if (fields_.size() != header_.columns.size()) {
    if (spare_header_ && !has_rows_ && record_.empty()) {
      header_ = *std::exchange(spare_header_, std::nullopt);
      return read_any_row(line, row);
    }
    fit_row_to_header();
  }
  for (std::size_t index = 0; index < header_.columns.size(); ++index) {
    if (header_.columns[index] != other)
      row[header_.columns[index]] = read_number(fields_[index], header_.columns[index]);
  }
  check_decimal_marks(false);
  return true;
}

/// After the row's name, or after the texts that come before its first number.
bool EdgeTable::quotes_end_as_in_r() const {
  const auto is_bare = [&](std::size_t at) { return at < fields_.size() && fields_[at].data()[-1] != '"'; };
  std::size_t texts = 0;
  while (header_.columns[texts] == other) ++texts;
  return is_bare(1) || (is_since_0_5_1_ && texts > 0 && !is_bare(texts) && is_bare(texts + 1));
}

/// R writes a quoted name before each row, and no title above those.
bool EdgeTable::has_row_name() const {
  return begins_like_r_ && !(is_since_0_5_1_ ? header_.has_rows : has_rows_) &&
         fields_.size() == header_.columns.size() + 1;
}

bool EdgeTable::may_be_no_column(std::size_t position) const {
  if (header_.columns[position] != other) return false;
  if (position == width(header_.titles) && !trimmed(fields_[position]).empty()) return true;
  if (header_.separator == ' ') return begins_like_r_ && header_.columns.front() != other;
  return is_padded_ && position + 1 == header_.columns.size();
}

/// For a row with another number of fields.
void EdgeTable::fit_row_to_header() {
  const bool one_more = fields_.size() == header_.columns.size() + 1;
  if (has_row_name()) {
    header_.columns.insert(header_.columns.begin(), other);
    header_.titles.emplace(header_.titles.begin());
    header_.has_quotes = true;
    return;
  }
  const bool may_be_commas = header_.separator == ',' && fields_.size() > header_.columns.size();
  refuse(fmt::format(
      "the header has {} fields separated by {}, but this row has {}{}{}", header_.columns.size(),
      sim::in_quotes({&header_.separator, 1}), fields_.size(),
      may_be_commas ? "; are there commas within its numbers?" : "",
      one_more ? " (if the rows begin with names or numbers of their own, give those a title)" : ""));
}

bool EdgeTable::is_a_row_but_for_quotes(std::string_view line) {
  std::string plain(line);
  std::erase(plain, '"');
  if (!split_to_width(plain)) {  // Between spaces, a ditto mark is a whole cell.
    std::ranges::replace(plain = line, '"', 'x');
    if (!split_to_width(plain)) return false;
  }
  return std::ranges::equal(header_.columns, fields_, [](Column column, std::string_view field) {
    return column == other || number_in(field).has_value();
  });
}

void EdgeTable::split_record(std::string_view line) {
  record_.clear();
  if (split_fields(line, header_.separator, fields_)) return;
  const std::uint64_t first_line = lines_.line_number();
  record_ = line;
  const bool begins_as_row = is_since_0_5_1_ && is_a_row_but_for_quotes(record_);
  while (const auto more = next_line()) {
    if (begins_as_row && is_a_row_but_for_quotes(*more))
      lines_.refuse_at(first_line, "a quote is never closed in this row, and would join it with a later one");
    record_.append("\n").append(*more);
    if (more->find('"') != none && split_fields(record_, header_.separator, fields_)) return;
    if (record_.size() > sim::LineReader::longest_line) break;
  }
  lines_.refuse_at(first_line, "a quote is never closed");
}

double EdgeTable::read_number(std::string_view text, Column column) {
  if (text.empty()) refuse(fmt::format("the {} is missing", column_names[column]));
  std::string number = with_plain_sign(text);
  has_point_ = has_point_ || number.find('.') != none;
  if (const std::size_t comma = number.find(','); comma != none) {
    note_comma(number);
    number[comma] = '.';
  }
  double value = 0;
  if (parse_number(number, value)) return value;
  refuse(fmt::format("the {} {} is not a plain number, such as 1234.5 or 1.2e3, that fits in a double",
                     column_names[column], sim::in_quotes(text)));
}

void EdgeTable::note_comma(std::string_view number) {
  has_decimal_comma_ = has_decimal_comma_ || !may_group_thousands(number);
  if (first_comma_line_ != 0) return;
  first_comma_line_ = lines_.line_number();
  first_comma_number_ = number;
}

void EdgeTable::check_decimal_marks(bool at_end) const {
  if (first_comma_line_ == 0 || (!has_point_ && (has_decimal_comma_ || !at_end))) return;
  lines_.refuse_at(first_comma_line_,
                   fmt::format("{} is ambiguous: {}; write numbers with a decimal point and without grouping",
                               sim::in_quotes(first_comma_number_),
                               has_point_ ? "other numbers in the file have a point"
                                          : "its comma may mark decimals or thousands"));
}

}  // namespace spikemux::conversion
