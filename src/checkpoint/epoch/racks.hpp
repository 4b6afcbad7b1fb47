// Which machines can fail together: any row of neighbours up to half of the list, which wraps around.
#pragma once

#include "spikemux/machines.hpp"

namespace spikemux::checkpoint {

class Racks {
 public:
  /// A host may have several places in the list, as a shared folder has. It is lost only with all of them.
  Racks(const Machines& hosts, Machine list_length, std::span<const Machine> place_of_rank);

  /// Whether each rack leaves one of these hosts.
  bool leave_one_of(std::span<const Machine> hosts) const;
  /// The places that are left when half of the list is lost.
  Machine places_left() const { return length_ - length_ / 2; }
  /// In the direction of the list.
  Machine distance(Machine from, Machine to) const { return to >= from ? to - from : to + length_ - from; }

 private:
  /// Of the racks that take a host: they begin at so many places from `first` on.
  struct Starts {
    Machine first = 0;
    Machine count = 0;
  };

  Machine length_;
  std::vector<Starts> by_host_;
};

}  // namespace spikemux::checkpoint
