#include "checkpoint/recovery/fresh_survey.hpp"

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/part.hpp"

namespace spikemux::checkpoint {

FreshSurvey find_fresh_links(const Context& context, const SearchPath& folders, const PartSurvey& checkpoint,
                             const std::set<Path>& distrusted, RunObserver& observer) {
  Bytes own;
  if (!checkpoint.supplied.empty())
    own = to_bytes(PartReader(context.disk, checkpoint.supplied[0]).chain().fresh);
  const Bytes any = any_of_all(context.communicator, std::move(own));
  const std::vector<Link> named = ByteReader(any).array<Link>();
  if (named.empty()) return {};
  // Each damaged one would cost the recovery another attempt.
  const bool has_met_damage = holds_anywhere(context.communicator, Channel::main, !distrusted.empty());
  FreshSurvey found;
  for (const Link& link : named) {
    // On another number of processes, the recovery needs their room. A branch takes none from its origin.
    if (!has_met_damage && link.id.parts == context.communicator.size() &&
        link.id.step > context.origin_step()) {
      PartSurvey parts = survey_headers(context, folders, link.id, StateKind::base, observer);
      if (parts.missing.empty() && parts.anchor) {
        found.links.push_back(link);
        found.parts.push_back(std::move(parts));
        continue;
      }
    }
    found.unused.push_back(link);
  }
  return found;
}

}  // namespace spikemux::checkpoint
