#include "simulator/model/document/document_difference.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <sstream>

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

std::size_t count_differences(const toml::table& a, const toml::table& b) {
  return std::ranges::count_if(keys_of(a, b), [&](std::string_view key) { return !agree_in(key, a, b); });
}

std::string name_of(const toml::table& section) { return section["name"].value_or(""); }

/// Two names make two sections, unless nothing but the name was changed.
bool may_be_one(const toml::table& a, const toml::table& b) {
  constexpr std::string_view essentials[] = {"model", "source", "target", "synapse_type"};
  return std::ranges::all_of(essentials, [&](std::string_view key) { return agree_in(key, a, b); }) &&
         (name_of(a).empty() || name_of(b).empty() || count_differences(a, b) == 1);
}

std::string text_of(const toml::table& section) {
  std::ostringstream text;
  text << toml::json_formatter(section);
  return text.str();
}

/// Each call pairs some of the sections that are still left.
class Pairing {
 public:
  Pairing(const std::vector<toml::table*>& before, const std::vector<toml::table*>& now)
      : before_(before), now_(now), partners_(now.size()), is_paired_(before.size()) {}

  void by_position(bool only_equal) {
    for (std::size_t at = 0; at < std::min(before_.size(), now_.size()); ++at) {
      if (!only_equal || are_equal(before_[at], now_[at])) pair(at, at);
    }
  }

  void in_order() {
    const std::vector<std::size_t> left = left_before();
    for (std::size_t j = 0, nth = 0; j < now_.size() && nth < left.size(); ++j) {
      if (!partners_[j]) pair(left[nth++], j);
    }
  }

  /// An empty key pairs nothing.
  void by_key(std::string (*key_of)(const toml::table&)) {
    std::multimap<std::string, std::size_t> left;
    for (const std::size_t i : left_before()) left.emplace(key_of(*before_[i]), i);
    left.erase("");
    for (std::size_t j = 0; j < now_.size(); ++j) {
      if (partners_[j]) continue;
      const auto [first, end] = left.equal_range(key_of(*now_[j]));
      if (first != end) pair(left.extract(first).mapped(), j);
    }
  }

  /// The fewest differences first, and then the nearest.
  void by_similarity() {
    const std::vector<std::size_t> left = left_before();
    std::vector<std::array<std::size_t, 4>> candidates;
    for (std::size_t j = 0; j < now_.size(); ++j) {
      if (partners_[j]) continue;
      for (const std::size_t i : left) {
        if (may_be_one(*before_[i], *now_[j]))
          candidates.push_back(
              {count_differences(*before_[i], *now_[j]), std::max(i, j) - std::min(i, j), i, j});
      }
    }
    std::ranges::sort(candidates);
    for (const auto& [differences, distance, i, j] : candidates) pair(i, j);
  }

  std::vector<SectionPair> pairs() const {
    std::vector<SectionPair> all(now_.size());
    for (std::size_t j = 0; j < now_.size(); ++j) all[j] = {partners_[j], j};
    for (const std::size_t i : left_before()) all.push_back({i, {}});
    return all;
  }

  void pair(std::size_t i, std::size_t j) {
    if (is_paired_[i] || partners_[j]) return;
    partners_[j] = i;
    is_paired_[i] = true;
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
  Pairing pairing(before, now);
  if (kind == "recorder") {
    pairing.by_key(name_of);
  } else if (kind != "stimulus" && before.size() == now.size()) {
    pairing.by_position(false);
  } else {
    return pair_similar(before, now);
  }
  return pairing.pairs();
}

std::vector<SectionPair> pair_similar(const std::vector<toml::table*>& before,
                                      const std::vector<toml::table*>& now) {
  Pairing pairing(before, now);
  pairing.by_key(name_of);
  pairing.by_position(true);
  pairing.by_key(text_of);  // so that thousands that have only moved are not all compared with each other
  pairing.by_similarity();
  return pairing.pairs();
}

std::vector<SectionPair> pair_heirs(const std::vector<toml::table*>& before,
                                    const std::vector<toml::table*>& now) {
  std::vector<SectionPair> pairs = pair_similar(before, now);
  // A twin whose `stream` is the old position of one of them has said which it is.
  std::vector<std::size_t*> holders(before.size());
  for (auto& [old, heir] : pairs) {
    if (old && heir) holders[*old] = &*old;
  }
  std::vector<bool> is_pinned(now.size());
  for (auto& [old, heir] : pairs) {
    if (!old || !heir || before[*old]->contains("stream")) continue;
    const std::size_t stream = (*now[*heir])["stream"].value_or(before.size());
    if (stream >= before.size() || holders[stream] == nullptr || !are_equal(before[stream], before[*old]))
      continue;
    is_pinned[*heir] = true;
    std::swap(holders[stream], holders[*old]);
    std::swap(*holders[*old], *old);
  }
  // They come in the order of `now`. Twins have one description, which spares comparing all with all.
  std::map<std::string, std::vector<std::size_t*>> alike;
  for (auto& [old, heir] : pairs) {
    if (!old || !heir || is_pinned[*heir]) continue;
    std::vector<std::size_t*>& earlier = alike[describe_value(before[*old])];
    for (std::size_t* twin : earlier) {
      if (*twin > *old && are_equal(before[*twin], before[*old])) std::swap(*twin, *old);
    }
    earlier.push_back(&*old);
  }
  return pairs;
}

std::vector<SectionPair> pair_overridden(std::string_view kind, const std::vector<toml::table*>& before,
                                         const std::vector<toml::table*>& now) {
  if (before.size() != now.size()) return pair_sections(kind, before, now);
  Pairing pairing(before, now);
  pairing.by_key(name_of);
  pairing.in_order();
  return pairing.pairs();
}

std::vector<SectionPair> pair_namesakes(const std::vector<toml::table*>& before,
                                        const std::vector<toml::table*>& now) {
  Pairing pairing(before, now);
  pairing.by_key(name_of);
  for (std::size_t i = 0; i < before.size(); ++i) {
    for (std::size_t j = 0; j < now.size(); ++j) {
      if (are_equal(before[i], now[j])) pairing.pair(i, j);
    }
  }
  return pairing.pairs();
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

bool is_wholly_from_option(const toml::node& value) { return origin_of(value.source()).starts_with("--"); }

bool is_from_option(const toml::node& value) {
  if (is_wholly_from_option(value)) return true;
  const toml::table* table = value.as_table();
  return table != nullptr && std::any_of(table->begin(), table->end(),
                                         [](const auto& entry) { return is_from_option(entry.second); });
}

}  // namespace spikemux::sim
