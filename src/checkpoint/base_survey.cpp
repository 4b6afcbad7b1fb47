#include "checkpoint/base_survey.hpp"

namespace spikemux::checkpoint {

std::optional<ReplayStart> find_replay_start(const Context& context, const SearchPath& folders,
                                             StepRange logged, const std::set<Path>& distrusted,
                                             RunObserver& observer) {
  const auto newest_on = [&](StateKind kind, Step last) -> std::optional<ReplayStart> {
    for (const CheckpointId& id : list_checkpoints(context, folders, kind)) {
      if (id.step < logged.after || id.step > last) continue;
      PartSurvey parts = survey_parts(context, folders, id, distrusted, observer, kind);
      if (parts.missing.empty() && !parts.anchor) return ReplayStart{id, kind, std::move(parts)};
    }
    return std::nullopt;
  };
  const std::optional<ReplayStart> anchor =
      logged.after == 0 ? ReplayStart() : newest_on(StateKind::checkpoint, logged.after);
  std::optional<ReplayStart> start = newest_on(StateKind::base, logged.last);
  if (!start) start = anchor;
  if (start) start->has_safe_anchor = anchor && (!anchor->id || anchor->parts.in_place);
  return start;
}

}  // namespace spikemux::checkpoint
