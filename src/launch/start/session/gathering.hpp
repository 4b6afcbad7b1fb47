// Whether the folders that a command has brought together can go on as one run, with all its saved steps.
#pragma once

#include "launch/start/session/terms.hpp"

namespace spikemux::launch {

/// See FolderState::standings. A failed read ends the list, unless a verdict may rest on what it hides: a run
/// that evicts needs them all, and one with a secret needs the folder's own.
std::vector<Standing> standings_in(const Path& folder, bool evicts, bool has_secret);
/// A folder that cannot be read counts as absent, if other `members` may make up for it.
OriginState survey_origin(const Path& origin, Rank members);
/// For each run, the gathered folder that has saved most, of those that differ from `folder` in their options
/// and their epoch. Without its `own` manifest, the folder may turn out to be of any run.
std::vector<GatheredFolder> furthest_gathered(const Path& folder, const Manifest* own, Epoch epoch);

class Gathering {
 public:
  /// `folders` are by member, and `machines` names those. `run` is the newest manifest of any.
  Gathering(std::vector<FolderState> folders, const Machines* machines, const Manifest& run);

  /// What the members' commands lack for going on without the disks that are not here, if anything. It takes
  /// machines' names from the list that `folder` remembers.
  std::string refusal(const Path& folder) const;
  /// Likewise for beginning `branch`, if absent disks may have saved later steps of its origin.
  std::string refusal_to_begin(const Manifest& branch, const Path& origin) const;
  const SecretTraces& used_secrets() const { return used_secrets_; }
  /// Those that replaced machines may have, once this command has gone on.
  const SecretTraces& barred_secrets() const { return barred_secrets_; }
  Epoch marked_epoch() const { return marked_epoch_; }
  std::uint64_t marked_meeting() const { return absence_.meeting; }
  /// Gives `run` the `earlier_results` of all its folders.
  void add_reasons_to(Manifest& run) const;
  /// See common_end().
  std::optional<ScriptEnd> script_end() const;
  /// Whether the disks that are not here could take in others under the same secret.
  bool lacks_most_disks() const { return are_absent_ones_enough(absence_.staying, absence_.disks); }
  bool rests_on_one_disk() const { return absence_.leaves_one_witness; }

 private:
  bool accepts_lost_steps() const;
  std::string unaccepted_loss(const Absence& absence, bool evicts, const Path& folder) const;
  std::string need_of_secret() const;

  std::vector<FolderState> folders_;  // but those of other runs
  bool evicts_;
  SecretTraces used_secrets_;
  SecretTraces barred_secrets_;
  Epoch marked_epoch_ = 0;
  Absence absence_;
};

}  // namespace spikemux::launch
