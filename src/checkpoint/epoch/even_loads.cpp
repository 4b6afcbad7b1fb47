#include "checkpoint/epoch/even_loads.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>

namespace spikemux::checkpoint {
namespace {

class Loads {
 public:
  Loads(std::span<Share> shares, Machine machines, const ShareRule& allows)
      : allows_(allows), loads_(machines), copies_(machines), can_change_partner_(machines) {
    for (Share& share : shares) {
      for (const Machine machine : share) ++loads_[machine];
      for (const Machine machine : std::span(share).subspan(1)) copies_[machine].push_back(&share);
    }
  }

  /// True if anything has moved. That may have opened a way for a machine that had none.
  bool relieve_all(std::size_t room) {
    bool has_moved = false;
    for (std::vector<Machine> open = all(); !open.empty();) {
      const Machine fullest = *std::ranges::max_element(open, {}, by_load());
      if (loads_[fullest] <= room) break;
      has_moved = relieve(fullest, open) || has_moved;
    }
    return has_moved;
  }

  /// Gives shares of two files two copies on clearly emptier machines, in place of one on the fullest.
  bool split_copies(std::size_t room) {
    for (bool has_split = false;; has_split = true) {
      std::vector<Machine> machines = all();
      std::ranges::stable_sort(machines, {}, by_load());
      const Machine full = machines.back();
      std::erase_if(machines, [&](Machine each) { return loads_[each] + 1 >= loads_[full]; });
      if (loads_[full] <= room || !split_copy(full, machines)) return has_split;
    }
  }

 private:
  struct Move {
    Share* share = nullptr;
    Machine from = 0;
  };

  std::vector<Machine> all() const {
    std::vector<Machine> machines(loads_.size());
    std::iota(machines.begin(), machines.end(), 0);
    return machines;
  }

  std::function<std::size_t(Machine)> by_load() const {
    return [this](Machine each) { return loads_[each]; };
  }

  /// Most shares of two files have no choice, and asking again would take most of the search's time.
  bool is_fixed(const Share& share) {
    if (share.size() > 2) return false;
    std::optional<bool>& can_change = can_change_partner_[share[0]];
    if (!can_change) {
      can_change = std::ranges::count_if(all(), [&](Machine to) {
                     return allows_(std::array{share[0], to});
                   }) > (allows_(share) ? 1 : 0);
    }
    return !*can_change;
  }

  /// Looks among the `open` machines for a chain of moves that ends on a clearly emptier one. If there is
  /// none, it closes all that it has reached, since they are as good as full.
  bool relieve(Machine full, std::vector<Machine>& open) {
    std::vector<Move> arrivals(loads_.size());
    // From the next machine on, so that copies stay near their usual place.
    std::vector<Machine> unreached = open;
    std::rotate(unreached.begin(), std::ranges::find(unreached, full), unreached.end());
    unreached.erase(unreached.begin());
    std::vector<Machine> reached = {full};
    for (std::size_t nth = 0; nth < reached.size(); ++nth) {
      const Machine from = reached[nth];
      for (Share* const share : copies_[from]) {
        if (is_fixed(*share)) continue;
        const auto before = static_cast<std::ptrdiff_t>(reached.size());
        Share changed = after_moves(*share, from, arrivals);
        Machine& holder = *std::ranges::find(changed, from);
        std::erase_if(unreached, [&](Machine to) {
          holder = to;
          if (std::ranges::count(*share, to) > 0 || !allows_(changed)) return false;
          arrivals[to] = {share, from};
          reached.push_back(to);
          return true;
        });
        const auto emptiest =
            std::ranges::min_element(reached.begin() + before, reached.end(), {}, by_load());
        if (emptiest == reached.end() || loads_[*emptiest] + 1 >= loads_[full]) continue;
        for (Machine to = *emptiest; to != full; to = arrivals[to].from) move(arrivals[to], to);
        return true;
      }
    }
    std::erase_if(open, [&](Machine each) { return each == full || arrivals[each].share != nullptr; });
    return false;
  }

  /// As the chain that ends on `last` leaves it.
  static Share after_moves(const Share& share, Machine last, std::span<const Move> arrivals) {
    Share changed = share;
    for (Machine to = last; arrivals[to].share != nullptr; to = arrivals[to].from) {
      if (arrivals[to].share == &share) std::ranges::replace(changed, arrivals[to].from, to);
    }
    return changed;
  }

  bool split_copy(Machine full, std::span<const Machine> emptier) {
    for (Share* const share : copies_[full]) {
      for (std::size_t nth = 0; share->size() == 2 && nth < emptier.size(); ++nth) {
        for (const Machine other : emptier.first(nth)) {
          if (!allows_(std::array{share->front(), other, emptier[nth]})) continue;
          move({share, full}, other);
          share->push_back(emptier[nth]);
          take(share, emptier[nth]);
          return true;
        }
      }
    }
    return false;
  }

  void move(Move move, Machine to) {
    std::ranges::replace(*move.share, move.from, to);
    std::erase(copies_[move.from], move.share);
    --loads_[move.from];
    take(move.share, to);
  }

  void take(Share* share, Machine machine) {
    copies_[machine].push_back(share);
    ++loads_[machine];
  }

  const ShareRule& allows_;
  std::vector<std::size_t> loads_;                       // by machine, in files
  std::vector<std::vector<Share*>> copies_;              // likewise
  std::vector<std::optional<bool>> can_change_partner_;  // by the share's own machine, once it is known
};

}  // namespace

void even_loads(std::span<Share> shares, Machine machines, std::size_t room, const ShareRule& allows,
                bool may_add_files) {
  Loads loads(shares, machines, allows);
  while (loads.relieve_all(room) || (may_add_files && loads.split_copies(room))) {
  }
}

}  // namespace spikemux::checkpoint
