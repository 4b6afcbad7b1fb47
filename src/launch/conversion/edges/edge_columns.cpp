#include "launch/conversion/edges/edge_columns.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "launch/conversion/edges/csv.hpp"
#include "simulator/model/values/names.hpp"

namespace spikemux::conversion {
namespace {

constexpr std::string_view model_titles[] = {"synapsemodel", "synapsetype"};
constexpr std::string_view receptor_titles[] = {"receptor", "receptortype", "rport"};
/// Titles that can only mean a synapse's parameter. Others, such as x, might be a position.
constexpr std::string_view parameter_titles[] = {"U",     "tau_rec", "tau_fac", "tau_psc",
                                                 "Kplus", "Wmax",    "tau_plus"};
/// NEST's variants of a model that differ only in how it stores them.
constexpr std::string_view variant_suffixes[] = {"", "_hpc", "_lbl", "_hom_w", "_hom_w_hpc", "_hom_w_lbl"};
/// How tables spell a value that a connection does not have.
constexpr std::string_view absent_values[] = {"", "nan", "na", "none", "null"};

bool is_absent(std::string_view field, bool is_strict) {
  const bool is_dash = field == "\u2013" || field == "\u2014" || field == "\u2212";
  return is_among(letters_of(field), absent_values) && (is_ascii(field) || is_dash || !is_strict);
}

/// Tables round to 15 digits.
bool means(std::string_view field, double expected, bool is_strict) {
  std::string text(field);
  std::ranges::replace(text, ',', '.');
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (is_strict && std::isinf(value) && value != expected) return false;
  return error == std::errc() && end == text.data() + text.size() &&
         (value == expected || std::abs(value - expected) <= 1e-14 * std::abs(value));
}

std::string judge_model(const sim::SynapseTypeSpec& type, std::string_view field) {
  const std::string_view model = sim::name_of(type.model);
  if (field == type.name ||
      (field.starts_with(model) && is_among(field.substr(model.size()), variant_suffixes)))
    return {};
  return fmt::format(
      "the projection's synapse_type is {}; give each synapse type a file and a projection of its own",
      sim::in_quotes(type.name));
}

}  // namespace

ColumnCheck::Judge ColumnCheck::judge_of(const std::string& title) const {
  const std::string name = letters_of(title);
  if (is_among(name, model_titles))
    return [this](std::string_view field) { return judge_model(type_, field); };
  if (is_among(name, receptor_titles)) {
    return [this](std::string_view field) -> std::string {
      return means(field, 0, table_.is_strict()) ? "" : "only receptor 0 is supported";
    };
  }
  // The exact spelling first, since U and u are two parameters.
  if (sim::synapse_parameter(type_.model, title) || is_among(title, parameter_titles))
    return judge_of_parameter(title, TitleMatch::same);
  if (!table_.is_strict()) return {};
  sim::Names known;
  sim::for_each_parameter(type_.model,
                          [&](std::string_view own, double, sim::SynapseCondition) { known.push_back(own); });
  // A lone u is as likely a position.
  std::ranges::copy_if(parameter_titles, std::back_inserter(known),
                       [](auto other) { return other.size() > 1; });
  for (const std::string_view parameter : known) {
    if (const TitleMatch match = match_parameter(title, parameter); match != TitleMatch::none)
      return judge_of_parameter(parameter, match);
  }
  return {};
}

ColumnCheck::Judge ColumnCheck::judge_of_parameter(std::string_view name, TitleMatch match) const {
  const std::optional<double> value = sim::synapse_parameter(type_.model, name);
  std::string cause =
      fmt::format("the projection's synapse type {} has no such parameter", sim::in_quotes(type_.name));
  if (value && match == TitleMatch::in_another_unit) {
    cause = fmt::format("{} must be given in ms", name);
  } else if (value) {
    cause =
        fmt::format("the synapse type {} has {} = {}; give each set of parameters a type and a projection",
                    sim::in_quotes(type_.name), name, *value);
  }
  return [=, is_strict = table_.is_strict()](std::string_view field) {
    return value && match == TitleMatch::same && means(field, *value, is_strict) ? "" : cause;
  };
}

void ColumnCheck::read_header() {
  header_line_ = table_.header_line();
  columns_.clear();
  for (std::size_t position = 0; position < table_.titles().size(); ++position) {
    if (Judge judge = judge_of(table_.titles()[position])) columns_.push_back({position, std::move(judge)});
  }
  if (table_.is_strict()) weight_effect_ = weight_effect_in(table_.title_of(EdgeTable::weight));
}

void ColumnCheck::check_unit(SourceId target) const {
  const sim::NeuronModel& neuron = *sim::population_of(model_, target).model;
  if (neuron.weight_effect == sim::WeightEffect::none || neuron.weight_effect == weight_effect_) return;
  table_.refuse(fmt::format("the header says {}, but a weight onto neuron {}, an {}, is in {}",
                            sim::in_quotes(table_.title_of(EdgeTable::weight)), target + 1, neuron.name,
                            unit_of(neuron.weight_effect)));
}

void ColumnCheck::check_row(SourceId target) {
  if (header_line_ != table_.header_line()) read_header();
  if (weight_effect_) check_unit(target);
  for (Column& column : columns_) {
    const std::string_view field = trimmed(table_.field(column.position));
    if (field == column.last_accepted) continue;
    const std::string cause = is_absent(field, table_.is_strict()) ? "" : column.judge(field);
    if (!cause.empty()) {
      table_.refuse(fmt::format("the column {} says {}, but {}", table_.titles()[column.position],
                                sim::in_quotes(field), cause));
    }
    column.last_accepted = field;
  }
}

}  // namespace spikemux::conversion
