// The run that `branch` starts from, as one machine's folder shows it.
#pragma once

#include "launch/folder/checks/identity.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/start/session/request.hpp"
#include "launch/start/session/terms.hpp"

namespace spikemux::launch {

/// A refusal that rests on how far the origin has come, which is of no concern to a branch that has begun.
struct OriginOutOfStep : InputError {
  using InputError::InputError;
};

class BranchPoint {
 public:
  /// Only reads the folder, but keeps a live run's checkpoint. Throws InputError if the step is not saved.
  /// Returns null if the folder is missing or damaged, and other `members` of the command may make up for
  /// that. It then notes how far the folder shows that the run has come, and likewise how far another disk
  /// may have saved it.
  static std::unique_ptr<BranchPoint> open(const Request& request, Rank members, Reservation& reservation);

  BranchPoint(const Path& folder, Manifest manifest, std::optional<Step> from_step)
      : folder_(folder), manifest_(std::move(manifest)), stored_(folder, manifest_, from_step) {}

  /// Fills in the model file if the request leaves it open, and what the model inherits. Returns the options
  /// that the origin passes on. Those are only defaults, since another machine's folder may have newer ones.
  /// Throws InputError if the file leaves open whether a value of the origin's stays.
  Options complete(Request& request, Rank members) const;
  /// Throws InputError unless the request's `model` can go on from here. Notes its restarts in the request,
  /// and returns what differs, for the user.
  std::string check(Request& request, const sim::Model& model) const;
  /// The step that this folder knows, if `model` or the request asks for a later one.
  std::optional<Step> step_if_behind(const sim::Model& model) const;
  /// Their digest, after check().
  Digest restarts(const Request& request) const;
  /// Empty for a run of no steps, whose branch is a plain run.
  std::optional<Origin> origin() const { return origin_; }
  const sim::Model& model() const { return stored_.model(); }
  /// Gives a new branch its origin, and what a conversion has found out about that. Throws InputError if the
  /// origin's results are doubtful, and the user has not accepted them, now or for the origin.
  void pass_on(Manifest& branch, const sim::Model& model, bool accepts_earlier_results) const;

 private:
  /// False if the branch begins at an ended run's last step. Without --from-step, it keeps a live run's
  /// newest.
  bool find_kept_step(const Request& request, Rank members, bool is_live);
  void find_last_step(const Request& request, Rank members, Reservation& reservation);
  /// The request's file must not undo what the origin got from --set or from its script, unless the user says
  /// so.
  void refuse_open_values(const Request& request) const;
  /// A new gain must say what becomes of an old one that stands for a script's weights, or may do so.
  void refuse_ambiguous_gains(const Request& request, const sim::Model& model) const;

  Path folder_;
  Manifest manifest_;
  StoredModel stored_;
  std::optional<Origin> origin_;
  bool is_kept_step_ = false;
  std::string doubt_;  ///< About the duration that the origin passes on.
  std::set<std::size_t> ambiguous_gains_;
};

/// See Manifest::origins_place.
Path origins_place(const Request& request);

/// Throws InputError if the request names another first step than the branch has.
void require_first_step(const Request& request, const Manifest& branch);

/// Throws InputError unless the run in the request's folder, whose copy of the model is intact, is the branch
/// that the request describes. The origin need not be there any more. Returns the duration, if the request's
/// model gives it.
std::optional<std::string> check_stored_branch(Request request, const Manifest& manifest);

}  // namespace spikemux::launch
