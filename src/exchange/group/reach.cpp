#include "exchange/group/reach.hpp"

namespace spikemux::group {

Reach::Reach(const Layout& layout) : starts_{0} {
  for (Rank rank = 0; rank < layout.size(); ++rank) {
    const std::vector<Rank> own = layout.neighbours(rank);
    neighbours_.insert(neighbours_.end(), own.begin(), own.end());
    starts_.push_back(neighbours_.size());
  }
}

std::vector<Rank> Reach::missing(const std::vector<Rank>& silent, std::vector<Rank> witnesses) const {
  enum class Seen : std::uint8_t { not_yet, reached, silent };
  std::vector<Seen> seen(starts_.size() - 1, Seen::not_yet);
  for (const Rank rank : witnesses) seen[rank] = Seen::reached;
  for (const Rank rank : silent) seen[rank] = Seen::silent;  // a witness too, at one end of a cut link

  for (std::vector<Rank>& open = witnesses; !open.empty();) {
    const Rank rank = open.back();
    open.pop_back();
    for (std::uint32_t i = starts_[rank]; i < starts_[rank + 1]; ++i) {
      if (seen[neighbours_[i]] != Seen::not_yet) continue;
      seen[neighbours_[i]] = Seen::reached;
      open.push_back(neighbours_[i]);
    }
  }

  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < seen.size(); ++rank) {
    if (seen[rank] != Seen::reached) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace spikemux::group
