// Finds the newest checkpoint that a recovery can load, and what is left of the record. It changes nothing.
#pragma once

#include "checkpoint/epoch/summary.hpp"
#include "checkpoint/record/record_survey.hpp"
#include "checkpoint/recovery/base_survey.hpp"
#include "checkpoint/recovery/recovery.hpp"

namespace spikemux::checkpoint {

struct IncompleteCheckpoint {
  CheckpointId id;
  std::vector<Rank> missing;
};

struct CheckpointChoice {
  std::optional<CheckpointId> id;
  PartSurvey parts;
  ReplayStart replay;                     ///< If it is brief.
  std::string loss = "no disk holds it";  ///< Why it is not the saved one, if it is an earlier one.
  std::vector<IncompleteCheckpoint> incomplete = {};  ///< Of those that are newer.
  std::vector<CheckpointId> condemned = {};  ///< Unsaved ones that an earlier recovery may yet remove.
  bool doubts_later_record = false;          ///< It does not fit a newer checkpoint, or the summary.
  bool stands_in = false;  ///< The witness or the mark names another checkpoint of its step.

  Step step() const { return id ? id->step : 0; }
  /// The step after which its replay begins.
  Step replays_after() const {
    return parts.chain.empty() ? replay.step() : replay.fresh.stops(parts.chain).front().link.id.step;
  }
  bool is_stored_anew() const { return !parts.in_place || !replay.has_safe_anchor; }
};

/// What the folders hold.
struct Findings {
  RecordSurvey record;
  std::optional<Summary> summary;  ///< If the run has finished without a checkpoint.
  CheckpointChoice choice;
};

/// Collective. `mark` is the newest that is known to have been reported. `held` is the most that any mark
/// says is stored of the record. A branch turns to its origin only for what its own folders lack. Throws
/// Fault if a read has failed, and saved steps seem lost.
Findings search_folders(const Context& context, Simulation& simulation, const RecoveryOptions& options,
                        const Mark& mark, Step held, RunObserver& observer);

/// Only the steps themselves tell whether the application ends early again.
inline bool spares_simulating(const std::optional<Summary>& summary, const RecoveryOptions& options) {
  return summary && summary->step == options.last_step && !options.needs_final_state;
}

}  // namespace spikemux::checkpoint
