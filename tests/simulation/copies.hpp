// The one rule for every kind of file: what is listed as saved or kept has all its copies after a recovery,
// or is named as lacking them.
#pragma once

#include <set>

#include "simulation/volume.hpp"

namespace spikemux::simulation {

struct Listed {
  Step reached = 0;              ///< Beyond the last saved step if the run has finished without a checkpoint.
  std::set<Step> kept;           ///< They were reported, and no more was destroyed than they must outlast.
  bool may_name_a_lack = false;  ///< Only a disk that has refused a write is a reason for that.
};

/// What breaks the rule if all these disks lose their power now. Empty if nothing does.
std::string find_lack_of_copies(std::span<const Volume* const> volumes, const Listed& listed);

}  // namespace spikemux::simulation
