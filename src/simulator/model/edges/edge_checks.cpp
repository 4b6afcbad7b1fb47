#include "simulator/model/edges/edge_checks.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cctype>

#include "simulator/model/values/names.hpp"

namespace spikemux::sim {
namespace {

/// NEST's variants of a model that differ only in how it stores them.
constexpr std::string_view variant_endings[] = {"", "_hpc", "_lbl", "_hom_w", "_hom_w_hpc", "_hom_w_lbl"};
/// How tables spell a value that a connection does not have, in lower case.
constexpr std::string_view absent_values[] = {"", "nan", "-nan", "na", "n/a", "#n/a", "<na>", "none", "null"};
/// They mean that too, but in an unknown column they may be a sign.
constexpr std::string_view dashes[] = {"-", "\u2013", "\u2014", "\u2212"};

bool is_among(std::string_view cell, std::span<const std::string_view> spellings) {
  const auto lower = [](unsigned char sign) { return static_cast<char>(std::tolower(sign)); };
  return std::ranges::any_of(spellings, [&](std::string_view each) {
    return std::ranges::equal(without_blanks(cell), each, {}, lower);
  });
}

/// Tables round to 15 digits.
bool means(std::string_view cell, double expected) {
  const std::optional<Number> number = number_in_cell(cell);
  return number &&
         (number->value == expected ||
          (std::isfinite(expected) && std::abs(number->value - expected) <= 1e-14 * std::abs(expected)));
}

bool names_type(std::string_view cell, const SynapseTypeSpec& type) {
  const std::string_view model = name_of(type.model);
  return cell == type.name ||
         (cell.starts_with(model) && std::ranges::count(variant_endings, cell.substr(model.size())) > 0);
}

bool is_checked(const EdgeTitle& title, const SynapseTypeSpec& type) {
  return title.name == "synapse_model" || title.name == "receptor_type" || title.name == "nsyns" ||
         synapse_parameter(type.model, title.name);
}

/// Between blanks, an empty cell before the last leaves two of them side by side.
bool has_double_blank(std::span<const Cell> cells) {
  const std::string_view row(cells.front().text.begin(), cells.back().text.end());
  const auto is_blank = [](char sign) { return sign == ' ' || sign == '\t'; };
  return std::ranges::adjacent_find(row, std::logical_and(), is_blank) != row.end();
}

std::string_view unit_onto(const NeuronModel& neuron) {
  switch (neuron.weight_effect) {
    case WeightEffect::potential:
      return "mV";
    case WeightEffect::current:
      return "pA";
    case WeightEffect::conductance:
      return "nS";
    case WeightEffect::none:
      break;
  }
  return {};
}

/// An empty last column looks like padding. Between blanks any further column may be empty, or a word of
/// another title. NumPy writes neither under its marked header, but a table may call its row numbers #.
std::size_t doubted_title(const EdgeHeader& header) {
  if (header.has_row_names) return 0;
  if (header.separator != ' ') return header.titles.back().is_further() ? header.titles.size() - 1 : 0;
  const auto is_further = [&](std::size_t at) {
    return at < header.titles.size() && header.titles[at].is_further();
  };
  for (std::size_t at = std::ranges::min(header.positions); at < header.titles.size(); ++at) {
    if (is_further(at) && (!header.is_marked || is_further(at + 1))) return at;
  }
  return 0;
}

}  // namespace

void EdgeChecks::read_header() {
  const EdgeHeader& header = text_.header();
  // The rows of joined files may settle a doubt for each other.
  if (header.separator != header_.separator || header.is_marked != header_.is_marked ||
      !std::ranges::equal(header.titles, header_.titles, {}, &EdgeTitle::text, &EdgeTitle::text)) {
    finish();
    doubted_ = doubted_title(header);
  }
  header_ = header;
  columns_.clear();
  for (std::size_t at = 0; at < header.titles.size(); ++at) {
    const EdgeTitle& title = header.titles[at];
    if (title.is_further() && !title.is_harmless() && std::ranges::count(ignored_, title.text) == 0)
      columns_.push_back({at, is_checked(title, type_)});
  }
  has_checks_ =
      doubted_ != 0 || !columns_.empty() || !header.titles[header.positions[weight_column]].unit.empty();
}

void EdgeChecks::check_cells(SourceId target) {
  if (doubted_ != 0 && !fits_with_row_name()) doubted_ = 0;
  if (const EdgeTitle& weight = header_.titles[header_.positions[weight_column]]; !weight.unit.empty()) {
    const Population& population = population_of(model_, target);
    const std::string_view unit = unit_onto(*population.model);
    // The three units differ in their first letters.
    if (!unit.empty() && unit.front() != weight.unit.front()) {
      text_.lines().refuse(fmt::format("the header says {}, but a weight onto neuron {}, an {}, is in {}",
                                       in_quotes(weight.text), population.id_of(target),
                                       population.model->name, unit));
    }
  }
  for (Column& column : columns_) {
    const std::string_view cell = text_.cells()[column.position].text;
    if (cell == column.accepted) continue;
    if (!is_among(cell, absent_values) && !(column.is_checked && is_among(cell, dashes))) {
      if (!column.is_checked) refuse_cell(column, "spikemux would not use it");
      const std::string objection = objection_to(header_.titles[column.position], cell);
      if (!objection.empty()) refuse_cell(column, objection);
    }
    column.accepted = cell;
  }
}

/// The advice names all unknown columns, so that one edit of the model is enough.
void EdgeChecks::refuse_cell(const Column& column, std::string_view objection) const {
  std::vector<std::string> titles = ignored_;
  for (const Column& each : columns_) {
    if (!each.is_checked || &each == &column) titles.push_back(header_.titles[each.position].text);
  }
  text_.lines().refuse(fmt::format(
      "the column {} says {}, but {}. If the network is right without {}, give the projection "
      "ignore_columns = {}",
      in_quotes(header_.titles[column.position].text), in_quotes(text_.cells()[column.position].text),
      objection, titles.size() == 1 ? "this column" : "these columns", titles));
}

/// Empty if there is none.
std::string EdgeChecks::objection_to(const EdgeTitle& title, std::string_view cell) const {
  if (title.name == "nsyns")
    return means(cell, 1) ? "" : "a row is one synapse; multiply its weight by that number, as BMTK does";
  if (title.name == "receptor_type") {
    if (means(cell, receptor_)) return {};
    return fmt::format("the projection's receptor_type is {}; give each a file and a projection of its own",
                       receptor_);
  }
  const std::string type = in_quotes(type_.name);
  if (title.name == "synapse_model") {
    if (names_type(cell, type_)) return {};
    return fmt::format(
        "the projection's synapse_type is {}; give each synapse type a file and a projection of its own",
        type);
  }
  const double value = synapse_parameter(type_.model, title.name).value();
  const bool is_time = title.name.starts_with("tau");
  if (!title.unit.empty() && !(is_time && (title.unit == "ms" || title.unit == "msec")))
    return fmt::format("{} must be given {}", title.name, is_time ? "in ms" : "without a unit");
  if (means(cell, value)) return {};
  return fmt::format("the synapse type {} has {} = {}; give each set of parameters a type and a projection",
                     type, title.name, value);
}

/// Whether the latest row is a connection too if the titles before the doubted one belong to the next cells.
bool EdgeChecks::fits_with_row_name() const {
  const std::span<const Cell> cells = text_.cells();
  if (header_.separator != ' ' && cells.size() <= header_.titles.size() + header_.padding) return false;
  if (header_.separator == ' ' && !header_.titles.back().is_further() && !has_double_blank(cells))
    return false;
  if (header_.has_quotes && !cells.front().is_quoted) return false;  // Who quotes titles quotes names too.
  const double last_id = model_.populations.back().last_id();
  for (std::size_t column = 0; column < edge_columns.size(); ++column) {
    if (header_.positions[column] >= doubted_) continue;
    const std::optional<Number> number = number_in_cell(cells[header_.positions[column] + 1].text);
    if (!number) return false;
    const double value = number->value;
    if (column < weight_column && (value < 0 || value > last_id || value != std::trunc(value))) return false;
    if (column == delay_column && value <= 0) return false;
  }
  return true;
}

void EdgeChecks::finish() const {
  if (doubted_ == 0) return;
  text_.lines().refuse_at(
      header_.line,
      fmt::format(
          "{} may be a column, but the rows also fit if it is empty or part of another title, and each "
          "begins with a name or number of its own; give those a title, or else {}",
          in_quotes(header_.titles[doubted_].text),
          header_.separator == ' ' ? "separate the cells with commas" : "remove the rows' last separator"));
}

}  // namespace spikemux::sim
