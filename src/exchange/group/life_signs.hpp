// The newest sign of life from each rank: how old it is, and in what state the rank was then.
//
// Only a rank itself makes its signs, and others pass them on. So there is no hearsay to weigh or withdraw,
// and as only ages travel, no clocks have to agree.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "spikemux/types.hpp"

namespace spikemux::group {

enum class RankState : std::uint8_t {
  quiet,    ///< It has nothing to report.
  slow,     ///< A peer waits for it, and it lacks no message itself.
  alarmed,  ///< It waits, and a peer is late to answer it.
  cut,      ///< The same, though that peer lives: the link between them is cut.
};

/// The age in milliseconds, above two bits for the state. So the smaller of two is the newer.
using LifeSign = std::uint16_t;

class LifeSigns {
 public:
  /// The age of a rank which has not been heard of for this long, or ever.
  static constexpr std::chrono::milliseconds oldest_age{0x1fff};

  LifeSigns(Rank ranks, TimePoint now) : signs_(ranks, oldest), aged_until_(now) {}

  std::span<const LifeSign> all() const { return signs_; }
  Duration age(Rank rank) const { return std::chrono::milliseconds(signs_[rank] >> 2); }
  RankState state(Rank rank) const { return static_cast<RankState>(signs_[rank] & 3); }

  /// Ages all signs, and gives `own` a new one.
  void renew(Rank own, RankState state, TimePoint now) {
    const auto passed = std::chrono::floor<std::chrono::milliseconds>(now - aged_until_);
    aged_until_ += passed;
    const LifeSign older = sign_of(passed);
    for (LifeSign& sign : signs_) sign = std::min<LifeSign>(sign + older, oldest);
    signs_[own] = static_cast<LifeSign>(state);
  }

  /// Takes over a peer's newer signs. They must not seem younger for the time that they were under way, or a
  /// dead rank's could stay young by going round.
  void merge(std::span<const LifeSign> theirs, Duration under_way_at_most) {
    const LifeSign older = sign_of(under_way_at_most + std::chrono::milliseconds(1));
    for (std::size_t i = 0; i < signs_.size(); ++i) {
      signs_[i] = std::min<LifeSign>(signs_[i], std::min(theirs[i], oldest) + older);
    }
  }

  /// Ascending.
  std::vector<Rank> older_than(Duration age) const {
    return where([limit = sign_of(age)](LifeSign sign) { return sign >= limit; });
  }
  std::vector<Rank> in_state(RankState state, Duration younger_than) const {
    return where([=, limit = sign_of(younger_than)](LifeSign sign) {
      return sign < limit && static_cast<RankState>(sign & 3) == state;
    });
  }

 private:
  static constexpr LifeSign oldest = oldest_age.count() << 2;  // twice this fits a LifeSign

  static LifeSign sign_of(Duration age) {
    return static_cast<LifeSign>(std::min<Duration>(age, oldest_age) / std::chrono::milliseconds(1) << 2);
  }

  template <class Holds>
  std::vector<Rank> where(Holds holds) const {
    std::vector<Rank> ranks;
    for (Rank rank = 0; rank < signs_.size(); ++rank) {
      if (holds(signs_[rank])) ranks.push_back(rank);
    }
    return ranks;
  }

  std::vector<LifeSign> signs_;
  TimePoint aged_until_;
};

}  // namespace spikemux::group
