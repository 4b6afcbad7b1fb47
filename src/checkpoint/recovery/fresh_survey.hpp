// Finds those of a checkpoint's fresh links that can shorten its replay.
#pragma once

#include "checkpoint/recovery/part_survey.hpp"

namespace spikemux::checkpoint {

/// Equal on all processes, but for the paths.
struct FreshSurvey {
  std::vector<Link> links;
  std::vector<PartSurvey> parts;  ///< Of each. Their items are checked as they are read.
  std::vector<Link> unused;       ///< They only take room.

  /// Without the fresh links that lack a part. Those give only shortcuts.
  std::vector<Stop> stops(Chain chain) const;
  const PartSurvey& parts_of(const Link& link) const;
};

/// Collective, for a `checkpoint` with a chain, whose other links are the `sent`. It changes nothing.
FreshSurvey find_fresh_links(const Context& context, const SearchPath& folders, const PartSurvey& checkpoint,
                             std::span<const PartSurvey> sent, const std::set<Path>& distrusted,
                             RunObserver& observer);

}  // namespace spikemux::checkpoint
