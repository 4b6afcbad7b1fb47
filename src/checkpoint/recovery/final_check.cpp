#include "checkpoint/recovery/final_check.hpp"

#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

void verify_states(const Context& context, std::span<const NeededState> states) {
  const SearchPath folders = search_path(context, false);
  RunObserver unheard;  // The recovery names the files.
  for (const auto& [id, kind, has_fallback] : states) {
    const PartSurvey parts = survey_parts(context, folders, id, {}, unheard, kind);
    const bool needs_no_copy = has_fallback && context.sites.count() == 1;
    if ((needs_no_copy ? parts.is_safe : parts.is_twice_and_apart) || context.rank() != 0) continue;
    throw Damage(context.folder_of(id, kind), "one of its files lacks an intact copy");
  }
}

}  // namespace spikemux::checkpoint
