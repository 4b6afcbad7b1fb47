// Takes a launcher's part in the Agreement while its ranks run: for machines that come back, and for
// evictions. It has a process of its own, so that the launcher can always fork safely.
#pragma once

#include <sys/types.h>

#include "launch/agreement/member_state.hpp"
#include "launch/folder/host_options.hpp"
#include "launch/rank/job.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

struct AgreementProcess {
  const Job& job;
  const HostOptions& host_options;
  MemberState state;            ///< With terms, and in the ranks' generation.
  std::span<const Rank> ranks;  ///< The launcher's ranks.
  std::uint64_t launcher = 0;   ///< The launcher's id in their status files.
  pid_t launcher_pid = 0;

  /// Returns true once the folder's history is in another generation, and false if this machine is evicted.
  bool serve(Transport& transport) const;
  /// For the launcher, once the process has ended: a short run may have been over before its first look at
  /// the ranks, and the machine would then have no vote on an eviction.
  void look_a_last_time() const;
};

}  // namespace spikemux::launch
