// What a user sees from outside while the run goes on: its status, and its record.
#pragma once

#include "simulation/cluster.hpp"

namespace spikemux::simulation {

/// What the processes must say while one fault or two, and no other, hold the run up.
struct Outage {
  /// The ranks that can still talk to each other, and whom they must name.
  struct Side {
    std::vector<Rank> ranks;
    std::vector<Rank> missing;
    bool names_all = true;  ///< Otherwise any of them will do.
  };

  std::vector<Side> sides;
  Duration duration{};
  Duration timeout = peer_timeout;
};

class Onlooker {
 public:
  Onlooker(Timeline& timeline, Checker& checker, const Cluster& cluster);

  /// A process computed or used its disk, so the run is not at a standstill.
  void note_activity() { last_activity_ = timeline_.now(); }
  void watch(Outage outage);
  /// How many standstills were compared with an Outage.
  unsigned outages_judged() const { return outages_judged_; }

 private:
  void look();
  void read_record();
  void judge(const Outage::Side& side);
  void judge_timeout(const Outage::Side& side);

  Timeline& timeline_;
  Checker& checker_;
  const Cluster& cluster_;
  Actor reader_{.name = "reader", .held = {}};
  Duration last_activity_{};
  Outage outage_;
  Duration outage_ends_{};
  unsigned outage_job_ = 0;
  bool has_judged_ = false;
  unsigned outages_judged_ = 0;
};

}  // namespace spikemux::simulation
