// Ties a checkpoint of a script's run to the changes that it includes.
#pragma once

#include "launch/serving/director.hpp"
#include "simulator/engine/engine.hpp"

namespace spikemux::launch {

/// After the engine's totals: the step of a checkpoint, the digest of the changes that it includes, and 1 if
/// it was saved after the log's release.
enum SteeredTotal : std::size_t {
  total_step = sim::total_count,
  total_changes,
  total_released,
  steered_total_count
};
/// After those, in a run that finished without a checkpoint: the digest of its weights.
inline constexpr std::size_t total_weights_digest = steered_total_count;
static_assert(total_step == 3 && total_weights_digest == 6,
              "checkpoints and summaries store these positions");

/// Throws InputError if the checkpoint with the `stored` totals was saved with other `changes` than the log
/// in `folder` has, as far as those are known.
void require_same_changes(Step step, Totals stored, std::optional<Digest> changes, const Path& folder);
/// Collective. Likewise.
void require_same_changes(Communicator& communicator, Step step, const ItemReader& items,
                          std::optional<Digest> changes, const Path& folder);

/// Whether the `director`'s log leads to the checkpoint with the `stored` totals. If that `is_saved`, other
/// changes are left to require_same_changes(), since it is then the log that is wrong.
bool leads_to(const Director& director, Step slice_steps, Step step, const Totals& stored, bool is_saved);

}  // namespace spikemux::launch
