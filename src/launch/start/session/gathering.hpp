// Whether the folders that a command has brought together can go on as one run. Their saved steps are for the
// ranks to judge, with the run's witness.
#pragma once

#include "launch/start/session/request.hpp"
#include "launch/start/session/terms.hpp"

namespace spikemux::launch {

/// A folder that cannot be read counts as absent, if other `members` may make up for it.
OriginState survey_origin(const Request& request, const Path& origin, Rank members,
                          const std::string& named_witness);

class Gathering {
 public:
  /// `folders` are by member, and `machines` names those. `run` is the newest manifest of any.
  Gathering(std::vector<FolderState> folders, const Machines* machines, const Manifest& run);

  /// Throws InputError if these folders would pass for those of a run that has saved nothing.
  void refuse_if_all_are_new() const;
  /// Throws InputError if `branch` was set up from an old disk of its origin.
  void refuse_old_origin(const Manifest& branch) const;
  /// Gives `run` the `earlier_results` of all its folders.
  void add_reasons_to(Manifest& run) const;
  /// See common_end().
  std::optional<ScriptEnd> script_end() const;

 private:
  bool has_word(bool Consent::*word) const;

  std::vector<FolderState> folders_;  // but those of other runs
};

}  // namespace spikemux::launch
