#include "simulator/model/edges/edge_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "simulator/model/values/names.hpp"

namespace spikemux::sim {
namespace {

constexpr auto none = std::string_view::npos;
constexpr std::size_t most_lines_without_rows = 1000;
constexpr std::string_view comment_or_row =
    "this line may be a comment or a row; remove it, or put its first cell in quotes if it is a row";

bool is_empty_row(std::string_view line) {
  for (line = without_blanks(line); !line.empty(); line = without_blanks(line)) {
    if (!line.starts_with("\"\"") && cell_separators.find(line.front()) == none) return false;
    line.remove_prefix(line.front() == '"' ? 2 : 1);
  }
  return true;
}

bool is_number(const Cell& cell) { return number_in_cell(cell.text).has_value(); }

/// Such as #N/A or #REF!, whose other cells may all be empty.
bool is_like_an_error(std::string_view cell) {
  return cell.size() > 2 && cell.front() == '#' &&
         cell.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ/0!?", 1) == none;
}

bool is_repeated(const EdgeHeader& comment, const EdgeHeader& later) {
  return comment.is_marked &&
         std::ranges::equal(comment.titles, later.titles, {}, &EdgeTitle::text, &EdgeTitle::text);
}

std::size_t width_of(const EdgeHeader& header) { return header.titles.size(); }

}  // namespace

EdgeText::EdgeText(std::filesystem::path file, std::optional<ByteRange> part)
    : file_(std::move(file)), part_(part), lines_(file_, part) {}

bool EdgeText::next(EdgeRow& row) {
  while (const auto line = lines_.next()) {
    if (!has_header() || !offers_.empty() || !descriptions_.empty() || is_marked(*line) ||
        !read_numbers(*line, header_)) {
      if (!may_hold_row(*line)) {
        if (may_state_units(*line)) descriptions_.emplace(lines_.line_number(), *line);
        continue;
      }
      choose_header(*line);
      if (!read_numbers(*line, header_)) refuse_row(*line);
    }
    take_numbers(row);
    return true;
  }
  finish();
  return false;
}

/// False unless the line is a row under that header.
bool EdgeText::read_numbers(std::string_view line, const EdgeHeader& header) {
  if (!split_cells(line, header.separator, cells_) || !header.has_width(cells_)) return false;
  for (std::size_t column = 0; column < numbers_.size(); ++column) {
    const Cell& cell = cells_[header.positions[column]];
    // R quotes a row's name and no number. Otherwise the cell without a title may as well be the last.
    if (header.has_row_names && (cell.is_quoted || !cells_.front().is_quoted)) return false;
    if (cell.is_known_number) {
      numbers_[column] = {cell.known_number.value, cell.known_number.decimal_mark};
    } else if (const std::optional<Number> number = number_in_cell(cell.text)) {
      numbers_[column] = {number->value, number->decimal_mark};
    } else {
      return false;
    }
  }
  return true;
}

/// False for an empty row, a comment, a header, and a title above the first header.
bool EdgeText::may_hold_row(std::string_view line) {
  if (is_empty_row(line)) return false;
  if (line.find('\0') != none) lines_.refuse("this is not text in UTF-8; save the file as CSV in UTF-8");
  const bool is_below_header = has_header() || !offers_.empty();
  if (is_marked(line)) {
    const auto fits = [&](const EdgeHeader& header) { return may_be_row(line, header); };
    if ((has_header() && fits(header_)) || std::ranges::any_of(offers_, fits)) lines_.refuse(comment_or_row);
    if (const auto order = listed_columns(line)) listed_orders_.emplace(*order, lines_.line_number());
    const std::string_view unmarked = line.substr(std::min(line.find_first_not_of("#% \t"), line.size()));
    const EdgeHeader own = offers_.empty() ? EdgeHeader() : read_edge_header(line, lines_.line_number());
    for (EdgeHeader& above : offers_) {
      if (!is_repeated(above, own) && !read_numbers(unmarked, above))
        take_units(unmarked, lines_.line_number(), above);
    }
  } else if (std::ranges::any_of(offers_, [&](const EdgeHeader& each) { return read_numbers(line, each); })) {
    return true;
  }
  if (is_below_header && plain_name(line).find(edge_columns.front()) == none) return !is_marked(line);

  const EdgeHeader header = read_edge_header(line, lines_.line_number());
  if (header.lacking == 0 && (header.fault.empty() || header.is_marked || has_header())) {
    offer(header);
    return false;
  }
  if (is_below_header) return !header.is_marked;
  if (header.lacking < nearest_.lacking) nearest_ = header;
  if (!header.is_marked && ++titles_above_ > most_lines_without_rows) finish();
  return false;
}

void EdgeText::offer(EdgeHeader header) {
  const auto is_replaced = [&](const EdgeHeader& earlier) {
    return !header.is_marked || is_repeated(earlier, header);
  };
  for (const EdgeHeader& earlier : offers_) {
    if (is_replaced(earlier) && take_over_units(earlier, header) && !earlier.fault.empty())
      lines_.refuse_at(earlier.line, earlier.fault);
  }
  std::erase_if(offers_, is_replaced);
  if (!header.is_marked) {  // It can be nothing but a header.
    if (!header.fault.empty()) lines_.refuse(header.fault);
    header_ = {};
    listed_orders_.clear();
  }
  std::ranges::move(layouts_under(header), std::back_inserter(offers_));
  if (offers_.size() > most_lines_without_rows)
    lines_.refuse("too many comments look like headers; remove them");
}

/// Takes the one that the row fits. If there is none, the narrowest is the least likely to be a sentence.
void EdgeText::choose_header(std::string_view row) {
  std::vector<EdgeHeader> all = std::exchange(offers_, {});
  if (has_header()) all.insert(all.begin(), header_);
  if (!has_header()) header_ = *std::ranges::min_element(all, {}, width_of);
  std::erase_if(all, [&](const EdgeHeader& each) { return !read_numbers(row, each); });
  if (!all.empty()) header_ = all.front();
  if (all.empty()) all = {header_};
  for (const EdgeHeader& other : all) {
    if (!other.fault.empty()) lines_.refuse_at(other.line, other.fault);
    if (other.line == header_.line && other.has_row_names != header_.has_row_names)
      lines_.refuse("this row may begin with a name, or end with padding; give each column a title");
    if (!other.agrees_with(header_)) {
      lines_.refuse_at(other.line,
                       fmt::format("this may be a comment, or a header that differs from the one in "
                                   "line {}; remove it, or its mark if it is a header",
                                   header_.line));
    }
    for (std::size_t at = 0; at < other.titles.size(); ++at) {
      if (!other.titles[at].unit.empty()) header_.titles[at] = other.titles[at];
    }
    header_.line = other.line;
  }
  for (const auto& [order, line] : std::exchange(listed_orders_, {})) {
    if (order == header_.order()) continue;
    lines_.refuse_at(line,
                     fmt::format("this comment lists the columns in another order than the header in line "
                                 "{}; remove it, or write it as a header",
                                 header_.line));
  }
  if (!std::exchange(has_rows_, true) && header_.line > 1) check_lines_above();
  for (const auto& [line, text] : std::exchange(descriptions_, {})) {
    if (line == header_.line) continue;
    const std::string_view unmarked = std::string_view(text).substr(text.find_first_not_of("#% \t"));
    const std::optional<std::string> word = take_stated_units(unmarked, line, header_);
    if (!word) continue;
    lines_.refuse_at(
        line, fmt::format("this line speaks of the columns, and {} may be a unit that the header in line {} "
                          "lacks; nothing is converted. If the weights are in pA, mV or nS and the "
                          "delays in ms, remove this line",
                          in_quotes(*word), header_.line));
  }
}

/// Labels and colours may begin with a mark, and a spreadsheet's errors do, in each language otherwise. A
/// mark before one of the four numbers can only make a comment.
bool EdgeText::may_be_row(std::string_view comment, const EdgeHeader& header) {
  split_cells(comment, header.separator, cells_);
  const std::size_t last_number = std::ranges::max(header.positions);  // The cells after it may be missing.
  // A label without quotes may hold the separator, and then shifts the numbers.
  for (std::size_t shift = 1; shift + last_number < cells_.size(); ++shift) {
    const auto is_shifted = [&](std::size_t position) {
      return position > 0 && is_number(cells_[position + shift]);
    };
    if (!header.has_row_names && std::ranges::all_of(header.positions, is_shifted)) return true;
  }
  const bool lacks_further_cells = cells_.size() < width_of(header) && cells_.size() > last_number;
  if (!(header.has_width(cells_) || lacks_further_cells) || header.has_row_names) return false;
  bool has_values = false;
  for (const std::size_t position : header.positions) {
    const std::string_view text = cells_[position].text;
    if (position == 0) {
      const std::size_t after = std::min(text.find_first_not_of("#% \""), text.size());
      if (number_in_cell(text.substr(after, text.find('"', after) - after))) return false;
      has_values = has_values || is_like_an_error(text);
    } else if (!text.empty()) {
      if (!number_in_cell(text) && !is_marked(text)) return false;
      has_values = true;
    }
  }
  return has_values;
}

/// Sorting or joining files puts rows there. Only now is it known what a row looks like.
void EdgeText::check_lines_above() {
  LineReader above(file_, part_);
  for (auto line = above.next(); line && above.line_number() < header_.line; line = above.next()) {
    if (is_marked(*line)) {
      if (may_be_row(*line, header_)) above.refuse(comment_or_row);
      continue;
    }
    for (const char separator : cell_separators) {
      split_cells(*line, separator, cells_);
      const std::size_t numbers = std::ranges::count_if(cells_, is_number);
      const bool is_sentence = separator == ' ' && header_.separator != ' ' && 2 * numbers < cells_.size();
      if (numbers < 3 || is_sentence) continue;
      above.refuse(fmt::format(
          "this may be a row, but the header is in line {}; move the header up, or remove this line",
          header_.line));
    }
  }
}

void EdgeText::refuse_row(std::string_view line) {
  if (!split_cells(line, header_.separator, cells_))
    lines_.refuse(
        "a quote is not closed at the end of its cell, and none may span lines; remove or close it");
  if (!header_.has_width(cells_)) {
    const bool has_more = cells_.size() > header_.titles.size();
    lines_.refuse(fmt::format(
        "the header in line {} has {} titles separated by {}, but this row has {} cells; give each column a "
        "title{}, and each row a cell for each title{}",
        header_.line, header_.titles.size(), in_quotes({&header_.separator, 1}), cells_.size(),
        has_more ? ", also one of row names" : "",
        has_more && header_.separator == ',' ? ". Are there commas within its numbers?" : ""));
  }
  for (std::size_t column = 0; column < edge_columns.size(); ++column) {
    const Cell& cell = cells_[header_.positions[column]];
    if (cell.text.empty()) lines_.refuse(fmt::format("the {} is missing", edge_columns[column]));
    if (is_number(cell)) continue;
    lines_.refuse(
        fmt::format("the {} {} is not a plain number, such as 1234.5 or 1.2e3, that fits in a double",
                    edge_columns[column], in_quotes(cell.text)));
  }
  lines_.refuse(
      "the rows above begin with a name in quotes, and have no quotes around numbers; write it alike");
}

void EdgeText::refuse_id(std::size_t column) const {
  lines_.refuse(fmt::format("the {} {} is out of range: neuron ids are whole numbers from 1 on",
                            edge_columns[column], numbers_[column].value));
}

void EdgeText::take_numbers(EdgeRow& row) {
#pragma GCC unroll 4
  for (std::size_t column = 0; column < numbers_.size(); ++column) {
    const double value = numbers_[column].value;
    marks_.note(column, numbers_[column], cells_[header_.positions[column]].text, header_.separator,
                lines_.line_number());
    if (column < weight_column &&
        !(value >= 1 && value <= UINT32_MAX && value == static_cast<std::uint32_t>(value))) {
      refuse_id(column);
    }
  }
  if (marks_.has_both()) finish();
  row = {static_cast<std::uint32_t>(numbers_[source_column].value),
         static_cast<std::uint32_t>(numbers_[target_column].value), numbers_[weight_column].value,
         numbers_[delay_column].value};
}

/// Refuses what the lines so far cannot be the whole of.
void EdgeText::finish() {
  if (!has_header() && offers_.empty())
    lines_.refuse_at(nearest_.line,
                     nearest_.fault + "; an edge file needs source,target,weight,delay above its rows");
  if (!has_header()) choose_header({});
  if (const auto doubt = marks_.doubt()) {
    lines_.refuse_at(
        doubt->line,
        fmt::format("{} is ambiguous: {}; write numbers with a decimal point and without grouping",
                    in_quotes(doubt->number), doubt->reason));
  }
}

}  // namespace spikemux::sim
