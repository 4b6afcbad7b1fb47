#include "exchange/group/ending.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace spikemux::group {
namespace {

/// A new process cannot tell a survivor from a sleeper. It gives the sleeper's successor this long to show.
constexpr Duration doubt_lasts = std::chrono::seconds(5);
/// A young verdict may be this job's. It waits only until all of the job's processes should have shown.
constexpr Duration starts_differ_by = std::chrono::seconds(2);

}  // namespace

bool Ending::believes(Rank from, const Verdict& verdict) {
  // A timeout's wait began before this process did, if it is that young.
  const bool waited_before = verdict.cause == Verdict::Cause::timed_out && age_ < timeout_ / 2;
  const bool is_from_before =
      roster_.joined() == 0 && (waited_before || verdict.age > std::max(age_, starts_differ_by));
  const bool is_suspect = verdict.joined != roster_.joined() || is_from_before;
  const bool is_early = roster_.joined() == 0 && age_ < starts_differ_by && !roster_.shares_machine(from);
  if (verdict_ || (!is_suspect && !is_early)) return true;
  if (roster_.joined() != 0) return roster_.is_neighbour(from);
  const Duration until = is_suspect ? age_ + doubt_lasts : starts_differ_by;
  if (!doubt_) doubt_ = Doubt{from, roster_.incarnation_of(from), verdict, until};
  return false;
}

std::optional<Verdict> Ending::on_tick(Duration elapsed) {
  age_ += elapsed;
  if (!doubt_) return std::nullopt;
  doubt_->verdict.age += elapsed;
  const bool is_replaced = roster_.incarnation_of(doubt_->from) != doubt_->incarnation;
  if (!is_replaced && roster_.joined() == 0 && age_ < doubt_->until) return std::nullopt;
  const Verdict verdict = std::exchange(doubt_, std::nullopt)->verdict;
  const bool holds = !is_replaced && (roster_.joined() == 0 || roster_.joined() == verdict.joined);
  return holds ? std::optional(verdict) : std::nullopt;
}

void Ending::declare(Verdict verdict, const std::vector<Rank>& others, const std::vector<Rank>& silent) {
  if (verdict_) return;
  made_ = scheduler_.now() - verdict.age;
  verdict_ = std::move(verdict);
  unconfirmed_.insert(roster_.neighbours().begin(), roster_.neighbours().end());
  repeat();
  for (const Rank rank : others) {
    if (!roster_.is_neighbour(rank)) tell(rank, false);
  }
  for (const Rank rank : silent) unconfirmed_.erase(rank);
}

void Ending::on_verdict(Rank from, bool wants_reply) {
  unconfirmed_.erase(from);
  if (wants_reply) tell(from, false);
}

void Ending::tell(Rank to, bool wants_reply) {
  if (!verdict_) return;
  verdict_->joined = roster_.joined();
  verdict_->wants_reply = wants_reply;
  verdict_->age = scheduler_.now() - made_;
  roster_.post(to, Kind::verdict, encode(*verdict_));
}

void Ending::repeat() {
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
