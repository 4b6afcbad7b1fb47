#include "simulator/model/document_difference.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "simulator/model/fields.hpp"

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

std::size_t count_differences(const toml::table& a, const toml::table& b) {
  return std::ranges::count_if(keys_of(a, b), [&](std::string_view key) { return !agree_in(key, a, b); });
}

/// Two sections that may be the same one. The lower the rank, the likelier.
struct Candidate {
  std::tuple<bool, std::size_t, std::size_t> rank;
  std::size_t before = 0;
  std::size_t now = 0;
};

std::vector<Candidate> list_candidates(std::string_view kind, const std::vector<toml::table*>& before,
                                       const std::vector<toml::table*>& now) {
  const auto stays = [&](std::size_t at) {
    return at < std::min(before.size(), now.size()) && are_equal(before[at], now[at]);
  };
  std::vector<Candidate> candidates;
  std::vector<std::size_t> others;
  for (std::size_t i = 0; i < before.size(); ++i) {
    stays(i) ? candidates.push_back({{}, i, i}) : others.push_back(i);
  }
  for (std::size_t j = 0; j < now.size(); ++j) {
    if (stays(j)) continue;
    for (const std::size_t i : others) {
      const toml::table& a = *before[i];
      const toml::table& b = *now[j];
      const bool has_its_name = a.contains("name") && agree_in("name", a, b);
      if (has_its_name || (kind == "stimulus" && agree_in("model", a, b) && agree_in("target", a, b)))
        candidates.push_back(
            {{!has_its_name, count_differences(a, b), std::max(i, j) - std::min(i, j)}, i, j});
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::rank);
  return candidates;
}

}  // namespace

bool are_equal(const toml::node* a, const toml::node* b) {
  if (a == nullptr || b == nullptr) return a == b;
  if (a->type() != b->type())
    return a->is_number() && b->is_number() && a->value<double>() == b->value<double>();
  if (a->is_table()) return count_differences(*a->as_table(), *b->as_table()) == 0;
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
  std::vector<SectionPair> pairs(now.size());
  for (std::size_t j = 0; j < now.size(); ++j) pairs[j].now = j;
  std::vector<bool> is_paired(before.size());
  const auto pair = [&](std::size_t i, std::size_t j) {
    if (is_paired[i] || pairs[j].before) return;
    pairs[j].before = i;
    is_paired[i] = true;
  };
  if (kind == "stimulus" || kind == "recorder") {
    for (const Candidate& candidate : list_candidates(kind, before, now))
      pair(candidate.before, candidate.now);
  } else if (before.size() == now.size()) {
    for (std::size_t i = 0; i < now.size(); ++i) pair(i, i);
  }
  for (std::size_t i = 0; i < before.size(); ++i) {
    if (!is_paired[i]) pairs.push_back({i, {}});
  }
  return pairs;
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
