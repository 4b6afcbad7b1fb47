#include "checkpoint/epoch/share_choice.hpp"

#include <algorithm>
#include <array>
#include <random>

namespace spikemux::checkpoint {
namespace {

/// Where no room is to spare, a search can get stuck, and one from other places need not. These bound the
/// time.
constexpr std::size_t most_restarts = 8;
constexpr std::size_t most_restarted_shares = 512;

std::size_t most_load(std::span<const Share> shares) {
  std::vector<std::size_t> loads(shares.size());
  for (const Share& share : shares) {
    for (const Machine machine : share) ++loads[machine];
  }
  return std::ranges::max(loads);
}

/// The sites or hosts of a share. The search asks for millions, so they stay off the heap.
class Groups {
 public:
  Groups(std::span<const Seat> seats, std::span<const Machine> share, Machine Seat::*group) {
    for (const Machine machine : share) {
      if (std::ranges::count(all(), seats[machine].*group) == 0) groups_.at(size_++) = seats[machine].*group;
    }
  }

  /// Each once.
  std::span<const Machine> all() const { return std::span(groups_).first(size_); }

 private:
  std::array<Machine, 3> groups_ = {};
  std::size_t size_ = 0;
};

}  // namespace

bool ShareChoice::is_safe(std::span<const Machine> share) const {
  const Groups hosts(seats_, share, &Seat::host);
  return hosts.all().size() > 1 && racks_.leave_one_of(hosts.all()) &&
         Groups(seats_, share, &Seat::site).all().size() == share.size();
}

bool ShareChoice::is_best(std::span<const Machine> share) const {
  const Groups hosts(seats_, share, &Seat::host);
  return hosts.all().size() == share.size() && racks_.leave_one_of(hosts.all()) &&
         today_.leave_one_of(hosts.all());
}

std::optional<Share> ShareChoice::extended(Share share, Machine first,
                                           bool (ShareChoice::*test)(std::span<const Machine>) const) const {
  share.emplace_back();
  for (std::size_t distance = 0; distance < seats_.size(); ++distance) {
    share.back() = static_cast<Machine>((first + distance) % seats_.size());
    if ((this->*test)(share)) return share;
  }
  return std::nullopt;
}

Share ShareChoice::flanked(Machine own) const {
  const auto beyond_opposite = [&](const Seat& seat) {
    return racks_.distance(racks_.places_left(), racks_.distance(seats_[own].place, seat.place));
  };
  const auto [after, before] = std::ranges::minmax_element(seats_, {}, beyond_opposite);
  return {own, static_cast<Machine>(before - seats_.begin()), static_cast<Machine>(after - seats_.begin())};
}

Share ShareChoice::first_choice(const Share& wish, std::size_t files) const {
  const Machine own = wish[0];
  if (files == wish.size() && is_best(wish)) return wish;
  const std::optional<Share> pair = extended({own}, wish[1], &ShareChoice::is_safe);
  if (!pair) return flanked(own);
  if (files == pair->size()) return *pair;
  const std::optional<Share> best = extended(*pair, wish[2], &ShareChoice::is_best);
  return best ? *best : extended(*pair, wish[2], &ShareChoice::is_safe).value();
}

std::vector<Share> ShareChoice::evened(std::vector<Share> shares, std::size_t room,
                                       bool may_add_files) const {
  even_loads(shares, count(), room, std::bind_front(&ShareChoice::is_best, this), false);
  even_loads(shares, count(), room, std::bind_front(&ShareChoice::is_safe, this), may_add_files);
  return shares;
}

Machine ShareChoice::swapped(Machine machine, std::size_t turn) const {
  const auto pattern = static_cast<Machine>(turn % turns_to_scatter(count()));
  const Machine distance = 1 + pattern / 2;
  const Machine first = machine < count() / 2 ? 0 : count() / 2;
  const Machine end = machine < count() / 2 ? count() / 2 : count();
  const bool goes_up = (machine - first) / distance % 2 == pattern % 2;
  if (goes_up) return machine + distance < end ? machine + distance : machine;
  return machine >= first + distance ? machine - distance : machine;
}

std::vector<Share> ShareChoice::in_turns(Turns turns) const {
  std::vector<Share> shares(turns.count * count());
  for (Machine nth = 0; nth < shares.size(); ++nth) {
    Share wish = seats_[nth % count()].usual;
    if (turns.scatter) wish[1] = swapped(wish[1], nth / count());
    shares[nth] = nth < count() || turns.scatter ? first_choice(wish, 2) : shares[nth - count()];
  }
  return evened(std::move(shares), 2 * turns.count, turns.may_add_files);
}

std::vector<Share> ShareChoice::with_three_files() const {
  constexpr std::size_t files = 3;
  const auto search_from = [&](const auto& wish_of) {
    std::vector<Share> shares(count());
    for (Machine own = 0; own < count(); ++own) shares[own] = first_choice(wish_of(own), files);
    return evened(std::move(shares), files, false);
  };
  std::vector<Share> best = search_from([&](Machine own) { return seats_[own].usual; });
  std::minstd_rand draw;  // NOLINT(cert-msc32-c,cert-msc51-cpp): all processes must draw alike
  const auto any = [&] { return static_cast<Machine>(draw() % count()); };
  for (std::size_t nth = 0; nth < std::min(most_restarts, most_restarted_shares / count()); ++nth) {
    if (most_load(best) <= files) break;
    std::vector<Share> shares = search_from([&](Machine own) { return Share{own, any(), any()}; });
    if (most_load(shares) < most_load(best)) best = std::move(shares);
  }
  return best;
}

}  // namespace spikemux::checkpoint
