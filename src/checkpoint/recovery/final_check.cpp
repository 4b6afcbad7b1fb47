#include "checkpoint/recovery/final_check.hpp"

#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

void verify_states(const Context& context, std::span<const NeededState> states,
                   std::span<const Link> close_links) {
  const SearchPath folders = search_path(context, false);
  RunObserver unheard;  // The recovery names the files.
  for (const NeededState& state : states) {
    const PartSurvey parts = survey_parts(context, folders, state.id, {}, unheard, state.kind);
    const bool needs_no_copy = state.has_fallback && context.sites.count() == 1;
    const bool stays_close = std::ranges::any_of(
        close_links, [&](const Link& link) { return link.id == state.id && link.kind() == state.kind; });
    const bool has_copies = state.is_link ? parts.is_twice_and_apart : parts.has_all_copies;
    if ((needs_no_copy || stays_close ? parts.is_safe : has_copies) || context.rank() != 0) continue;
    throw Damage(context.folder_of(state.id, state.kind), "one of its files lacks an intact copy");
  }
}

}  // namespace spikemux::checkpoint
