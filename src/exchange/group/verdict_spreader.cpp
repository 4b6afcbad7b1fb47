#include "exchange/group/verdict_spreader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace spikemux::group {

bool VerdictSpreader::believes(Rank from, const Verdict& verdict) const {
  if (verdict_) return true;
  if (roster_.joined() == 0) return roster_.is_among(verdict.launchers);
  return verdict.joined == roster_.joined() || roster_.is_neighbour(from);
}

void VerdictSpreader::declare(Verdict verdict, const std::vector<Rank>& others,
                              const std::vector<Rank>& silent) {
  if (verdict_) return;
  if (verdict.launchers.empty()) verdict.launchers = roster_.launchers();
  verdict_ = std::move(verdict);
  unconfirmed_.insert(roster_.neighbours().begin(), roster_.neighbours().end());
  repeat();
  for (const Rank rank : others) {
    if (!roster_.is_neighbour(rank)) tell(rank, false);
  }
  for (const Rank rank : silent) unconfirmed_.erase(rank);
}

void VerdictSpreader::on_verdict(Rank from, bool wants_reply) {
  unconfirmed_.erase(from);
  if (wants_reply) tell(from, false);
}

void VerdictSpreader::tell(Rank to, bool wants_reply) {
  if (!verdict_) return;
  verdict_->joined = roster_.joined();
  verdict_->wants_reply = wants_reply;
  roster_.post(to, Kind::verdict, encode(*verdict_));
}

void VerdictSpreader::repeat() {
  for (const Rank rank : unconfirmed_) tell(rank);
}

std::string describe_ranks(const std::vector<Rank>& ascending, const Machines& machines) {
  constexpr unsigned max_runs = 16;
  std::string text = ascending.size() == 1 ? "rank" : "ranks";
  std::size_t begin = 0;
  for (unsigned run = 0; run < max_runs && begin < ascending.size(); ++run) {
    const Machine machine = machines.of(ascending[begin]);
    std::size_t end = begin + 1;
    while (end < ascending.size() && ascending[end] == ascending[end - 1] + 1 &&
           machines.of(ascending[end]) == machine) {
      ++end;
    }
    text += fmt::format("{} {}", run == 0 ? "" : ",", ascending[begin]);
    if (end - begin > 1) text += fmt::format("-{}", ascending[end - 1]);
    text += fmt::format(" on {}", machines.name(machine));
    begin = end;
  }
  if (begin < ascending.size()) text += fmt::format(" and {} more", ascending.size() - begin);
  return text;
}

}  // namespace spikemux::group
