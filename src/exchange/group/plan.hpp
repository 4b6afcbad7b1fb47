// Who passes whose data to whom, so that everybody's reaches everybody exactly once.
#pragma once

#include <optional>
#include <vector>

#include "spikemux/machines.hpp"

namespace spikemux::group {

/// A rank's place when ranks are ordered by machine, and machines by column.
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
  /// Set if it spreads data from elsewhere, and may send what has come ahead of the rest: once that is the
  /// data of so many processes.
  std::optional<Rank> early_origins = {};
};

/// One process's stages. Walked backwards, with the directions swapped, they lead from anyone to any origin.
using RoutePlan = std::vector<Stage>;

struct RouteShape {
  std::uint32_t radix = 4;  ///< The most machines, or ranks of a run on one machine, that swap in a stage.
  /// Up to so many machines take a wider second stage in place of a third. A hop costs them more than the
  /// extra messages do; see journal/routing.md.
  Machine most_in_two_stages = 32;
  std::uint32_t fan_in = 8;  ///< Of the tree that pools a machine's data at its first rank.
  /// A run on one machine pools at its first rank if it has more processes than this. They then share cores,
  /// and a tree needs the fewest messages and links.
  Rank most_unpooled = 64;
  /// A relay spreads frames within its machine ahead of the rest once they have more bytes than this.
  std::size_t most_held_bytes = 2048;
  std::vector<Machine> hubs = {};  ///< As in ExchangeOptions.
};

class Layout {
 public:
  /// The machines form so many `rows` of consecutive ones, the longer rows first. A routed plan then takes
  /// data along its column, and afterwards only within rows, so a row relays only what it wants itself. Hubs
  /// need one row.
  explicit Layout(const Machines& machines, std::uint32_t rows = 1);

  Rank size() const { return static_cast<Rank>(rank_at_.size()); }
  Rank rank_at(Position position) const { return rank_at_[position]; }
  Position position_of(Rank rank) const { return position_of_[rank]; }
  Position at(Arc arc, std::uint32_t i) const { return wrap(arc.first + i); }
  /// The inverse of at(). At least arc.count for a position outside.
  std::uint32_t index_in(Arc arc, Position position) const { return wrap(position + size() - arc.first); }
  bool contains(Arc arc, Rank rank) const { return index_in(arc, position_of(rank)) < arc.count; }

  RoutePlan direct(Rank rank) const;
  RoutePlan routed(Rank rank, const RouteShape& shape = {}) const;
  /// The peers in the default routed plan, ascending. The relation is symmetric.
  std::vector<Rank> neighbours(Rank rank) const;

 private:
  /// Neighbouring ranks or machines that act as one, through their first rank.
  class Units;
  Position wrap(Position position) const { return position < size() ? position : position - size(); }
  Arc all_but(Arc arc) const { return {wrap(arc.first + arc.count), size() - arc.count}; }
  std::uint32_t machines() const { return static_cast<std::uint32_t>(machine_starts_.size() - 1); }
  Machine machine_at(Position position) const;
  RoutePlan between_machines(Machine machine, const RouteShape& shape) const;
  /// The plan of a process that leaves the others to `parent`, and has the data of `own`.
  RoutePlan by_way_of(Position parent, Arc own) const;
  /// Gathers the data of `children` from their first positions before `plan`, and gives them all other after
  /// it.
  RoutePlan pooling(const std::vector<Arc>& children, RoutePlan plan) const;
  /// The last stage joins `last_radix` pieces of `group`, and each earlier one at most `radix`. Pieces are
  /// whole columns of so many `rows`, as long as there are several.
  void add_butterfly(RoutePlan& plan, const Units& units, Arc group, std::uint32_t self, std::uint32_t radix,
                     std::uint32_t last_radix, std::uint32_t rows = 1) const;

  std::uint32_t rows_;
  std::vector<Rank> rank_at_;
  std::vector<Position> position_of_;
  std::vector<Position> machine_starts_;  // and the end
};

}  // namespace spikemux::group
