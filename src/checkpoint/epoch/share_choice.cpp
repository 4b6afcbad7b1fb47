#include "checkpoint/epoch/share_choice.hpp"

#include <algorithm>
#include <array>

namespace spikemux::checkpoint {
namespace {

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

Share ShareChoice::first_choice(Machine own, std::size_t files) const {
  const Share& usual = seats_[own].usual;
  if (files == usual.size() && is_best(usual)) return usual;
  const std::optional<Share> pair = extended({own}, usual[1], &ShareChoice::is_safe);
  if (!pair) return flanked(own);
  if (files == pair->size()) return *pair;
  const std::optional<Share> best = extended(*pair, usual[2], &ShareChoice::is_best);
  return best ? *best : extended(*pair, usual[2], &ShareChoice::is_safe).value();
}

std::vector<Share> ShareChoice::choose(std::size_t files, std::size_t turns) const {
  const auto machines = static_cast<Machine>(seats_.size());
  std::vector<Share> shares(turns * machines);
  for (Machine nth = 0; nth < shares.size(); ++nth)
    shares[nth] = nth < machines ? first_choice(nth, files) : shares[nth - machines];
  for (const auto test : {&ShareChoice::is_best, &ShareChoice::is_safe})
    even_loads(shares, machines, files * turns, std::bind_front(test, this),
               turns > 1 && test == &ShareChoice::is_safe);
  return shares;
}

}  // namespace spikemux::checkpoint
