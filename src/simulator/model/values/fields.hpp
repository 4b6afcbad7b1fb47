// Typed access to a TOML document. Every refusal is an InputError that says where the value stands.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <utility>

#include "simulator/model/values/names.hpp"
#include "simulator/model/values/quirks.hpp"

namespace spikemux::sim {

class Table;

/// FILE:LINE, or the option that gave the value.
std::string origin_of(const toml::source_region& source);

/// A value, the key that messages call it by, and its document's quirks.
class Field {
 public:
  Field(const toml::node& node, std::string_view key, Quirks quirks = {})
      : node_(&node), key_(key), quirks_(quirks) {}

  const toml::node& node() const { return *node_; }
  std::string_view key() const { return key_; }
  Quirks quirks() const { return quirks_; }
  std::string origin() const { return origin_of(node_->source()); }

  [[noreturn]] void refuse(std::string_view cause) const;
  /// Says "KEY must be `demand`, not VALUE".
  [[noreturn]] void must_be(std::string_view demand) const;

  /// Finite.
  double number() const;
  /// As number(), but `infinite` is allowed too.
  double number_or(double infinite) const;
  /// Also written as a real number, such as 1e6.
  std::uint64_t whole_number(std::uint64_t least, std::uint64_t most) const;
  bool flag() const;
  const std::string& text() const;
  std::vector<Field> elements() const;
  Table table() const;

  /// The option that the text names.
  template <class Options>
  const auto& choice(std::string_view kind, const Options& options) const {
    Names known;
    for (const auto& option : options) {
      if (option.first == text()) return option.second;
      known.push_back(option.first);
    }
    refuse(describe_unknown(kind, text(), known));
  }

 private:
  const toml::node* node_;
  std::string_view key_;
  Quirks quirks_;
};

template <class T>
using Named = std::pair<std::string_view, T>;

class Table : public Field {
 public:
  Table(const toml::table& table, std::string_view key, Quirks quirks = {})
      : Field(table, key, quirks), table_(&table) {}

  /// Call it before reading, so that a mistyped key is reported as such and not as a missing one.
  void allow_only(const Names& keys, std::string_view kind = "key") const;
  std::optional<Field> find(std::string_view key) const;
  Field get(std::string_view key) const;
  /// The tables under [[key]], if any.
  std::vector<Table> tables(std::string_view key) const;

 private:
  const toml::table* table_;
};

}  // namespace spikemux::sim
