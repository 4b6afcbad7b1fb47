#include "checkpoint/saving/retention.hpp"

#include <algorithm>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/saving/removal.hpp"

namespace spikemux::checkpoint {
namespace {

bool may_serve_a_later_one(const CheckpointId& id, StateKind kind, Step saved, const Reserve& reserve) {
  return std::ranges::any_of(reserve.later, [&](const OtherCheckpoint& later) {
    const Step last = kind == StateKind::checkpoint ? later.anchor_steps.last : later.id.step;
    return later.id.step > saved && id.epoch <= later.id.epoch && id.step >= later.anchor_steps.first &&
           id.step <= last;
  });
}

bool is_kept(const CheckpointId& id, StateKind kind, const SavedCheckpoint& newest,
             const std::optional<SavedCheckpoint>& older, const Reserve& reserve) {
  const auto needs = [&](const SavedCheckpoint& saved) {
    return std::ranges::any_of(states_needed_by(saved),
                               [&](const NeededState& each) { return each.id == id && each.kind == kind; });
  };
  return needs(newest) || (older && needs(*older)) ||
         may_serve_a_later_one(id, kind, newest.id.step, reserve);
}

bool is_needed(const Context& context, const CheckpointId& id, const SavedCheckpoint& newest,
               const std::optional<SavedCheckpoint>& older, const Reserve& reserve) {
  const bool is_first = reserve.first ? id == reserve.first : id.step == context.origin_step();
  return id.step > newest.id.step || is_first || is_kept(id, StateKind::checkpoint, newest, older, reserve);
}

void add_other_bases(Removal& removal, const SavedCheckpoint& newest, const Reserve& reserve) {
  removal.add_earlier(
      [&](const CheckpointId& id) {
        return id != newest.base && !newest.chain.has_fresh(id) &&
               !may_serve_a_later_one(id, StateKind::base, newest.id.step, reserve);
      },
      StateKind::base);
}

void add_leftovers(Removal& removal, const Context& context, const SavedCheckpoint& newest,
                   const std::optional<SavedCheckpoint>& older, const Reserve& reserve) {
  removal.add_earlier(
      [&](const CheckpointId& id) { return !is_needed(context, id, newest, older, reserve); });
  removal.add_earlier(
      [&](const CheckpointId& id) { return !is_kept(id, StateKind::slices, newest, older, reserve); },
      StateKind::slices);
  add_other_bases(removal, newest, reserve);
}

void remove_passed_notes(const Context& context, Step saved) {
  if (!context.leads()) return;
  const Path folder = checkpoints_in(context.folder);
  for (const LossNote& note : parse_all<LossNote>(list_unless_broken(context.disk, folder))) {
    if (note.step <= saved && note.epoch < context.epoch) discard(context.disk, folder / note.name());
  }
}

}  // namespace

std::vector<NeededState> states_needed_by(const SavedCheckpoint& saved) {
  std::vector<NeededState> states = {{.id = saved.id, .has_fallback = true}};
  if (saved.anchor) states.push_back({*saved.anchor});
  for (const Link& link : saved.chain.links) {
    if (link.id.step > 0) states.push_back({.id = link.id, .kind = link.kind(), .is_link = true});
  }
  return states;
}

std::vector<NeededState> states_needed_by(const std::optional<SavedCheckpoint>& newest,
                                          const Reserve& reserve) {
  std::vector<NeededState> states = newest ? states_needed_by(*newest) : std::vector<NeededState>();
  if (reserve.first) states.push_back({*reserve.first});
  return states;
}

void remove_leftovers(const Context& context, const SavedCheckpoint& newest,
                      const std::optional<SavedCheckpoint>& older, const Reserve& reserve) {
  Removal removal(context);
  add_leftovers(removal, context, newest, older, reserve);
  removal.carry_out(Channel::main);
  remove_passed_notes(context, newest.id.step);
}

void remove_before(const Context& context, const SavedCheckpoint& newest,
                   const std::optional<SavedCheckpoint>& older, const Reserve& reserve) {
  Removal removal(context);
  removal.add_earlier([&](const CheckpointId& id) {
    const bool lies_between = older && id.step >= older->id.step && id.step < newest.id.step;
    return !lies_between && !is_needed(context, id, newest, older, reserve);
  });
  add_other_bases(removal, newest, reserve);
  removal.carry_out(Channel::main);
}

Retention::Retention(const Context& context, const std::optional<SavedCheckpoint>& start, Reserve reserve)
    : context_(context), newest_(start), reserve_(std::move(reserve)) {
  if (start && start->id.epoch == context.epoch) own_.push_back(start->id);
}

void Retention::keep(const SavedCheckpoint& newest) {
  const std::optional<SavedCheckpoint> older = std::exchange(newest_, newest);
  own_.push_back(newest.id);
  has_anchors_ = has_anchors_ || newest.is_brief;
  Removal removal(context_);
  std::erase_if(own_, [&](const CheckpointId& id) {
    if (is_needed(context_, id, newest, older, reserve_)) return false;
    removal.add_own(id, StateKind::checkpoint, has_anchors_);
    return true;
  });
  for (const Link& link : newest.chain.links) {
    if (link.kind() == StateKind::slices && link.id.epoch == context_.epoch &&
        std::ranges::count(own_links_, link.id) == 0)
      own_links_.push_back(link.id);
  }
  std::erase_if(own_links_, [&](const CheckpointId& id) {
    if (is_kept(id, StateKind::slices, newest, older, reserve_)) return false;
    removal.add_own(id, StateKind::slices, true);
    return true;
  });
  for (const Link& link : older ? older->chain.fresh : std::vector<Link>()) {
    if (link.id.epoch == context_.epoch && !newest.chain.has_fresh(link.id))
      removal.add_own(link.id, StateKind::base);
  }
  add_leftovers(removal, context_, newest, older, reserve_);
  removal.carry_out(checkpoint_channel);
  remove_passed_notes(context_, newest.id.step);
}

}  // namespace spikemux::checkpoint
