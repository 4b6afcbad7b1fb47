// Checkpoints that a run keeps beside its two newest, for branches. No run removes them, and none needs them.
// Origin::step may name any of them, also while that run goes on. Each recovery and the run's finish read
// them back, and restore their copies.
#pragma once

#include <cstdint>
#include <vector>

#include "spikemux/disk.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// It has a `checkpoints` like a run's folder, so open_checkpoint() takes it.
Path kept_folder(const Path& run_folder, Step step);

/// As the run has last found a kept step. Ascending from the best.
enum class KeptCondition : std::uint32_t {
  sound,
  lacks_copies,  ///< A branch can begin there, but a further fault can cost it.
  incomplete     ///< No branch can.
};

/// The saved steps that this disk knows to be kept and that are not incomplete, ascending.
std::vector<Step> kept_steps(Disk& disk, const Path& run_folder);
/// Those in just that condition.
std::vector<Step> kept_steps(Disk& disk, const Path& run_folder, KeptCondition condition);

/// Keeps the last saved checkpoint of a run that may be going on, and returns its step. Throws as
/// open_checkpoint() does, so the folder must hold all its parts. The copies are left to that run.
Step keep_last_checkpoint(Disk& disk, const Path& run_folder);

}  // namespace spikemux
