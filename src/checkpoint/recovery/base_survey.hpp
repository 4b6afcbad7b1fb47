// Finds the stored state from which a brief checkpoint's replay can start.
#pragma once

#include "checkpoint/recovery/fresh_survey.hpp"

namespace spikemux::checkpoint {

/// Equal on all processes, but for the paths.
struct ReplayStart {
  std::optional<CheckpointId> id;  ///< None for step 0.
  StateKind kind = StateKind::checkpoint;
  PartSurvey parts = {};
  /// The anchor is step 0, or in place. Otherwise the next lost disk could take the checkpoint with it.
  bool has_safe_anchor = true;
  std::optional<CheckpointId> anchor = {};  ///< Unless it is step 0, or lost.
  bool has_doubled_anchor = false;
  std::vector<PartSurvey> links = {};  ///< For a chain, in place of `parts`: of each of its links.
  FreshSurvey fresh = {};

  Step step() const { return id ? id->step : 0; }
};

/// Collective. The latest epoch's whole checkpoint of `step` of which no part is missing, if there is one.
std::optional<ReplayStart> find_anchor(const Context& context, const SearchPath& folders, Step step,
                                       const std::set<Path>& distrusted, RunObserver& observer);

/// Collective. For a checkpoint with the log of `logged`: the newest base of which no part is missing, or
/// else the anchor. None if that is lost too.
std::optional<ReplayStart> find_replay_start(const Context& context, const SearchPath& folders,
                                             StepRange logged, const std::set<Path>& distrusted,
                                             RunObserver& observer);

/// Collective. For a checkpoint with a chain. None if a link lacks a part, and `lost` is then its step.
/// mend_chain() checks the files that this leaves unchecked.
std::optional<ReplayStart> find_links(const Context& context, const SearchPath& folders, const Chain& chain,
                                      const std::set<Path>& distrusted, RunObserver& observer, Step& lost);

}  // namespace spikemux::checkpoint
