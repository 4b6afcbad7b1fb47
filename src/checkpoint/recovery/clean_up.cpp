#include "checkpoint/recovery/clean_up.hpp"

#include <algorithm>

#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/recovery/failed_reads.hpp"
#include "checkpoint/saving/commit.hpp"

namespace spikemux::checkpoint {
namespace {

bool may_build_on(const std::vector<OtherCheckpoint>& checkpoints, const CheckpointId& id) {
  return std::ranges::any_of(checkpoints, [&](const OtherCheckpoint& each) {
    return id.step >= each.anchor_steps.first && id.step <= each.anchor_steps.last;
  });
}

}  // namespace

CleanUp::CleanUp(const Context& context, Simulation& simulation, const RecoveryOptions& options,
                 RunObserver& observer)
    : context_(context),
      options_(options),
      observer_(observer),
      folders_(search_path(context, false)),
      may_be_brief_(simulation.replayer() != nullptr) {}

void CleanUp::refuse_foreign_fallback(const CheckpointChoice& choice) const {
  if (!choice.id) return;
  std::vector<CheckpointId> all = list_checkpoints(context_, folders_);
  std::erase_if(all, [&](const CheckpointId& id) {
    return id.step >= choice.step() || id.step <= context_.origin_step();
  });
  if (all.size() == 1 && !may_be_brief_) return;  // best_before() does not read it.
  RunObserver unheard;
  for (const CheckpointId& id : all) {
    if (id.epoch == choice.id->epoch) return;
    if (survey_headers(context_, folders_, id, StateKind::checkpoint, unheard).missing.empty()) return;
  }
}

void CleanUp::make_room(const CheckpointChoice& choice, const std::optional<CheckpointId>& first,
                        const Mark& mark) const {
  if (choice.step() >= mark.saved) remove_interrupted(choice, mark);
  if (const std::vector<Link>& unused = choice.replay.fresh.unused; !unused.empty()) {
    Removal removal(context_);
    removal.add_earlier([&](const CheckpointId& id) { return std::ranges::count(unused, id, &Link::id) > 0; },
                        StateKind::base);
    removal.carry_out(Channel::main);
  }
  // A crash between a save or a rewriting and its clean-up leaves three checkpoints, and storing one anew
  // would make four. So too with two bases.
  if (!choice.id || !choice.is_stored_anew()) return;
  // The named one stays until another is named. Other recoveries rely on it, whether this one can or not.
  if (choice.stands_in) return;
  // An unsaved one that builds on the last saved one would be lost with that, so the one before must stay.
  if (mark.saved > 0 && choice.step() > mark.saved && choice.parts.anchor >= mark.saved)
    return remove_before_fallback_of(mark.saved);
  const Reserve reserve{choice.step() == context_.origin_step() ? choice.id : first,
                        later_than(choice.step())};
  const auto [older, is_in_doubt] = best_before(choice.step());
  if (is_in_doubt) return;
  if (context_.leads()) throw_if_overtaken(context_);
  SavedCheckpoint chosen{.id = *choice.id, .anchor = choice.replay.anchor, .chain = choice.parts.chain};
  if (choice.replay.kind == StateKind::base) chosen.base = choice.replay.id;
  remove_before(context_, chosen, older, reserve);
  remove_unused_links(older ? older->id.step : choice.step());
}

void CleanUp::remove_before_fallback_of(Step saved) const {
  const auto [older, is_in_doubt] = best_before(saved);
  if (!older || is_in_doubt) return;
  if (context_.leads()) throw_if_overtaken(context_);
  const Step first = older->id.step;
  const std::vector<OtherCheckpoint> staying = later_than(first - 1);
  Removal removal(context_);
  removal.add_earlier([&](const CheckpointId& id) {
    return id.step > context_.origin_step() && id.step < first && !may_build_on(staying, id);
  });
  removal.carry_out(Channel::main);
  remove_unused_links(first);
}

/// An old disk has a whole chain of them, and is about to get the present one.
void CleanUp::remove_unused_links(Step before) const {
  if (!may_be_brief_) return;
  const std::vector<OtherCheckpoint> all = later_than(0);
  Removal removal(context_);
  removal.add_earlier(
      [&](const CheckpointId& link) { return link.step < before && !may_build_on(all, link); },
      StateKind::slices);
  removal.carry_out(Channel::main);
}

void CleanUp::note_loss(const CheckpointChoice& choice, const Mark& mark) const {
  if (!may_be_brief_ || choice.step() >= mark.saved) return;
  const std::vector<CheckpointId> all = list_checkpoints(context_, folders_);
  if (!context_.leads() || std::ranges::count(all, mark.saved, &CheckpointId::step) > 0) return;
  const Path folder = checkpoints_in(context_.folder);
  const Path note = folder / LossNote{mark.saved, mark.epoch}.name();
  // A recovery that was interrupted has left it.
  const std::unique_ptr<File> file = context_.disk.open(note);
  file ? file->sync() : context_.disk.create(note)->sync();
  context_.disk.sync_folder(folder);
}

std::optional<SavedCheckpoint> CleanUp::remove_outdated(StartingPoint& start) const {
  // The last step before them is saved by now, and the next save needs their room.
  if (options_.taken_back && !options_.keeps_taken_back) {
    std::vector<CheckpointId> ids = list_checkpoints(context_, folders_);
    std::erase_if(ids, [&](const CheckpointId& id) { return options_.stands(id.step); });
    remove_for_good(ids, StateKind::checkpoint);
  }
  start.reserve.later = later_than(start.saved);
  const auto [older, is_in_doubt] = best_before(start.saved);
  if (!is_in_doubt)
    remove_leftovers(context_, start.checkpoint.value_or(SavedCheckpoint()), older, start.reserve);
  if (context_.leads() && context_.sites.count() > 1) give_up_second_series(context_, start.held);
  return older;
}

/// A save, or an earlier recovery's rewriting. Only the mark shows that it was never saved, and a loss takes
/// the mark back.
void CleanUp::remove_interrupted(const CheckpointChoice& choice, const Mark& mark) const {
  std::vector<CheckpointId> unsaved = choice.condemned;
  for (const auto& [id, missing] : choice.incomplete) {
    const bool has_source =
        id.step == choice.step() || std::ranges::count(choice.condemned, id.step, &CheckpointId::step) > 0;
    if (id.epoch == mark.epoch ? id.step > mark.saved : id.epoch > mark.epoch && has_source)
      unsaved.push_back(id);
  }
  const std::vector<CheckpointId> all = may_be_brief_ ? list_checkpoints(context_, folders_) : unsaved;
  // A link is written before its checkpoint.
  std::vector<CheckpointId> links;
  for (const Path& states : states_and_copies_in(context_.folder, StateKind::slices)) {
    if (!context_.leads()) break;
    std::ranges::copy(parse_all<CheckpointId>(list_unless_broken(context_.disk, states)),
                      std::back_inserter(links));
  }
  std::erase_if(links, [&](const CheckpointId& id) {
    return id.epoch != mark.epoch || id.step <= choice.step() ||
           std::ranges::count(all, id) > std::ranges::count(unsaved, id);
  });
  remove_for_good(unsaved, StateKind::checkpoint);
  remove_for_good(links, StateKind::slices);
}

void CleanUp::remove_for_good(const std::vector<CheckpointId>& ids, StateKind kind) const {
  const bool decides = context_.leads() && !ids.empty();
  Removal removal(context_);
  if (decides) {
    throw_if_overtaken(context_);
    removal.add_earlier([&](const CheckpointId& id) { return std::ranges::count(ids, id) > 0; }, kind);
  }
  removal.carry_out(Channel::main);
  if (!decides) return;
  for (const Path& states : states_and_copies_in(context_.folder, kind)) {
    if (!is_broken_folder(context_.disk, states) && context_.disk.is_folder(states))
      context_.disk.sync_folder(states);
  }
}

std::vector<OtherCheckpoint> CleanUp::later_than(Step step) const {
  std::vector<OtherCheckpoint> later;
  for (const CheckpointId& id : list_checkpoints(context_, folders_)) {
    if (may_be_brief_ && id.step > step) later.push_back({id, ancestry_of(context_, folders_, id).steps});
  }
  if (!context_.leads()) return later;  // which alone removes what earlier epochs left
  for (const LossNote& note : parse_all<LossNote>(context_.disk.list(checkpoints_in(context_.folder)))) {
    if (note.step > step) later.push_back({{.step = note.step, .epoch = note.epoch}, {0, note.step - 1}});
  }
  return later;
}

/// The newest that is whole, or else the newest, whose files the user may yet bring back.
CleanUp::Fallback CleanUp::best_before(Step step) const {
  std::vector<CheckpointId> all = list_checkpoints(context_, folders_);
  std::erase_if(all,
                [&](const CheckpointId& id) { return id.step >= step || id.step <= context_.origin_step(); });
  if (all.empty()) return {};
  const auto whole = std::ranges::find_if(all, [&](const CheckpointId& id) {
    return all.size() == 1 ||
           survey_parts(context_, folders_, id, options_.distrusted, observer_).missing.empty();
  });
  SavedCheckpoint best{whole == all.end() ? all.front() : *whole};
  bool is_sure = whole != all.end() && best.id.step == all.front().step;
  if (may_be_brief_) {
    const auto [steps, chain] = ancestry_of(context_, folders_, best.id);
    best.anchor = chain.empty() ? anchor_among(all, steps) : std::nullopt;
    best.chain = chain;
    is_sure = is_sure && (!chain.empty() || steps.first >= steps.last);
  }
  return {std::move(best), !is_sure && !failures_anywhere(context_.communicator, options_.disk).empty()};
}

/// An old disk can bring back another epoch's checkpoint of the anchor's step.
std::optional<CheckpointId> CleanUp::anchor_among(std::vector<CheckpointId> all, Interval steps) const {
  std::erase_if(all, [&](const CheckpointId& each) { return steps != Interval{each.step, each.step}; });
  if (all.empty()) return std::nullopt;
  if (all.size() == 1) return all.front();
  const std::optional<ReplayStart> whole =
      find_anchor(context_, folders_, steps.first, options_.distrusted, observer_);
  return whole ? whole->id : all.front();
}

}  // namespace spikemux::checkpoint
