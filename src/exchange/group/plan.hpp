// Who passes whose data to whom, so that everybody's reaches everybody exactly once.
#pragma once

#include <vector>

#include "spikemux/machines.hpp"

namespace spikemux::group {

/// A rank's place when ranks are ordered by machine.
using Position = std::uint32_t;

/// Consecutive positions, which wrap around after the last.
struct Arc {
  Position first = 0;
  std::uint32_t count = 0;
  friend bool operator==(const Arc&, const Arc&) = default;
};

struct Transfer {
  Rank peer = 0;
  Arc origins;  ///< Whose data it carries.
};

/// A process sends, then waits for all that it receives.
struct Stage {
  std::vector<Transfer> sends;
  std::vector<Transfer> receives;
  bool from_above = false;  ///< It receives from a process that has everybody's data, this one's too.
};

/// One process's part. Walked backwards, with the directions swapped, it leads from anyone to any origin.
using Plan = std::vector<Stage>;

struct Shape {
  std::uint32_t radix = 4;   ///< The most machines, or ranks of a run on one machine, that swap in a stage.
  std::uint32_t fan_in = 8;  ///< Of the tree that pools a machine's data at its first rank.
  /// A run on one machine pools at its first rank if it has more processes than this. They then share cores,
  /// and a tree needs the fewest messages and links.
  Rank most_unpooled = 64;
};

class Layout {
 public:
  explicit Layout(const Machines& machines);

  Rank size() const { return static_cast<Rank>(rank_at_.size()); }
  Rank rank_at(Position position) const { return rank_at_[position]; }
  Position position_of(Rank rank) const { return position_of_[rank]; }
  Position at(Arc arc, std::uint32_t i) const { return wrap(arc.first + i); }
  bool contains(Arc arc, Rank rank) const { return wrap(position_of(rank) + size() - arc.first) < arc.count; }

  Plan direct(Rank rank) const;
  Plan routed(Rank rank, const Shape& shape = {}) const;
  /// The peers in the default routed plan, ascending. The relation is symmetric.
  std::vector<Rank> neighbours(Rank rank) const;

 private:
  /// Neighbouring ranks or machines that act as one, through their first rank.
  class Units;
  Position wrap(Position position) const { return position < size() ? position : position - size(); }
  void add_butterfly(Plan& plan, const Units& units, Arc group, std::uint32_t self,
                     std::uint32_t radix) const;

  std::vector<Rank> rank_at_;
  std::vector<Position> position_of_;
  std::vector<Position> machine_starts_;  // and the end
};

}  // namespace spikemux::group
