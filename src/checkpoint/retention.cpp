#include "checkpoint/retention.hpp"

#include <utility>

#include "checkpoint/commit.hpp"

namespace spikemux::checkpoint {
namespace {

bool is_needed(const Context& context, const CheckpointId& id, const SavedCheckpoint& newest,
               const std::optional<SavedCheckpoint>& older) {
  const auto needs = [&](const SavedCheckpoint& saved) { return id == saved.id || id.step == saved.anchor; };
  const bool is_origins = id.step == context.origin_step() && id.step < newest.id.step;
  return id.step > newest.id.step || is_origins || needs(newest) || (older && needs(*older));
}

}  // namespace

void remove_leftovers(const Context& context, const SavedCheckpoint& newest,
                      const std::optional<SavedCheckpoint>& older) {
  remove_earlier_checkpoints(context,
                             [&](const CheckpointId& id) { return !is_needed(context, id, newest, older); });
  remove_earlier_checkpoints(
      context, [&](const CheckpointId& id) { return id.step <= newest.id.step && id != newest.base; },
      StateKind::base);
}

Retention::Retention(const Context& context, const std::optional<SavedCheckpoint>& start)
    : context_(context), newest_(start) {
  if (start && start->id.epoch == context.epoch) own_.push_back(start->id);
}

void Retention::keep(const SavedCheckpoint& newest) {
  const std::optional<SavedCheckpoint> older = std::exchange(newest_, newest);
  own_.push_back(newest.id);
  std::erase_if(own_, [&](const CheckpointId& id) {
    if (is_needed(context_, id, newest, older)) return false;
    remove_own_files(context_, id);
    return true;
  });
  if (older && older->base && older->base != newest.base && older->base->epoch == context_.epoch) {
    remove_own_files(context_, *older->base, StateKind::base);
  }
  remove_leftovers(context_, newest, older);
}

}  // namespace spikemux::checkpoint
