// What a mark stores about the record, so that a recovery need not read it.
#pragma once

#include <cstdint>

#include "spikemux/communicator.hpp"

namespace spikemux::checkpoint {

/// When a folder's segments were last read back. Times are milliseconds since 1970.
struct CheckTimes {
  std::int64_t all_since = 0;  ///< Each segment that the mark lists has been written or read since then.
  std::int64_t round_began =
      0;  ///< Those that end at `round_through` or before have been since this later time.
  std::uint64_t round_through = 0;
};

struct RecordFacts {
  Step held = 0;             ///< The run's disks together must hold the record up to here.
  Step head_end = max_step;  ///< The copies of later steps may be spread over all disks.
  Epoch proven_for = 0;      ///< That of the checkpoint which the lists' proven steps fit.
  CheckTimes checks = {};
};
static_assert(sizeof(RecordFacts) == 40);

}  // namespace spikemux::checkpoint
