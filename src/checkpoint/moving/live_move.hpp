// One process's part in a LiveMove, and what run() needs of it.
#pragma once

#include <exception>
#include <optional>

#include "checkpoint/epoch/spike_log.hpp"
#include "checkpoint/moving/item_flows.hpp"
#include "spikemux/live_move.hpp"

namespace spikemux {

class LiveMove::Impl {
 public:
  Impl(Communicator& communicator, Step step, const Placement& from, const Placement& to);
  ~Impl() { end_sending(); }

  /// When the epoch has ended, and before the next join. The move is then of no use.
  void give_up();
  /// Alike on all processes, once it is confirmed.
  bool leads_to(Step step) const { return stopped_at_ == step; }
  /// Likewise.
  bool has_stopped() const { return stopped_at_.has_value(); }
  /// Collective, in place of the replay of a chain. `end` has the brief items of the step that it leads to.
  /// Returns how many steps it has replayed.
  Step restore(Replayer& host, ItemReader& end);

 private:
  friend LiveMove;

  void copy_and_send(Simulation& simulation);
  void end_sending();
  /// Those that have the spikes after `copied_at_`, in turn.
  std::vector<const checkpoint::SpikeLog*> logs() const;
  bool has_stayed(SourceId source) const { return from_.rank_of(source) == to_.rank_of(source); }

  Communicator& communicator_;
  Placement from_;
  Placement to_;
  Step copied_at_;
  checkpoint::SourcesByPeer takers_;
  checkpoint::SourcesByPeer givers_;
  checkpoint::SpikeLog log_;
  std::shared_ptr<const SpikesSinceStart> since_start_;  // in its place, if nothing is sent
  /// At `copied_at_`: whole items of those that arrive, and items without slices of those that stay.
  std::optional<checkpoint::HeldItems> base_;
  std::optional<checkpoint::HeldItems> leaving_;
  /// At `stopped_at_`: whole items of those that stay.
  std::optional<checkpoint::HeldItems> present_;
  std::optional<Step> stopped_at_;

  // The task sets the first two before `is_done_`.
  bool is_whole_ = true;
  std::exception_ptr error_;
  std::atomic<bool> is_done_ = true;
  std::atomic<bool> gives_up_ = false;
  std::unique_ptr<Task> task_;
};

}  // namespace spikemux
