#include "launch/conversion/edited_models.hpp"

#include "simulator/changes/change_log.hpp"

namespace spikemux::conversion {

sim::Model after_edits(sim::Model model, const StoredText& text,
                       const std::function<void(const sim::Model&, const sim::Edit&)>& visit) {
  model.is_branch = true;  // as for the script's engine
  sim::LogReader log(sim::best_log_in(text.copy));
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    if (entry->kind != sim::EntryKind::edit) continue;
    std::optional<sim::Edit> edit;
    try {
      edit.emplace(model, entry->body);
    } catch (const InputError&) {  // Whoever goes on with the run meets that refusal too. Readers must not.
      break;
    }
    edit->apply(model);
    visit(model, *edit);
  }
  return model;
}

bool edits_mention(const StoredText& text, std::string_view word) {
  sim::LogReader log(sim::best_log_in(text.copy));
  while (const std::optional<sim::LogEntry> entry = log.next()) {
    const std::string_view body(reinterpret_cast<const char*>(entry->body.data()), entry->body.size());
    if (entry->kind == sim::EntryKind::edit && body.find(word) != std::string_view::npos) return true;
  }
  return false;
}

}  // namespace spikemux::conversion
