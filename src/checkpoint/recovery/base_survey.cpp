#include "checkpoint/recovery/base_survey.hpp"

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

std::optional<ReplayStart> newest_whole(const Context& context, const SearchPath& folders, StateKind kind,
                                        Interval steps, const std::set<Path>& distrusted,
                                        RunObserver& observer) {
  for (const CheckpointId& id : list_checkpoints(context, folders, kind)) {
    if (id.step < steps.first || id.step > steps.last) continue;
    PartSurvey parts = survey_parts(context, folders, id, distrusted, observer, kind);
    if (parts.missing.empty() && !parts.anchor) return ReplayStart{id, kind, std::move(parts)};
  }
  return std::nullopt;
}

}  // namespace

std::optional<ReplayStart> find_anchor(const Context& context, const SearchPath& folders, Step step,
                                       const std::set<Path>& distrusted, RunObserver& observer) {
  if (step == 0) return ReplayStart();
  return newest_whole(context, folders, StateKind::checkpoint, {step, step}, distrusted, observer);
}

std::optional<ReplayStart> find_replay_start(const Context& context, const SearchPath& folders,
                                             StepRange logged, const std::set<Path>& distrusted,
                                             RunObserver& observer) {
  const std::optional<ReplayStart> anchor = find_anchor(context, folders, logged.after, distrusted, observer);
  std::optional<ReplayStart> start =
      newest_whole(context, folders, StateKind::base, {logged.after, logged.last}, distrusted, observer);
  if (!start) start = anchor;
  if (start) start->has_safe_anchor = anchor && (!anchor->id || anchor->parts.in_place);
  if (start && anchor) {
    start->anchor = anchor->id;
    start->has_doubled_anchor = anchor->parts.is_twice_and_apart;
  }
  return start;
}

std::optional<ReplayStart> find_links(const Context& context, const SearchPath& folders, const Chain& chain,
                                      const std::set<Path>& distrusted, RunObserver& observer, Step& lost) {
  // Reading all links takes as long as a good part of the replay, so at the first try it goes on beside that.
  const bool has_met_damage = holds_anywhere(context.communicator, Channel::main, !distrusted.empty());
  const auto waits_for_replay = [&](const Link& link) {
    return link.id.step > context.origin_step() && !has_met_damage;
  };
  std::vector<Link> unread;
  std::ranges::copy_if(chain.links, std::back_inserter(unread), waits_for_replay);
  std::vector<PartSurvey> headers = survey_headers(context, folders, unread, observer);
  auto next_headers = headers.begin();
  ReplayStart start;
  for (const Link& link : chain.links) {
    PartSurvey& parts = start.links.emplace_back();
    if (waits_for_replay(link)) {
      parts = std::move(*next_headers++);
    } else if (link.id.step > 0) {
      parts = survey_parts(context, folders, link.id, distrusted, observer, link.kind());
    }
    if (parts.missing.empty()) continue;
    lost = link.id.step;
    return std::nullopt;
  }
  if (chain.links[0].id.step > 0) start.id = chain.links[0].id;
  return start;
}

}  // namespace spikemux::checkpoint
