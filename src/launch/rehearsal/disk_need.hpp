// The room that a run's folder needs. journal/disk-budget.md compares it with measured peaks.
#pragma once

#include "launch/folder/files/options.hpp"
#include "simulator/engine/plan/plan.hpp"

namespace spikemux::launch {

/// For what a run must forecast, since nobody tells it its rate.
inline constexpr double typical_rate_hz = 5;

struct DiskUse {
  Machine machines = 1;
  Machine disks = 1;  ///< A folder that machines share is one.
  bool is_branch = false;
  double rate_hz = 0;
  bool is_script = false;  ///< One that changes what is learned, or how.
};

/// One copy of the model's edge files, as a run stores them.
double stored_edge_bytes(const sim::Model& model);

/// How far --shares auto may go in some room. A run obeys it, and disk_need() counts on that.
///
/// A run cannot know how large its record will be. So larger shares get only half of the room that the states
/// of equal ones leave.
class ShareLimit {
 public:
  /// For so many machines, each of which may have a disk of its own.
  ShareLimit(const sim::Model& model, const Settings& settings, Machine machines, bool is_branch);

  /// The largest share, in percent of an equal one, if each disk has so many bytes for the run.
  /// A rank's learned weights may grow no more than that either: see launch/rank/share_room.hpp.
  int percent_in(double room) const;

 private:
  Machine machines_;
  double equal_bytes_ = 0;
};

/// On the fullest disk, until the model's last step, with all shares that ShareLimit then allows. It is a
/// number of three digits and then zeros.
double disk_need(const sim::Model& model, const Settings& settings, const sim::Plan& plan,
                 const DiskUse& use);

}  // namespace spikemux::launch
