#include "simulator/model/document/document_difference.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {
namespace {

std::set<std::string_view> keys_of(const toml::table& a, const toml::table& b) {
  std::set<std::string_view> keys;
  for (const toml::table* table : {&a, &b}) {
    for (const auto& entry : *table) keys.insert(entry.first.str());
  }
  return keys;
}

bool agree_in(std::string_view key, const toml::table& a, const toml::table& b) {
  return are_equal(a.get(key), b.get(key));
}

/// What a section at some position is known by. An empty one pairs nothing.
using Identity = std::string (*)(const toml::table&, std::size_t);

std::string position_of(const toml::table& /*section*/, std::size_t at) { return fmt::to_string(at); }
std::string name_of(const toml::table& section, std::size_t /*at*/) { return section["name"].value_or(""); }

std::string model_and_position_of(const toml::table& section, std::size_t at) {
  return fmt::format("{} {}", section["model"].value_or(""), at);
}

std::string model_and_stream_of(const toml::table& section, std::size_t at) {
  return model_and_position_of(section, section["stream"].value_or(at));
}

std::string model_and_written_stream_of(const toml::table& section, std::size_t at) {
  return section.contains("stream") ? model_and_stream_of(section, at) : "";
}

std::string draws_of(const toml::table& section, std::size_t /*at*/) {
  return section.contains("draws") ? describe_value(section.get("draws")) : "";
}

/// Each call pairs some of the sections that are still left.
class Pairing {
 public:
  Pairing(const std::vector<toml::table*>& before, const std::vector<toml::table*>& now)
      : before_(before), now_(now), partners_(now.size()), is_paired_(before.size()) {}

  void by(Identity of_old, Identity of_new) {
    std::multimap<std::string, std::size_t> left;
    for (const std::size_t i : left_before()) left.emplace(of_old(*before_[i], i), i);
    left.erase("");
    for (std::size_t j = 0; j < now_.size(); ++j) {
      if (partners_[j]) continue;
      const auto [first, end] = left.equal_range(of_new(*now_[j], j));
      if (first == end) continue;
      is_paired_[first->second] = true;
      partners_[j] = left.extract(first).mapped();
    }
  }

  std::vector<SectionPair> pairs() const {
    std::vector<SectionPair> all(now_.size());
    for (std::size_t j = 0; j < now_.size(); ++j) all[j] = {partners_[j], j};
    for (const std::size_t i : left_before()) all.push_back({i, {}});
    return all;
  }

 private:
  std::vector<std::size_t> left_before() const {
    std::vector<std::size_t> left;
    for (std::size_t i = 0; i < before_.size(); ++i) {
      if (!is_paired_[i]) left.push_back(i);
    }
    return left;
  }

  const std::vector<toml::table*>& before_;
  const std::vector<toml::table*>& now_;
  std::vector<std::optional<std::size_t>> partners_;  // by position now
  std::vector<bool> is_paired_;                       // by position before
};

}  // namespace

bool are_equal(const toml::node* a, const toml::node* b) {
  if (a == nullptr || b == nullptr) return a == b;
  if (a->type() != b->type())
    return a->is_number() && b->is_number() && a->value<double>() == b->value<double>();
  if (a->is_table()) {
    const toml::table &one = *a->as_table(), &other = *b->as_table();
    return std::ranges::all_of(keys_of(one, other),
                               [&](std::string_view key) { return agree_in(key, one, other); });
  }
  if (!a->is_array())
    return a->visit([&](const auto& value) { return value == *b->as<std::decay_t<decltype(value)>>(); });
  return std::equal(a->as_array()->begin(), a->as_array()->end(), b->as_array()->begin(),
                    b->as_array()->end(),
                    [](const toml::node& x, const toml::node& y) { return are_equal(&x, &y); });
}

std::vector<toml::table*> sections_of(toml::table& document, std::string_view kind) {
  std::vector<toml::table*> sections;
  if (!document[kind].is_array_of_tables()) return sections;
  for (toml::node& section : *document[kind].as_array()) sections.push_back(section.as_table());
  return sections;
}

std::vector<SectionPair> pair_sections(std::string_view kind, const std::vector<toml::table*>& before,
                                       const std::vector<toml::table*>& now) {
  Pairing pairing(before, now);
  const Identity first = kind == "stimulus" || kind == "recorder" ? name_of : position_of;
  pairing.by(first, first);
  if (kind == "stimulus") {
    pairing.by(draws_of, draws_of);
    pairing.by(model_and_stream_of, model_and_written_stream_of);
    pairing.by(model_and_position_of, model_and_position_of);
  }
  return pairing.pairs();
}

std::string name_section(std::string_view kind, const toml::table& section, std::size_t position) {
  return fmt::format("{}.{}", kind, section["name"].value_or(fmt::to_string(position)));
}

void visit_differences(const toml::table& before, const toml::table& now, const DifferenceVisitor& visit) {
  const toml::table none;
  const auto params_of = [&](const toml::table& section) -> const toml::table& {
    return section["params"].is_table() ? *section["params"].as_table() : none;
  };
  for (const std::string_view key : keys_of(before, now)) {
    if (agree_in(key, before, now)) continue;
    if (key != "params") {
      visit(std::string(key), before.get(key), now.get(key));
      continue;
    }
    visit_differences(params_of(before), params_of(now),
                      [&](const std::string& name, const toml::node* old_value, const toml::node* value) {
                        visit("params." + name, old_value, value);
                      });
  }
}

std::string describe_value(const toml::node* value) {
  constexpr std::size_t most_elements = 8;
  if (value == nullptr) return "the default";
  if (const auto* text = value->as_string()) return in_quotes(text->get());
  if (const auto* flag = value->as_boolean()) return fmt::to_string(flag->get());
  std::vector<std::string> parts;
  if (const toml::table* table = value->as_table()) {
    for (const auto& [key, part] : *table)
      parts.push_back(fmt::format("{} = {}", key.str(), describe_value(&part)));
    return fmt::format("{{{}}}", fmt::join(parts, ", "));
  }
  const toml::array* array = value->as_array();
  if (array == nullptr) return fmt::to_string(value->value_or(0.0));
  for (std::size_t i = 0; i < std::min(array->size(), most_elements); ++i)
    parts.push_back(describe_value(array->get(i)));
  if (array->size() > most_elements)
    parts.push_back(fmt::format("and {} more", array->size() - most_elements));
  return fmt::format("[{}]", fmt::join(parts, ", "));
}

bool is_from_option(const toml::node& value) {
  if (origin_of(value.source()).starts_with("--")) return true;
  const toml::table* table = value.as_table();
  return table != nullptr && std::any_of(table->begin(), table->end(),
                                         [](const auto& entry) { return is_from_option(entry.second); });
}

}  // namespace spikemux::sim
