#include "simulator/model/edges/cells.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <utility>

namespace spikemux::sim {
namespace {

constexpr auto none = std::string_view::npos;
constexpr std::string_view no_break_space = "\u00a0";

bool is_plain(unsigned char sign) { return sign > '"' && sign < 0x80; }

/// Moves `line` past the quoted cell at its start, in which a doubled quote is text.
std::optional<std::string_view> take_quoted(std::string_view& line) {
  std::size_t end = line.find('"', 1);
  while (end != none && line.substr(end).starts_with("\"\"")) end = line.find('"', end + 2);
  if (end == none) return {};
  const std::string_view text = line.substr(1, end - 1);
  line.remove_prefix(end + 1);
  return text;
}

bool separates(char sign, char separator) { return sign == separator || (sign == '\t' && separator == ' '); }

/// Moves `line` to its next separator.
std::string_view take_bare(std::string_view& line, char separator) {
  std::size_t end = std::min(line.find(separator), line.size());
  if (separator == ' ') end = std::min(end, line.substr(0, end).find('\t'));
  const std::string_view text(line.data(), end);
  line.remove_prefix(end);
  return text;
}

bool begins_with_eight_digits(std::string_view text) {
  std::uint64_t signs = 0;
  if (text.size() >= sizeof signs) std::memcpy(&signs, text.data(), sizeof signs);
  constexpr std::uint64_t each = 0x0101'0101'0101'0101;
  return (signs & 0xf0 * each) == '0' * each && ((signs + 6 * each) & 0xf0 * each) == '0' * each;
}

/// Moves `line` past a cell such as -87.5, as most are.
bool take_plain_number(std::string_view& line, char separator, Cell& cell) {
  static constexpr double powers[] = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8};
  const bool is_negative = line.starts_with('-');
  const std::size_t end = std::min(line.size(), std::size(powers) + 1);
  std::size_t at = is_negative ? 1 : 0;
  std::int64_t digits = 0;
  const auto take_digits = [&] {
    const std::size_t before = at;
    for (; at < end && line[at] >= '0' && line[at] <= '9'; ++at) digits = digits * 10 + (line[at] - '0');
    return at - before;
  };
  const auto has_ended = [&] { return at == line.size() || separates(line[at], separator); };
  if (take_digits() == 0) return false;
  Number& number = cell.known_number;
  std::size_t decimals = 0;
  if (at < end && line[at] != separator && (line[at] == '.' || line[at] == ',')) {
    number.decimal_mark = line[at++];
    if (!begins_with_eight_digits(line.substr(at)) && (decimals = take_digits()) == 0) return false;
  }
  if (has_ended()) {
    auto size = static_cast<double>(digits);
    if (decimals > 0) size /= powers[decimals];  // Both are exact, so this gives the nearest double.
    number.value = is_negative ? -size : size;
  } else {
    if (number.decimal_mark != '.') return false;
    const auto [stop, error] = std::from_chars(line.data(), line.data() + line.size(), number.value);
    at = stop - line.data();
    if (error != std::errc() || !has_ended()) return false;
  }
  cell.text = {line.data(), at};
  line.remove_prefix(at);
  return cell.is_known_number = true;
}

/// Moves `line` to the separator after any other cell. False if its quotes are not in order.
bool take_text(std::string_view& line, char separator, Cell& cell) {
  const char* const end = line.data() + line.size();
  cell.text = without_blanks(take_bare(line, separator));
  cell.is_quoted = cell.text.starts_with('"');
  if (!cell.is_quoted) return true;
  line = {cell.text.data(), end};
  const auto quoted = take_quoted(line);
  if (!quoted || !without_blanks(take_bare(line, separator)).empty()) return false;
  cell.text = without_blanks(*quoted);
  return true;
}

}  // namespace

std::optional<Number> number_in_cell(std::string_view text) {
  Number number;
  const char* end = text.data() + text.size();
  if (const auto [stop, error] = std::from_chars(text.data(), end, number.value);
      error == std::errc() && stop == end) {
    number.decimal_mark = text.find('.') == none ? '\0' : '.';
    return number;
  }
  constexpr std::string_view minus_sign = "\u2212";
  std::string plain(text.starts_with('+') && !text.starts_with("+-") ? text.substr(1) : text);
  if (plain.starts_with(minus_sign)) plain.replace(0, minus_sign.size(), 1, '-');
  const std::size_t mark = plain.find_first_of(".,");
  if (mark != none && plain.back() != ',') number.decimal_mark = std::exchange(plain[mark], '.');
  end = plain.data() + plain.size();
  const auto [stop, error] = std::from_chars(plain.data(), end, number.value);
  return error == std::errc() && stop == end ? std::optional(number) : std::nullopt;
}

std::string_view without_blanks(std::string_view text) {
  constexpr std::string_view blanks[] = {" ", "\t", no_break_space, "\ufeff"};
  for (std::size_t before = none; text.size() != before;) {
    while (text.starts_with(' ')) text.remove_prefix(1);
    if (text.empty() || (is_plain(text.front()) && is_plain(text.back()))) break;
    before = text.size();
    for (const std::string_view blank : blanks) {
      if (text.starts_with(blank)) text.remove_prefix(blank.size());
      if (text.ends_with(blank)) text.remove_suffix(blank.size());
    }
  }
  return text;
}

bool split_cells(std::string_view line, char separator, std::vector<Cell>& cells) {
  cells.clear();
  if (separator == ' ') line = without_blanks(line);
  for (;; line.remove_prefix(1)) {
    while (line.starts_with(' ') || (separator == ' ' && line.starts_with('\t'))) line.remove_prefix(1);
    Cell& cell = cells.emplace_back();
    if (!take_plain_number(line, separator, cell) && !take_text(line, separator, cell)) return false;
    if (line.empty()) return true;
  }
}

bool is_marked(std::string_view text) {
  if (!text.empty() && !is_plain(text.front())) text = without_blanks(text);
  return text.starts_with('#') || text.starts_with('%');
}

std::string plain_name(std::string_view text) {
  std::string name;
  for (const unsigned char sign : text) {
    if (sign >= 0x80 || sign == '%' || std::isalnum(sign) != 0) name += static_cast<char>(std::tolower(sign));
    if (name.ends_with(no_break_space)) name.resize(name.size() - no_break_space.size());
  }
  return name;
}

}  // namespace spikemux::sim
