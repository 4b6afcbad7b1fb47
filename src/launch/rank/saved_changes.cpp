#include "launch/rank/saved_changes.hpp"

#include <fmt/format.h>

#include "launch/folder/files/model_copy.hpp"
#include "simulator/changes/change_log.hpp"

namespace spikemux::launch {

void require_same_changes(Step step, Totals stored, std::optional<Digest> changes, const Path& folder) {
  stored.resize(steered_total_count);
  // Releases up to 0.7.1 stored neither number.
  if (!changes || stored[total_step] != step || stored[total_changes] == changes) return;
  throw InputError(
      fmt::format("the checkpoint of step {} was saved with other changes than {} has; put back the log that "
                  "belongs to it",
                  step, (model_folder(folder) / sim::change_log_name).string()));
}

void require_same_changes(Communicator& communicator, Step step, const ItemReader& items,
                          std::optional<Digest> changes, const Path& folder) {
  Totals own = items.totals();
  own.resize(steered_total_count);
  const auto stored = all_reduce(communicator, Channel::main, own, Reduction::sum);
  require_same_changes(step, stored, changes, folder);
}

bool leads_to(const Director& director, Step slice_steps, Step step, const Totals& stored, bool is_saved) {
  const ChangeFile& log = director.log();
  // A release passes the held spikes before their time. Up to 0.10.0 only the step shows that.
  const bool was_released = stored.at(total_released) != 0 || step % slice_steps != 0;
  if (was_released && !(log.end().goal.is_release() && log.end().last_step <= step)) return false;
  return is_saved || stored[total_step] != step || stored[total_changes] == director.changes_until(step);
}

}  // namespace spikemux::launch
