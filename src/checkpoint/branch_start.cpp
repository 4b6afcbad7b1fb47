#include "checkpoint/branch_start.hpp"

#include "checkpoint/context.hpp"
#include "checkpoint/part.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// A branch keeps its first checkpoint, and only that one's digest is of its own step. 0 if there is none.
Step stored_first_step(Disk& disk, const Path& folder, Origin origin, Digest model) {
  const Step asked = origin.step;
  for (const auto& id : parse_all<CheckpointId>(list_unless_broken(disk, checkpoints_in(folder)))) {
    if (id.step > asked || id.step > last_saved_step(disk, folder)) continue;
    origin.step = id.step;
    const Path parts = checkpoints_in(folder) / id.name();
    for (const PartName& name : parse_all<PartName>(list_unless_broken(disk, parts))) {
      try {
        if (PartReader(disk, parts / name.name()).header().model == stored_digest(model, origin))
          return id.step;
        break;
      } catch (const Damage&) {  // another part will do
      }
    }
  }
  return 0;
}

}  // namespace

std::optional<Origin> origin_as_begun(Communicator& communicator, Disk& disk, const RunOptions& options,
                                      Digest model) {
  if (!options.origin) return std::nullopt;
  Origin origin = *options.origin;
  const Step own =
      is_first_on_machine(communicator) ? stored_first_step(disk, options.folder, origin, model) : 0;
  if (const std::uint64_t step = all_reduce(communicator, Channel::main, {own}, Reduction::max)[0]; step > 0)
    origin.step = static_cast<Step>(step);
  return origin;
}

}  // namespace spikemux::checkpoint
