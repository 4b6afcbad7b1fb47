#include "launch/agreement/cut_links.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace spikemux::launch {
namespace {

/// A full link loses packets, after which one of its connections can stand for seconds while others work. So
/// a cut at such a machine must last so many times as long.
constexpr int patience_with_full_links = 4;

}  // namespace

void CutLinks::on_tick(const Roll& roll, const MachineSet& working, const MachineSet& left_out) {
  std::map<Link, Duration> before = std::exchange(cut_for_, {});
  cut_from_left_out_.clear();
  holds_ranks_up_ = false;
  const auto note_cut = [&](Machine from, Machine to) {
    if (contains(left_out, to)) cut_from_left_out_[to] = united(cut_from(to), {from});
    if (!contains(working, to)) return false;
    const Link link = std::minmax(from, to);
    const bool may_be_full = roll.present[from]->has_slow_answers || roll.present[to]->has_slow_answers;
    cut_for_.emplace(link, before[link] + (may_be_full ? tick / patience_with_full_links : tick));
    return true;
  };
  for (const Machine machine : working) {
    const MemberState& state = *roll.present[machine];
    if (state.unreachable) holds_ranks_up_ |= note_cut(machine, *state.unreachable);
    for (const Machine other : state.unanswering) note_cut(machine, other);
  }
  for (const Machine machine : left_out) {
    if (roll.present[machine] == nullptr) continue;
    const auto works = [&](Machine other) { return contains(working, other); };
    cut_from_left_out_[machine] =
        united(cut_from(machine), those_of(roll.present[machine]->unanswering, works));
  }
}

MachineSet CutLinks::cut_from(Machine left_out) const {
  return cut_from_left_out_.contains(left_out) ? cut_from_left_out_.at(left_out) : MachineSet();
}

MachineSet CutLinks::far_ends_of(Machine machine) const {
  MachineSet ends;
  for (const auto& [link, lasted] : cut_for_) {
    if (link.first == machine || link.second == machine) ends.push_back(link.first + link.second - machine);
  }
  return ends;
}

std::optional<Machine> CutLinks::worst_end(Duration time, const MachineSet& gone) const {
  if (empty()) return {};
  std::map<Machine, unsigned> counts;
  std::set<Machine, std::greater<>> candidates;
  for (const auto& [link, lasted] : cut_for_) {
    if (contains(gone, link.first) || contains(gone, link.second)) continue;
    for (const Machine end : {link.first, link.second}) {
      ++counts[end];
      if (lasted > time && end >= lowest_) candidates.insert(end);
    }
  }
  if (candidates.empty()) return {};
  return *std::ranges::max_element(candidates, {}, [&](Machine end) { return counts[end]; });
}

MachineSet CutLinks::with_further_ends(MachineSet gone) const {
  while (const std::optional<Machine> end = worst_end({}, gone))
    gone.insert(std::ranges::lower_bound(gone, *end), *end);
  return gone;
}

}  // namespace spikemux::launch
