#include "launch/rank/learning_report.hpp"

#include "launch/folder/files/manifest.hpp"
#include "launch/rank/saved_changes.hpp"

namespace spikemux::launch {

void add_learning(Report& report, Communicator& communicator, BalancedEngine& engine,
                  const RunResult& result) {
  if (engine.replayer() == nullptr) return;
  const std::optional<Digest> digest = engine.weights_digest(result.last_step);
  const std::vector<std::uint64_t> sums = all_reduce(
      communicator, Channel::main,
      {digest.value_or(0), result.part_bytes, engine.replayer()->replayable_bytes(), digest ? 0U : 1U},
      Reduction::sum);
  const std::vector<std::uint64_t> most =
      all_reduce(communicator, Channel::main,
                 {result.whole_checkpoints, result.brief_checkpoints, result.bases, result.replayed_steps,
                  static_cast<std::uint64_t>(result.replay.count()),
                  static_cast<std::uint64_t>(result.saving_cost.count())},
                 Reduction::max);
  if (sums[3] == 0) {
    report["weights_digest"] = hex(sums[0]);
  } else if (result.totals.size() > total_weights_digest) {  // The run had finished without a checkpoint.
    report["weights_digest"] = hex(result.totals[total_weights_digest]);
  }
  report["saving"] = {{"weight_bytes", sums[2]},
                      {"final_checkpoint_bytes", sums[1]},
                      {"whole_checkpoints", most[0]},
                      {"brief_checkpoints", most[1]},
                      {"bases", most[2]},
                      {"replayed_steps", most[3]},
                      {"replay_s", to_seconds(Duration(most[4]))},
                      {"cost_s", to_seconds(Duration(most[5]))}};
}

}  // namespace spikemux::launch
