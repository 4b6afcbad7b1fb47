#include "simulator/changes/changed_model.hpp"

#include <sstream>

#include "simulator/changes/change_log.hpp"
#include "simulator/changes/edit_text.hpp"
#include "simulator/model/document.hpp"
#include "simulator/model/document_difference.hpp"

namespace spikemux::sim {
namespace {

std::string text_of(const toml::table& document) {
  std::ostringstream text;
  text << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return std::move(text).str();
}

bool records_more(toml::table& edit, toml::table& document) {
  const auto old = sections_of(document, "population");
  const auto is_alike = [&](std::size_t at, toml::table* given) {
    return are_equal(old[at]->get("record"), given->get("record"));
  };
  return !std::ranges::equal(SectionOrder({edit, edit_name}, "population", old.size()).replaced(),
                             sections_of(edit, "population"), is_alike);
}

void apply(toml::table& edit, toml::table& document) {
  const Table table(edit, edit_name);
  for (const char* kind : {"synapse_type", "population", "stimulus", "recorder"}) {
    const auto old = sections_of(document, kind);
    const SectionOrder order(table, kind, old.size());
    if (!order.changes()) continue;
    toml::array merged;
    for (toml::table* section : order.merge(old, sections_of(edit, kind)))
      merged.push_back(std::move(*section));
    document.erase(kind);
    if (!merged.empty()) document.insert(kind, std::move(merged));
  }
  const auto gains = sections_of(edit, "projection");
  if (gains.empty()) return;
  const auto projections = sections_of(document, "projection");
  auto gain = gains.begin();
  for (const std::size_t at : SectionOrder(table, "projection", projections.size()).replaced())
    projections[at]->insert_or_assign("gain", (**gain++)["gain"]);
}

}  // namespace

ChangedModel changed_model(const std::filesystem::path& copy, Step step) {
  const std::filesystem::path file = copy / "model.toml";
  toml::table document = load_document(file, {});
  ChangedModel changed;
  LogReader log(best_log_in(copy));
  for (auto entry = log.next(); entry && log.place().goal.passed < step; entry = log.next()) {
    if (entry->kind != EntryKind::edit) continue;
    toml::table edit = parse_document({reinterpret_cast<const char*>(entry->body.data()), entry->body.size()},
                                      edit_name, {});
    if (records_more(edit, document))
      changed.past.push_back(recording_of(parse_populations(text_of(document), file), log.place().last_step));
    apply(edit, document);
  }
  changed.text = text_of(document);
  return changed;
}

}  // namespace spikemux::sim
