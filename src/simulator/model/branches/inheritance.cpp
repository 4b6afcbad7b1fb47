#include "simulator/model/branches/inheritance.hpp"

#include <fmt/format.h>

#include <set>

#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "spikemux/disk.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

constexpr std::string_view section_kinds[] = {"synapse_type", "population", "projection", "stimulus",
                                              "recorder"};

/// Moves the values in which `ran` differs from `given` into `now`, where that still has the given ones.
void keep_overrides(toml::table& ran, const toml::table& given, toml::table& now) {
  for (const auto& [key, value] : given) {
    if (!ran.contains(key) && are_equal(&value, now.get(key))) now.erase(key);
  }
  for (auto&& entry : ran) {
    const std::string_view key = entry.first.str();
    toml::node& value = entry.second;
    const toml::node* before = given.get(key);
    // A copy has edge files of its own, and the duration is no part of a branch's past.
    if (key == "file" || key == "part" || key == "duration_ms" || are_equal(&value, before)) continue;
    if (are_equal(before, now.get(key))) {
      value.visit([&](auto& kept) { now.insert_or_assign(key, std::move(kept)); });
      continue;
    }
    if (key == "params") now.emplace<toml::table>(key);
    toml::table* part = now[key].as_table();
    if (part == nullptr || !value.is_table() ||
        !are_equal(value.as_table()->get("distribution"), part->get("distribution")))
      continue;
    if (before == nullptr ? key == "params" : before->is_table())
      keep_overrides(*value.as_table(), before == nullptr ? toml::table() : *before->as_table(), *part);
  }
}

/// Likewise for a projection's edge file, whose copy is in `folder`.
void keep_edge_file(const toml::table& ran, const toml::table& given, const Path& folder, toml::table& now) {
  const std::string copy = ran["file"].value_or("");
  if (!is_set_edge_file(copy) || !are_equal(given.get("file"), now.get("file"))) return;
  now.insert_or_assign("file", absolute(folder / copy).string());
  now.erase("part");
  if (const toml::table* part = ran["part"].as_table()) now.insert("part", *part);
}

/// A stimulus's draws go by its `stream`, which is its position unless it is given. So one that has moved
/// gets its old position as that, and a new one gives way to it.
void keep_streams(const std::vector<SectionPair>& pairs, const std::vector<toml::table*>& given,
                  const std::vector<toml::table*>& now) {
  std::set<std::int64_t> taken;
  for (const toml::table* stimulus : now) {
    if (const auto stream = (*stimulus)["stream"].value<std::int64_t>()) taken.insert(*stream);
  }
  std::vector<std::size_t> open;
  for (const auto& [before, at] : pairs) {
    if (!at || now[*at]->contains("stream")) continue;
    if (!before || given[*before]->contains("stream")) {
      open.push_back(*at);
      continue;
    }
    const auto stream = static_cast<std::int64_t>(*before);
    if (!taken.insert(stream).second) {
      throw InputError(fmt::format(
          "{}: this stimulus keeps the stream {} that it had in the origin, so no other may have it",
          origin_of(now[*at]->source()), stream));
    }
    if (before != at) now[*at]->insert("stream", stream);
  }
  std::erase_if(open, [&](std::size_t at) { return taken.insert(static_cast<std::int64_t>(at)).second; });
  auto unused = static_cast<std::int64_t>(given.size());
  for (const std::size_t at : open) {
    while (!taken.insert(unused).second) ++unused;
    now[at]->insert("stream", unused);
  }
}

/// The origin's file, if each of its sections stands for the one at the same position in `ran`.
std::optional<toml::table> load_given(const Inheritance& inheritance, toml::table& ran) {
  if (!inheritance.given) return {};
  toml::table given = load_document(*inheritance.given, {});
  for (const std::string_view kind : section_kinds) {
    if (sections_of(given, kind).size() != sections_of(ran, kind).size()) return {};
  }
  return given;
}

}  // namespace

bool inherit(const Inheritance& inheritance, toml::table& document) {
  toml::table ran = load_document(inheritance.model, {});
  std::optional<toml::table> known = load_given(inheritance, ran);
  const bool is_known = known.has_value();
  toml::table given = is_known ? *std::move(known) : ran;
  if (toml::table* simulation = document["simulation"].as_table()) {
    given.emplace<toml::table>("simulation");
    keep_overrides(*ran["simulation"].as_table(), *given["simulation"].as_table(), *simulation);
  }
  for (const std::string_view kind : section_kinds) {
    const std::vector<toml::table*> as_run = sections_of(ran, kind);
    const std::vector<toml::table*> as_given = sections_of(given, kind);
    const std::vector<toml::table*> now = sections_of(document, kind);
    const std::vector<SectionPair> pairs = pair_sections(kind, as_given, now);
    for (const auto& [before, at] : pairs) {
      if (before && at) keep_overrides(*as_run[*before], *as_given[*before], *now[*at]);
      if (before && at)
        keep_edge_file(*as_run[*before], *as_given[*before], inheritance.model.parent_path(), *now[*at]);
    }
    if (kind == "stimulus") keep_streams(pairs, as_given, now);
  }
  return is_known;
}

void refuse_unconfirmed(const Inheritance& inheritance, toml::table& document) {
  toml::table ran = load_document(inheritance.model, {});
  for (const std::string_view kind : {"synapse_type", "population", "projection", "stimulus"}) {
    const std::vector<toml::table*> as_run = sections_of(ran, kind);
    const std::vector<toml::table*> now = sections_of(document, kind);
    for (const SectionPair& pair : pair_sections(kind, as_run, now)) {
      if (!pair.before || !pair.now) continue;
      const toml::table& section = *now[*pair.now];
      visit_differences(
          *as_run[*pair.before], section,
          [&](const std::string& key, const toml::node* before, const toml::node* value) {
            const bool may_change =
                kind == "stimulus" ? key != "name" : key == "gain" || key.starts_with("params.");
            const bool has_moved = key == "stream" && before == nullptr;
            if (!may_change || has_moved || (value != nullptr && is_from_option(*value))) return;
            throw InputError(
                fmt::format("{}: {} differs from the origin's, which does not say whether --set gave its "
                            "value; say which you mean with --set {}.{}.{}=VALUE (the origin's is {})",
                            origin_of(section.source()), key, kind, *pair.now, key, describe_value(before)));
          });
    }
  }
}

}  // namespace spikemux::sim
