#include "exchange/group/search.hpp"

#include <algorithm>

namespace spikemux::group {
namespace {

using namespace std::chrono_literals;

/// One would close the ring, but accusations would fade on their way round it.
constexpr Machine successors = 4;
/// As many as fit in the time for naming the missing. Only one is open when a cut heals, and becomes links.
constexpr Machine waves = 3;
constexpr Duration first_waves_last = 250ms;
/// These are for a cut that changes, and for a network that is slow to make a link.
constexpr Duration later_waves_last = 2s;

std::int64_t waves_within(Duration span) {
  const Duration first_round = waves * first_waves_last;
  return span < first_round ? span / first_waves_last : waves + (span - first_round) / later_waves_last;
}

}  // namespace

std::vector<Rank> Search::choose(const std::vector<Rank>& missing, Duration now) {
  const auto is_leader = [&](Rank rank) { return machines_.ranks_on(machines_.of(rank)).front() == rank; };
  const Machine lost = std::count_if(missing.begin(), missing.end(), is_leader);
  if (machines_.count() == 1 || 2 * lost < machines_.count()) {
    since_.reset();
    return {};
  }
  if (!since_) since_ = now;

  const Machine farthest = machines_.count() / 2;
  Machine span = 0;
  for (Machine heard_of = 0; heard_of < successors && span < farthest;) {
    heard_of += std::binary_search(missing.begin(), missing.end(), leader_at(++span)) ? 0 : 1;
  }

  const Machine width = (farthest + waves - 1) / waves;
  const Machine passed = waves_within(now - *since_) % ((span + width - 1) / width) * width;
  std::vector<Rank> ranks;
  for (Machine i = passed; i < std::min(passed + width, span); ++i) ranks.push_back(leader_at(i + 1));
  std::sort(ranks.begin(), ranks.end());
  return ranks;
}

Rank Search::leader_at(Machine distance) const {
  return machines_.ranks_on((here_ + distance) % machines_.count()).front();
}

}  // namespace spikemux::group
