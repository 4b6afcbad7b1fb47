#include "launch/conversion/stored_quirks.hpp"

#include "simulator/changes/change_log.hpp"
#include "simulator/changes/edit_text.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/values/expression_parser.hpp"

namespace spikemux::conversion {
namespace {

/// Empty if it is refused.
std::optional<Digest> digest_with(sim::Quirks quirks, const StoredText& text,
                                  std::span<const sim::Projection> surveyed = {}) try {
  return text.model(quirks, surveyed).digest;
} catch (const InputError&) {
  return {};
}

sim::Quirks those_that_matter(sim::Quirks all, std::optional<Digest> with_all, const StoredText& text,
                              std::span<const sim::Projection> surveyed = {}) {
  sim::Quirks found;
  if (digest_with({}, text, surveyed) == with_all) return found;
  for (const sim::QuirkText& each : sim::quirk_texts) {
    if (all.has(each.quirk) && digest_with(all.without({each.quirk}), text, surveyed) != with_all)
      found.add(each.quirk);
  }
  return found;
}

bool has_nested_redraw(const toml::node& node) {
  if (const toml::array* list = node.as_array())
    return std::any_of(list->begin(), list->end(), has_nested_redraw);
  if (const toml::table* table = node.as_table())
    return std::any_of(table->begin(), table->end(),
                       [](const auto& entry) { return has_nested_redraw(entry.second); });
  const auto text = node.value_or(std::string_view());
  if (text.find("redraw(") == text.rfind("redraw(")) return false;
  constexpr sim::ValueRange anywhere = {-1e30, 1e30};
  constexpr sim::ExpressionInput places[] = {{"x", anywhere}, {"y", anywhere}, {"z", anywhere}};
  try {
    return sim::parse_expression(text, places)->whole().digest !=
           sim::parse_expression(text, places, {sim::Quirk::biased_redraws})->whole().digest;
  } catch (const InputError&) {  // It needs its own positions.
    return true;
  }
}

}  // namespace

bool StoredText::has_model(std::string_view section, std::string_view name) const {
  const toml::array* sections = document[section].as_array();
  return sections != nullptr && std::any_of(sections->begin(), sections->end(), [&](const toml::node& each) {
           return each.at_path("model").value_or(std::string_view()) == name;
         });
}

sim::Model StoredText::model(sim::Quirks quirks, std::span<const sim::Projection> surveyed) const {
  return sim::read_model(document, copy / launch::model_name,
                         {.read_edge_text = read_edge_text, .quirks = quirks}, surveyed);
}

sim::Quirks quirks_that_matter(const StoredText& text, const sim::Model& model, Digest digest) {
  return those_that_matter(model.quirks, digest, text, model.projections);
}

sim::Quirks quirks_of_origins(const Path& copy, const launch::Manifest& manifest, sim::Quirks candidates) {
  if (!manifest.has_file(sim::origin_name)) return {};
  StoredText origin = {sim::load_document(copy / sim::origin_name, {}), copy};
  origin.document.erase("projection");  // The branch has the same.
  origin.document.erase("recorder");
  const auto look = [&] { return those_that_matter(candidates, digest_with(candidates, origin), origin); };
  const sim::Quirks found = look();
  if (!manifest.has_file(sim::saved_with_name)) return found;
  const toml::table saved = sim::load_document(copy / sim::saved_with_name, {});
  const toml::array* populations = saved["earlier"]["population"].as_array();  // of the origin's origin
  if (populations == nullptr) return found;
  origin.document.insert_or_assign("population", *populations);
  return found.with(look());
}

bool has_nested_redraw_in_log(const Path& copy) {
  sim::LogReader log(sim::best_log_in(copy));
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    const std::string_view text(reinterpret_cast<const char*>(entry->body.data()), entry->body.size());
    if (entry->kind == sim::EntryKind::edit && text.find("redraw(") != std::string_view::npos &&
        has_nested_redraw(sim::parse_document(text, sim::edit_name, {})))
      return true;
  }
  return false;
}

}  // namespace spikemux::conversion
