#include "launch/conversion/edges/edge_row_names.hpp"

#include <fmt/format.h>

#include <cmath>

#include "simulator/model/values/names.hpp"

namespace spikemux::conversion {

void RowNameCheck::read_header() {
  header_line_ = table_.header_line();
  names_.clear();
  const auto [entry, is_new] =
      doubts_.try_emplace(table_.titles(), Doubt{header_line_, {}, table_.has_bare_words()});
  doubt_ = &entry->second;
  if (!is_new) return;
  const std::vector<EdgeTable::Column>& columns = table_.columns();
  bool shifts_a_column = false;
  for (std::size_t joint = 0; joint + 1 < columns.size(); ++joint) {
    shifts_a_column = shifts_a_column || columns[joint] != EdgeTable::other;
    const bool has_unknown_word = std::max(columns[joint], columns[joint + 1]) == EdgeTable::other;
    if (shifts_a_column && has_unknown_word) doubt_->joints.push_back(joint);
  }
}

/// Whether the row is a connection too if the titles up to `joint` belong to the next field.
bool RowNameCheck::fits(std::size_t joint, const EdgeTable::Row& row) const {
  if (!doubt_->is_of_words && !table_.may_be_no_column(joint + 1)) return false;
  for (std::size_t position = 0; position <= joint; ++position) {
    const EdgeTable::Column column = table_.columns()[position];
    if (column == EdgeTable::other) continue;
    const double value = table_.number_at(position + 1, row);
    const bool is_id = value >= 1 && value <= neurons_ && value == std::trunc(value);
    if (!(column <= EdgeTable::target  ? is_id
          : column == EdgeTable::delay ? value > 0
                                       : std::isfinite(value)))
      return false;
  }
  return true;
}

void RowNameCheck::note_row(const EdgeTable::Row& row) {
  if (header_line_ != table_.header_line()) read_header();
  std::erase_if(doubt_->joints, [&](std::size_t joint) { return !fits(joint, row); });
  if (doubt_->joints.empty()) return;
  // No two rows have one name, and only R's copies of rows have fractions. Where a weight or delay
  // would stand, those are far likelier to be one. Ids repeat before there are more than neurons.
  const double number = table_.number_at(0, row);
  const std::size_t name =
      std::isnan(number) ? std::hash<std::string_view>()(table_.field(0)) : std::hash<double>()(number);
  const EdgeTable::Column first = table_.columns().front();
  if ((first != EdgeTable::other && number > std::floor(number)) || names_.contains(name))
    doubt_->joints.clear();
  if (static_cast<double>(names_.size()) <= neurons_) names_.insert(name);
}

void RowNameCheck::finish() const {
  for (const auto& [titles, doubt] : doubts_) {
    if (doubt.joints.empty()) continue;
    const std::size_t joint = doubt.joints.back();
    const std::string cause =
        doubt.is_of_words ? fmt::format("{} may be two titles, or one",
                                        sim::in_quotes(titles[joint] + ' ' + titles[joint + 1]))
        : titles[joint + 1].empty()
            ? "the empty title may have values, or be padding"
            : fmt::format("{} may have values, or be empty", sim::in_quotes(titles[joint + 1]));
    table_.refuse_at(
        doubt.line,
        fmt::format("{} above rows that begin with a name or number of their own; give those a "
                    "title, or else {}",
                    cause,
                    doubt.is_of_words ? "put each title in quotes"
                                      : "write only a value for each title, with commas between"));
  }
}

}  // namespace spikemux::conversion
