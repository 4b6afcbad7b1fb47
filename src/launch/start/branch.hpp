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
      : manifest_(std::move(manifest)), stored_(folder, manifest_) {}

  /// Fills in the model and the options that the request leaves open.
  void complete(Request& request, Rank members) const;
  /// Throws InputError unless `model` can go on from here.
  void check(const sim::Model& model) const;
  /// Empty for a run of no steps, whose branch is a plain run.
  std::optional<Origin> origin() const { return origin_; }

 private:
  Manifest manifest_;
  StoredModel stored_;
  std::optional<Origin> origin_;
};

}  // namespace spikemux::launch
