#include "simulator/model/values/fields.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

std::string describe(const toml::node& node) {
  if (const auto* text = node.as_string()) return "the text " + in_quotes(text->get());
  if (const auto* whole = node.as_integer()) return fmt::to_string(whole->get());
  if (const auto* real = node.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* flag = node.as_boolean()) return fmt::to_string(flag->get());
  if (node.is_array()) return "an array";
  return node.is_table() ? "a table" : "a date or time";
}

}  // namespace

std::string origin_of(const toml::source_region& source) {
  const std::string name = source.path ? *source.path : "the model";
  return name.starts_with("--") ? name : fmt::format("{}:{}", name, source.begin.line);
}

void Field::refuse(std::string_view cause) const { throw InputError(fmt::format("{}: {}", origin(), cause)); }

void Field::must_be(std::string_view demand) const {
  refuse(fmt::format("{} must be {}, not {}", key_, demand, describe(*node_)));
}

double Field::number() const { return number_or(0); }

double Field::number_or(double infinite) const {
  if (const auto* whole = node_->as_integer()) return static_cast<double>(whole->get());
  const auto* real = node_->as_floating_point();
  if (real == nullptr) must_be("a number");
  if (!std::isfinite(real->get()) && real->get() != infinite) must_be("a finite number");
  return real->get();
}

std::uint64_t Field::whole_number(std::uint64_t least, std::uint64_t most) const {
  std::int64_t value = -1;
  if (const auto* whole = node_->as_integer()) value = whole->get();
  if (const auto* real = node_->as_floating_point()) {
    const bool exact = std::abs(real->get()) < 0x1p53 && real->get() == std::floor(real->get());
    if (exact) value = static_cast<std::int64_t>(real->get());
  }
  if (std::cmp_less(value, least) || std::cmp_greater(value, most)) {
    must_be(fmt::format("a whole number from {} to {}", least, most));
  }
  return value;
}

bool Field::flag() const {
  if (!node_->is_boolean()) must_be("true or false");
  return node_->as_boolean()->get();
}

const std::string& Field::text() const {
  if (!node_->is_string()) must_be("a text in quotes");
  return node_->as_string()->get();
}

std::vector<Field> Field::elements() const {
  if (!node_->is_array()) must_be("an array");
  std::vector<Field> fields;
  for (const toml::node& element : *node_->as_array()) fields.emplace_back(element, key_, quirks_);
  return fields;
}

Table Field::table() const {
  if (!node_->is_table()) must_be("a table");
  return {*node_->as_table(), key_, quirks_};
}

void Table::allow_only(const Names& keys, std::string_view kind) const {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    Field(value, key.str()).refuse(describe_unknown(kind, key.str(), keys));
  }
}

std::optional<Field> Table::find(std::string_view key) const {
  const auto entry = table_->find(key);
  if (entry == table_->end()) return std::nullopt;
  return Field(entry->second, entry->first.str(), quirks());
}

Field Table::get(std::string_view key) const {
  const auto field = find(key);
  if (!field) refuse(fmt::format("{} lacks the key '{}'", this->key(), key));
  return *field;
}

std::vector<Table> Table::tables(std::string_view key) const {
  std::vector<Table> tables;
  const auto field = find(key);
  if (!field) return tables;
  if (!field->node().is_array()) field->refuse(fmt::format("write [[{}]], with double brackets", key));
  for (const Field& element : field->elements()) tables.push_back(element.table());
  return tables;
}

}  // namespace spikemux::sim
