#include "simulator/model/document/overrides.hpp"

#include <fmt/format.h>

#include <charconv>
#include <sstream>

#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/gain_parts.hpp"
#include "simulator/model/document/toml_text.hpp"
#include "simulator/model/edges/cells.hpp"
#include "simulator/model/values/names.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

/// One KEY=VALUE, on its way down the document.
class Assignment {
 public:
  Assignment(std::string option, std::string_view path, std::string_view value)
      : option_(std::move(option)), rest_(path), value_(value) {}

  void apply(toml::table& document, AssignedKeys& assigned) {
    const bool is_of_projection = rest_.starts_with("projection.");
    toml::table* table = &document;
    for (std::size_t parts = 1;; ++parts) {
      if (parts > most_parts_of_a_key) refuse("the key has too many parts");
      const std::string key(take(rest_.find('.')));
      if (key.empty()) refuse("the key has an empty part");
      if (key == "gain" && is_of_projection && (rest_.empty() || rest_ == "set"))
        return put_part_of_gain(*table, assigned);
      if (rest_.empty()) {
        assigned.insert(walked_ + key);
        return put(*table, key, value_document());
      }
      walked_ += key + '.';
      if (!table->contains(key)) {
        if (table == &document && key != "simulation")
          refuse(describe_unknown("section", key, keys(document)));
        put(*table, key, parse("{}"));
      }
      toml::node& child = *table->get(key);
      table = child.is_array_of_tables() ? &element(*child.as_array(), key) : child.as_table();
      if (table == nullptr) refuse(fmt::format("{} is not a table, so set it as a whole", key));
    }
  }

  /// The key, with its section's name also if it has given the position.
  std::string key_by_name(toml::table& document) {
    const std::string_view whole = rest_;
    const std::string_view kind = take(rest_.find('.'));
    if (!document[kind].is_array_of_tables()) return std::string(whole);
    const auto name = element(*document[kind].as_array(), kind)["name"].value<std::string>();
    return name ? fmt::format("{}.{}.{}", kind, *name, rest_) : std::string(whole);
  }

 private:
  [[noreturn]] void refuse(std::string_view cause) const {
    throw InputError(fmt::format("{}: {}", option_, cause));
  }

  /// Removes so many characters and the dot behind them from the path.
  std::string_view take(std::size_t length) {
    const std::string_view part = rest_.substr(0, length);
    rest_.remove_prefix(std::min(part.size() + 1, rest_.size()));
    return part;
  }

  static Names keys(const toml::table& table) {
    Names names;
    for (const auto& entry : table) names.push_back(entry.first.str());
    return names;
  }

  /// By name, or else by position. A name may hold dots, so the longest that fits wins.
  toml::table& element(toml::array& tables, std::string_view section) {
    std::size_t position = 0, longest = 0;
    Names names;
    for (std::size_t at = 0; at < tables.size(); ++at) {
      const auto name = (*tables[at].as_table())["name"].value_or(std::string_view());
      if (!name.empty()) names.push_back(name);
      if (name.size() > longest && rest_.starts_with(std::string(name) + '.')) {
        position = at;
        longest = name.size();
      }
    }
    const std::string_view part = take(longest > 0 ? longest : rest_.find('.'));
    if (rest_.empty()) refuse(fmt::format("write {}.NAME.KEY, or its position in place of NAME", section));
    const auto is_position = [&] {
      const auto [end, error] = std::from_chars(part.data(), part.data() + part.size(), position);
      return error == std::errc() && end == part.data() + part.size();
    };
    const bool is_picked = longest > 0 || is_position();
    if (is_picked && position < tables.size()) {
      walked_ += fmt::format("{}.", position);
      return *tables[position].as_table();
    }
    if (!is_picked && !names.empty()) refuse(describe_unknown(section, part, names));
    refuse(fmt::format("there is no {} {}; their positions are 0 to {}", section, part, tables.size() - 1));
  }

  toml::table parse(std::string_view value) const {
    return parse_toml(fmt::format("value = {}", value), option_);
  }

  /// The shell removes quotes, so what is no TOML value is text.
  toml::table value_document() const {
    try {
      return parse(value_);
    } catch (const toml::parse_error& error) {
      if (value_.empty() || value_.starts_with('{') || value_.starts_with('[')) refuse(error.description());
    }
    std::ostringstream as_string;
    as_string << toml::value<std::string>(value_);
    try {
      return parse(as_string.str());
    } catch (const toml::parse_error& error) {
      refuse(error.description());
    }
  }

  static void put(toml::table& table, const std::string& key, toml::table document) {
    move_into(table, key, *document.get("value"));
  }

  void put_part_of_gain(toml::table& projection, AssignedKeys& assigned) const {
    split_gain(projection);
    if (rest_.empty()) {
      toml::table given;
      put(given, "gain", value_document());
      split_gain(given);
      for (auto&& [key, part] : given) {
        assigned.insert(walked_ + std::string(key));
        move_into(projection, key, part);
      }
    } else {
      assigned.insert(walked_ + std::string(gain_set_key));
      put(projection, std::string(gain_set_key), parse("{}"));
      put(*projection[gain_set_key].as_table(), "set", value_document());
    }
    join_gain(projection);
  }

  std::string option_;
  std::string_view rest_;
  std::string_view value_;
  std::string walked_;  // the part of the key before `rest_`, as in AssignedKeys
};

/// The one after the key, which may have others within a section's name.
std::size_t find_equals(std::string_view assignment, toml::table& document) {
  const std::string_view kind = assignment.substr(0, assignment.find('.'));
  std::size_t from = 0;
  for (const toml::table* section : sections_of(document, kind)) {
    const std::string start = fmt::format("{}.{}.", kind, (*section)["name"].value_or(""));
    if (assignment.starts_with(start)) from = std::max(from, start.size());
  }
  return assignment.find('=', from);
}

}  // namespace

std::string restart_key_by_name(std::string_view key, toml::table& document) {
  return Assignment(fmt::format("--restart {}", key), key, {}).key_by_name(document);
}

AssignedKeys apply_overrides(const ModelOverrides& overrides, toml::table& document) {
  AssignedKeys assigned;
  for (const std::string_view assignment : overrides.assignments) {
    const std::string option = fmt::format("--set {}", assignment);
    const std::size_t equals = find_equals(assignment, document);
    if (equals == std::string_view::npos) {
      throw InputError(option + ": write KEY=VALUE, such as population.E.params.I_e=10");
    }
    const std::string_view key = without_blanks(assignment.substr(0, equals));
    Assignment(option, key, without_blanks(assignment.substr(equals + 1))).apply(document, assigned);
  }
  if (overrides.duration_ms) {
    Assignment("--duration", "simulation.duration_ms", fmt::format("{:.17e}", *overrides.duration_ms))
        .apply(document, assigned);
  }
  if (overrides.seed)
    Assignment("--seed", "simulation.seed", fmt::to_string(*overrides.seed)).apply(document, assigned);
  return assigned;
}

}  // namespace spikemux::sim
