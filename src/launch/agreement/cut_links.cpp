#include "launch/agreement/cut_links.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace spikemux::launch {
namespace {

/// Keeps a thousand machines from all calling each other.
constexpr std::size_t most_called = 8;

}  // namespace

void CutLinks::on_tick(const States& running, const MachineSet& silent, const MachineSet& spare) {
  std::set<Machine> living;
  for (const auto& [machine, state] : running) {
    living.insert(machine);
    std::ranges::set_intersection(state->heard, silent, std::inserter(living, living.end()));
  }
  std::map<Link, Duration> before = std::exchange(cut_for_, {});
  counts_.clear();
  cut_from_spare_.clear();
  const auto note_cut = [&](Machine from, Machine to) {
    if (contains(spare, to)) cut_from_spare_[to].push_back(from);
    const Link link = std::minmax(from, to);
    if (!living.contains(to) || !cut_for_.emplace(link, before[link] + tick).second) return;
    ++counts_[from];
    ++counts_[to];
  };
  for (const auto& [machine, state] : running) {
    if (state->unreachable) note_cut(machine, *state->unreachable);
    for (const Machine other : state->unanswering) note_cut(machine, other);
  }

  // The silent are called too: one that follows another leader may be heard by nobody here.
  to_call_.clear();
  if (empty()) return;
  for (const auto& [machine, count] : counts_) to_call_.push_back(machine);
  std::ranges::copy(without(silent, to_call_), std::back_inserter(to_call_));
  std::ranges::copy(spare, std::back_inserter(to_call_));
  std::ranges::stable_sort(to_call_, std::greater(), std::bind_front(&CutLinks::count_at, this));
  to_call_.resize(std::min(to_call_.size(), most_called));
  std::ranges::sort(to_call_);
}

MachineSet CutLinks::cut_from(Machine spare) const {
  return cut_from_spare_.contains(spare) ? cut_from_spare_.at(spare) : MachineSet();
}

unsigned CutLinks::count_at(Machine machine) const {
  return counts_.contains(machine) ? counts_.at(machine) : 0;
}

std::optional<Machine> CutLinks::worst_end(Duration time, const MachineSet& gone) const {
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
