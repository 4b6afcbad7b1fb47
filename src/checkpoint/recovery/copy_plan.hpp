// Where the files of a chain that have lost their twin get a new one.
#pragma once

#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {

struct CopyPlan {
  std::vector<std::vector<Transfer>> transfers;  ///< By link, at least one for each of its lone parts.
  /// By link, the parts that need a note, and of which this site has or gets a file.
  std::vector<std::vector<Rank>> noted;
  /// By link, where its parts are to end up. The transfers then reach one of those sites, which passes the
  /// file on. Empty if no site is to do that.
  std::vector<Places> pairs = {};
  /// Some disk has no room for the copies beside the replay's scratch files.
  bool waits_for_replay = false;
};

bool has_same_ranks(const Context& context, const Link& link);
/// Whether the site of the process that has the part's number lacks it.
bool belongs_at_home(const Context& context, const Link& link, const PartSurvey& parts, Rank part);
bool is_on_any(const Context& context, Rank rank, std::span<const Machine> sites);

/// Collective, on checkpoint_channel and several sites. The parts of today's ranks go where a save would put
/// them, and the others where there is room. The `full` sites have none, whatever their disks say.
CopyPlan plan_copies(const Context& context, const Chain& chain, std::span<const PartSurvey> links,
                     std::span<const Machine> full, Machine former_sites);

}  // namespace spikemux::checkpoint
