// Whether the folders that a command has brought together can go on as one run, with all its saved steps.
#pragma once

#include "launch/start/session/terms.hpp"
#include "spikemux/tcp_transport.hpp"

namespace spikemux::launch {

/// See FolderState::standings. Unless they are `needed`, a failed read gives none.
std::vector<Standing> standings_in(const Path& folder, bool needed);

/// The positions in `launchers` of the machines that the folder remembers in its last generation. A failed
/// read gives none.
MachineSet last_generation_among(std::span<const Endpoint> launchers, const Path& folder);

class Gathering {
 public:
  /// `folders` are by member, and `machines` names those. `run` is the newest manifest of any.
  Gathering(std::vector<FolderState> folders, const Machines* machines, const Manifest& run);

  /// Throws InputError if machines that are not here may have gone further, unless a member accepts that.
  /// It takes their names from the list that `folder` remembers.
  void refuse_rivals(const Path& folder) const;
  /// See common_end().
  std::optional<ScriptEnd> script_end() const;
  bool rests_on_one_disk() const { return absence().leaves_one_witness; }

 private:
  Absence absence() const;

  std::vector<FolderState> folders_;  // but those of other runs
  bool evicts_;
};

}  // namespace spikemux::launch
