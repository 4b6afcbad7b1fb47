// The run that `branch` starts from, as one machine's folder shows it.
#pragma once

#include "launch/folder/model_copy.hpp"
#include "launch/start/request.hpp"

namespace spikemux::launch {

class BranchPoint {
 public:
  /// Only reads the folder. Throws InputError if the run is alive, or its last step is not saved. Returns
  /// null if the folder is missing or damaged, and other `members` of the command may make up for that.
  static std::unique_ptr<BranchPoint> open(const Path& folder, Rank members);

  BranchPoint(const Path& folder, Manifest manifest)
      : folder_(folder), manifest_(std::move(manifest)), stored_(folder, manifest_) {}

  /// Fills in the model file if the request leaves it open, and what the model inherits. Returns the options
  /// that the origin passes on. Those are only defaults, since another machine's folder may have newer ones.
  Options complete(Request& request, Rank members) const;
  /// Throws InputError unless the request's `model` can go on from here. Notes its restarts in the request,
  /// and returns what differs, for the user.
  std::string check(Request& request, const sim::Model& model) const;
  /// Empty for a run of no steps, whose branch is a plain run.
  std::optional<Origin> origin() const { return origin_; }
  std::set<sim::Release> simulated_by() const { return manifest_.simulated_by; }

 private:
  void find_last_step(Rank members);

  Path folder_;
  Manifest manifest_;
  StoredModel stored_;
  std::optional<Origin> origin_;
};

/// Turns a `branch --resume` whose folder holds a run into a `resume`. Throws InputError if that run is not
/// the branch that the request describes. The origin need not be there any more.
void resume_branch(Request& request);

}  // namespace spikemux::launch
