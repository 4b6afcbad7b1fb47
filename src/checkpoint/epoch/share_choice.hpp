// Which machines take the copies of each machine's files.
#pragma once

#include <optional>

#include "checkpoint/epoch/even_loads.hpp"
#include "checkpoint/epoch/racks.hpp"

namespace spikemux::checkpoint {

/// Where a machine stands.
struct Seat {
  Machine site = 0;
  Machine host = 0;
  Machine place = 0;  ///< In the list of the racks that must be outlasted.
  Share usual = {};   ///< Itself, the machine half way round today's list, and that of the next place.
};

class ShareChoice {
 public:
  /// The `racks` must leave one of all the hosts, which must be two or more. Those of `today` are of the list
  /// without the evicted machines.
  ShareChoice(std::vector<Seat> seats, const Racks& racks, const Racks& today)
      : seats_(std::move(seats)), racks_(racks), today_(today) {}

  struct Turns {
    std::size_t count = 1;
    bool scatter = false;  ///< Each turn wishes for another machine near the opposite one, if that is safe.
    bool may_add_files = false;  ///< Further shares get a third file where that evens out the load.
  };

  /// How far scattered copies lie from the opposite place at most. See journal/shards.md.
  static constexpr Machine scatter = 2;
  /// So many turns reach all of those places in a list of so many machines.
  static std::size_t turns_to_scatter(Machine machines) { return machines / 2 < 3 * scatter ? 3 : 4; }

  /// By turn, and then by machine. Each has two files, or three if two cannot be safe. The turns together
  /// load the machines evenly.
  std::vector<Share> in_turns(Turns turns) const;
  /// By machine. It needs three sites.
  std::vector<Share> with_three_files() const;

 private:
  Machine count() const { return static_cast<Machine>(seats_.size()); }
  /// On as many sites, of which a lost host or rack leaves one.
  bool is_safe(std::span<const Machine> share) const;
  /// Also on as many hosts, and apart in today's list. Nothing promises that, so it gives way to room.
  bool is_best(std::span<const Machine> share) const;

  /// In each turn, the machines of one half swap places in pairs. So each still gets one machine's copies.
  Machine swapped(Machine machine, std::size_t turn) const;
  /// A safe one that is close to the `wish`, whatever the loads.
  Share first_choice(const Share& wish, std::size_t files) const;
  std::vector<Share> evened(std::vector<Share> shares, std::size_t room, bool may_add_files) const;
  /// With the first machine from `first` on that makes it pass the `test`.
  std::optional<Share> extended(Share share, Machine first,
                                bool (ShareChoice::*test)(std::span<const Machine>) const) const;
  /// With the machines on both sides of the opposite place. That is always safe.
  Share flanked(Machine own) const;

  std::vector<Seat> seats_;
  const Racks& racks_;
  const Racks& today_;
};

}  // namespace spikemux::checkpoint
