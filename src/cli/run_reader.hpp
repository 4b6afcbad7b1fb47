// Opens a run's folder for the commands that only read it, and checks each file of its model that they use.
#pragma once

#include "launch/folder/files/model_copy.hpp"
#include "launch/status/report_file.hpp"
#include "simulator/output/output.hpp"

namespace spikemux::cli {

/// Throws InputError if the folder holds no run, or if a file that launch::read_model_copy() needs is
/// damaged.
launch::Manifest manifest_for_wiring(const Path& folder);

/// Throws InputError if another run than that one has taken the folder's name.
void require_same_run(const Path& folder, const launch::Manifest& first);

/// A folder that is asked for its record.
class Recorded {
 public:
  /// Refuses a folder whose record is shorter than its report says, or without a report, than its mark does.
  explicit Recorded(const Path& folder);

  const sim::RunFolder& folder() const { return folder_; }
  bool has_finished() const { return ending_ && ending_->state == launch::State::finished; }
  void note_if_unfinished(Step last_read) const;

 private:
  sim::RunFolder folder_;
  std::optional<launch::Ending> ending_;
  bool lacks_report_ = false;
};

}  // namespace spikemux::cli
