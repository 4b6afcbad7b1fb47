#include "simulator/model/edges/edge_header.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <utility>

#include "simulator/model/values/names.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view weight_units[] = {"", "pa", "mv", "ns"};

/// Between blanks: whether the word belongs to the title before it, as a unit does.
bool continues_title(const std::string& title, const Cell& word) {
  const auto is_open = [&](char opening, char closing) {
    return std::ranges::count(title, opening) > std::ranges::count(title, closing);
  };
  const std::string plain = plain_name(word.text);
  return !word.is_quoted && (is_open('(', ')') || is_open('[', ']') || word.text.find_first_of("([/") == 0 ||
                             is_unit(word.text) || (!plain.empty() && !known_name(title + plain).empty()));
}

/// Whether it is its name and its unit, with no sign that could change them, as in `-weight` or `delay
/// (m/s)`.
bool is_plainly_written(const EdgeTitle& title) {
  std::string text = title.text;
  for (char& sign : text) sign = static_cast<char>(std::tolower(static_cast<unsigned char>(sign)));
  std::string_view rest = text;
  const auto take = [&](std::string_view word) {
    const bool is_next = (rest = without_blanks(rest)).starts_with(word);
    if (is_next) rest.remove_prefix(word.size());
    return is_next;
  };
  const auto take_framed = [&](std::string_view word) {
    constexpr std::string_view frames = "_.,;:#'\"`()[]{}<>";
    while (!(rest = without_blanks(rest)).empty() && frames.find(rest.front()) != std::string_view::npos)
      rest.remove_prefix(1);
    return take(word);
  };
  if (!take_framed(title.name)) return false;
  if (!take("/")) take("-");
  return take_framed(title.unit) && take_framed("") && rest.empty();
}

bool has_its_unit(const EdgeTitle& title) {
  if (title.name == "weight")
    return std::ranges::count(weight_units, title.unit) > 0 && is_plainly_written(title);
  if (title.name == "delay") return (title.unit.empty() || title.unit == "ms") && is_plainly_written(title);
  return title.unit.empty();
}

/// A title such as `weights` or `delay (s)` stands in for a column that is missing, but makes it a fault.
void find_columns(EdgeHeader& header) {
  std::vector<EdgeTitle>& titles = header.titles;
  Names lacking;
  for (std::size_t column = 0; column < edge_columns.size(); ++column) {
    const std::string_view name = edge_columns[column];
    const auto is_it = [&](const EdgeTitle& title) { return title.name == name && has_its_unit(title); };
    const auto is_like_it = [&](const EdgeTitle& title) { return plain_name(title.text).starts_with(name); };
    auto found = std::ranges::find_if(titles, is_it);
    if (std::ranges::count_if(titles, is_it) > 1) {
      header.fault = fmt::format("the header has more than one column {}; rename or remove the others", name);
    } else if (found == titles.end() && (found = std::ranges::find_if(titles, is_like_it)) != titles.end()) {
      header.fault =
          fmt::format("the title {} cannot be read; write {}, with weights in pA, mV or nS and delays in ms",
                      in_quotes(found->text), name);
    }
    if (found == titles.end()) lacking.push_back(name);
    header.positions[column] = found - titles.begin();
    for (EdgeTitle& title : titles) {
      if (title.name == name && &title != std::to_address(found)) title.name = {};
    }
  }
  header.lacking = lacking.size();
  if (!lacking.empty()) header.fault = fmt::format("the header has no column {}", fmt::join(lacking, ", "));
}

EdgeHeader header_from(EdgeHeader header, std::span<const Cell> cells) {
  std::vector<std::string> texts;
  for (const Cell& cell : cells) {
    header.has_quotes = header.has_quotes || cell.is_quoted;
    if (header.separator == ' ' && !texts.empty() && continues_title(texts.back(), cell)) {
      texts.back().append(" ").append(cell.text);
    } else {
      texts.emplace_back(cell.text);
    }
  }
  for (; !texts.empty() && texts.back().empty(); texts.pop_back()) ++header.padding;
  for (const std::string& text : texts) header.titles.push_back(title_from(text));
  find_columns(header);
  const auto before = std::span(header.titles).first(std::ranges::min(header.positions));
  const auto is_number = [](const EdgeTitle& title) { return number_in_cell(title.text).has_value(); };
  if (header.lacking == 0 && std::ranges::count_if(before, is_number) >= 3)
    header.fault = "this may be a row with a header behind it; give each a line of its own";
  return header;
}

/// Runs of letters and digits. % and any sign beyond ASCII count as a letter. The s of `Bob's` is no word.
std::vector<std::string_view> words_of(std::string_view text) {
  const auto is_of_word = [](unsigned char sign) {
    return sign >= 0x80 || sign == '%' || std::isalnum(sign) != 0;
  };
  std::vector<std::string_view> words;
  for (auto end = text.begin(); end != text.end();) {
    const auto first = std::find_if(end, text.end(), is_of_word);
    end = std::find_if_not(first, text.end(), is_of_word);
    if (const std::string_view word = without_blanks({first, end}); !word.empty()) words.push_back(word);
    const std::string_view rest(end, text.end());
    if (rest.starts_with("'s") && (rest.size() == 2 || rest[2] == ' ')) end += 2;
  }
  return words;
}

/// Whether the word names a column, an id or a type of number, such as `f8` or the words of `np.float64 in`.
bool is_no_unit(std::string_view word) {
  constexpr std::string_view known[] = {"int",       "uint", "integer", "long",    "float",  "double",
                                        "precision", "real", "number",  "numeric", "single", "half",
                                        "short",     "np",   "numpy",   "in",      "id",     "node",
                                        "neuron",    "pre",  "post",    "unit",    "units"};
  const std::string plain = plain_name(word);
  const std::string letters = plain.substr(0, plain.find_last_not_of("0123456789") + 1);
  const bool is_short = letters != plain && (letters == "i" || letters == "u" || letters == "f");
  return is_short || std::ranges::count(known, letters) > 0 || std::ranges::count(edge_columns, plain) > 0;
}

/// The column that can have this unit, and the unit's plain name. The letter case counts: mS is not ms.
std::optional<std::pair<EdgeColumn, std::string>> unit_in(std::string_view word) {
  if (word == "pA" || word == "mV" || word == "nS") return {{weight_column, plain_name(word)}};
  if (word.starts_with("picoamp")) return {{weight_column, "pa"}};
  if (word.starts_with("millivolt")) return {{weight_column, "mv"}};
  if (word == "nanosiemens") return {{weight_column, "ns"}};
  if (word == "ms" || word == "msec" || word.starts_with("millisec")) return {{delay_column, "ms"}};
  return {};
}

/// The column of weights or delays, if the word is its name or the plural.
std::optional<EdgeColumn> measure_called(std::string_view word) {
  const std::string plain = plain_name(word);
  for (const EdgeColumn column : {weight_column, delay_column}) {
    if (plain == edge_columns[column] || plain == fmt::format("{}s", edge_columns[column])) return column;
  }
  return {};
}

/// Whether a sentence or a list goes on with the word, after the name of a column.
bool only_goes_on(std::string_view word) {
  constexpr std::string_view known[] = {"and", "are", "as", "by",      "for",     "from", "is",
                                        "of",  "per", "to", "sources", "targets", "with"};
  return std::ranges::count(known, plain_name(word)) > 0 || EdgeTitle{std::string(word)}.is_harmless();
}

bool has_name(std::string_view text, std::string_view name) {
  return plain_name(text).find(name) != std::string::npos;
}

/// Such as `nanoamperes` or `timesteps`. Alone, `second` and `step` are plain words.
bool is_spelt_out_unit(std::string_view word) {
  constexpr std::string_view prefixes[] = {"femto", "pico", "nano", "micro", "milli", "time"};
  constexpr std::string_view stems[] = {"sec", "second", "step", "tick", "amp", "ampere", "volt", "siemen"};
  const std::string plain = plain_name(word);
  std::string_view stem = plain;
  if (stem.ends_with('s')) stem.remove_suffix(1);
  for (const std::string_view prefix : prefixes) {
    if (stem.starts_with(prefix)) stem.remove_prefix(prefix.size());
  }
  return word == "SI" || (stem != plain && std::ranges::count(stems, stem) > 0);
}

bool is_unit_of_time(std::string_view word) {
  return std::ranges::count(std::array<std::string_view, 5>{"s", "ms", "sec", "seconds", "steps"}, word) > 0;
}

bool speaks_of_units(std::string_view text) {
  return std::ranges::any_of(words_of(text), [](auto word) { return plain_name(word).starts_with("unit"); });
}

}  // namespace

bool EdgeHeader::has_width(std::span<const Cell> cells) const {
  for (std::size_t at = titles.size(); at < cells.size(); ++at) {
    if (!cells[at].text.empty() || (cells[at].is_quoted && at >= titles.size() + padding)) return false;
  }
  return cells.size() >= titles.size();
}

bool EdgeHeader::agrees_with(const EdgeHeader& other) const {
  return std::ranges::equal(titles, other.titles, [](const EdgeTitle& one, const EdgeTitle& two) {
    return one.name == two.name &&
           (one.name.empty() || one.unit.empty() || two.unit.empty() || one.unit == two.unit);
  });
}

EdgeHeader read_edge_header(std::string_view line, std::uint64_t number) {
  EdgeHeader best = {.line = number, .is_marked = is_marked(line), .lacking = SIZE_MAX};
  const std::size_t mark = best.is_marked ? line.find_first_of("#%") : 0;
  const bool follows_tab = line.substr(0, mark).find('\t') != std::string_view::npos;
  if (best.is_marked) line.remove_prefix(std::min(line.find_first_not_of("#%", mark), line.size()));

  std::vector<Cell> cells;
  bool is_separated = false;  // Then blanks are within its titles.
  for (const char separator : cell_separators) {
    if (separator == ' ' && is_separated) break;
    const bool is_whole = split_cells(line, separator, cells);
    is_separated =
        is_separated || cells.size() - std::ranges::count(cells, "", &Cell::text) >= edge_columns.size();
    EdgeHeader header = header_from({number, separator, best.is_marked}, cells);
    if (!is_whole) header.fault = "a quote is not closed at the end of its title";
    if (header.lacking < best.lacking) best = std::move(header);
  }
  if (follows_tab && best.separator == '\t')
    best.fault = "the tab before the mark may end an empty title, or indent the line; remove the mark";
  return best;
}

void take_units(std::string_view comment, std::uint64_t number, EdgeHeader& header) {
  std::size_t first_free = 0;  // Units come in the order of their columns.
  for (const std::string_view word : words_of(comment)) {
    if (is_no_unit(word)) continue;
    if (const auto found = unit_in(word); found && header.positions[found->first] >= first_free) {
      const auto& [column, unit] = *found;
      EdgeTitle& title = header.titles[header.positions[column]];
      first_free = header.positions[column] + 1;
      if (title.unit.empty()) title = {fmt::format("{} {}", title.text, word), title.name, unit};
      if (title.unit == unit) continue;
    }
    header.fault = fmt::format(
        "the comment in line {} stands where the units do, and {} is not the unit of its column; nothing is "
        "converted, so give weights in one of pA, mV and nS, and delays in ms. If it is only a remark, move "
        "it "
        "above the header",
        number, in_quotes(word));
    return;
  }
}

bool take_over_units(const EdgeHeader& earlier, EdgeHeader& header) {
  const auto namesake = [&](const EdgeTitle& title) {
    return std::ranges::find_if(header.titles, [&](const EdgeTitle& each) {
      return title.name.empty() ? each.text == title.text : each.name == title.name;
    });
  };
  const auto is_its_own = [&](const EdgeTitle& title) {
    const bool is_plural = title.unit == "s" && title.text.size() == title.name.size() + 1;
    return is_plural || namesake(title) == header.titles.end();
  };
  if (std::ranges::any_of(earlier.titles, is_its_own)) return false;
  for (const EdgeTitle& title : earlier.titles) {
    EdgeTitle& later = *namesake(title);
    if (title.unit.empty() || title.unit == later.unit) continue;
    if (later.unit.empty()) {
      later = title;
    } else {
      header.fault = fmt::format("{} has another unit in line {}; remove the header that is wrong",
                                 in_quotes(later.text), earlier.line);
    }
  }
  return true;
}

bool may_state_units(std::string_view text) {
  return has_name(text, "weight") || has_name(text, "delay") || speaks_of_units(text);
}

std::optional<std::string> take_stated_units(std::string_view line, std::uint64_t number,
                                             EdgeHeader& header) {
  // Only a list of all columns is so terse that any word behind a name may be a unit.
  const bool is_list =
      std::ranges::all_of(edge_columns, [&](std::string_view name) { return has_name(line, name); });
  const bool is_only_of_weights = !has_name(line, "delay") && !speaks_of_units(line);
  std::optional<EdgeColumn> follows;  // Whatever comes next in its cell may be its unit.
  const char* end = line.data();
  for (const std::string_view word : words_of(line)) {
    if (std::string_view(end, word.data()).find_first_of(",;|\t") != std::string_view::npos) follows.reset();
    end = word.data() + word.size();
    if (const auto named = measure_called(word)) {
      follows = named;
      continue;
    }
    if (is_no_unit(word)) continue;
    const std::optional<EdgeColumn> column = std::exchange(follows, {});
    const auto is_its_title = [&](const EdgeTitle& title) {
      const bool is_of_another = column && is_unit(word) && !has_name(title.text, edge_columns[*column]);
      return !is_of_another && std::ranges::count(words_of(title.text), word) > 0;
    };
    if (std::ranges::any_of(header.titles, is_its_title)) continue;
    if (is_only_of_weights && !column && is_unit_of_time(word)) continue;  // "after 10 s of learning"
    std::string_view stated = word;
    if (const EdgeTitle joined = title_from(std::string(word)); measure_called(joined.name)) {
      stated.remove_prefix(joined.name.size());
    } else if (!is_unit(word) && !is_spelt_out_unit(word) && (!is_list || !column || only_goes_on(word))) {
      continue;
    }
    const auto found = unit_in(stated);
    if (!found || found->first != column.value_or(found->first)) return std::string(word);
    EdgeTitle& title = header.titles[header.positions[found->first]];
    if (title.unit.empty()) {
      title = {fmt::format("{} {}", title.text, stated), title.name, found->second};
      header.line = std::max(header.line, number);  // By which its readers see that it has changed.
    }
    if (title.unit != found->second) return std::string(word);
  }
  return {};
}

ColumnOrder EdgeHeader::order() const {
  ColumnOrder order = edge_columns;
  std::ranges::sort(order, {}, [&](std::string_view name) {
    return positions[std::ranges::find(edge_columns, name) - edge_columns.begin()];
  });
  return order;
}

std::optional<ColumnOrder> listed_columns(std::string_view text) {
  constexpr std::string_view between = " \t,;|:=#%\"'()[]";
  ColumnOrder last = {};
  while (!text.empty()) {
    const std::size_t end = std::min(text.find_first_of(between), text.size());
    const std::string word(text.substr(0, end));
    text.remove_prefix(std::min(end + 1, text.size()));
    if (word.empty() || is_unit(word)) continue;
    std::shift_left(last.begin(), last.end(), 1);
    last.back() = title_from(word).name;
    if (std::ranges::is_permutation(last, edge_columns)) return last;
  }
  return {};
}

std::vector<EdgeHeader> layouts_under(const EdgeHeader& header) {
  std::vector<EdgeHeader> layouts = {header};
  if (header.is_marked) {  // NumPy writes any text there, whatever separates the rows' cells.
    for (const char separator : cell_separators) {
      if (separator != header.separator) layouts.emplace_back(header).separator = separator;
    }
  } else if (header.has_quotes && header.padding == 0 && !header.titles.front().text.empty()) {
    // R writes no title above the names of its rows.
    EdgeHeader& named = layouts.emplace_back(header);
    named.has_row_names = true;
    named.titles.insert(named.titles.begin(), EdgeTitle());
    for (std::size_t& position : named.positions) ++position;
  }
  return layouts;
}

}  // namespace spikemux::sim
