// Makes the signs that a rank passes on short. The ranks whose data reach it in one message of a collective
// form a *part*, and it tells only the oldest sign of each part, unless some differ in a way that matters.
//
// No sign gets younger by that. It hardly gets older either, since a part's signs spread as a collective's
// data do: a rank hears of a part from one of its members, for which it consists of several smaller parts.
#pragma once

#include "exchange/group/life_signs.hpp"
#include "exchange/group/plan.hpp"

namespace spikemux::group {

class SignSummary {
 public:
  struct Limits {
    Duration young;       ///< Younger signs are alike.
    Duration old;         ///< So are those from this age on.
    bool are_rest_alike;  ///< Otherwise those between stay exact, lest they creep up to `old` by going round.
  };

  SignSummary(const Layout& layout, Rank rank);

  /// By rank. Signs of one part and state that are alike become equal.
  std::vector<LifeSign> of(const LifeSigns& signs, const Limits& limits) const;

 private:
  std::vector<std::uint16_t> parts_;  // by rank
  std::size_t part_count_ = 1;
};

}  // namespace spikemux::group
