// A long fault with at most one known other beside it, so that it is clear whom the processes must name.
#include <algorithm>

#include "simulation/faults.hpp"

namespace spikemux::simulation {
namespace {

std::vector<Rank> ranks_where(const Machines& machines, const std::function<bool(Rank)>& holds) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < machines.processes(); ++rank) {
    if (holds(rank)) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<Rank> ranks_on(const Machines& machines, const std::vector<Machine>& some) {
  return ranks_where(machines,
                     [&](Rank rank) { return std::count(some.begin(), some.end(), machines.of(rank)) > 0; });
}

Outage outage_of(const Machines& machines, const std::vector<Rank>& missing, Duration duration) {
  const auto is_present = [&](Rank rank) {
    return !std::binary_search(missing.begin(), missing.end(), rank);
  };
  return {{{ranks_where(machines, is_present), missing}}, duration};
}

}  // namespace

std::optional<Duration> Faults::outage(Process& victim) {
  if (timeline_.now() < troubled_until_ || cluster_.has_replaced_processes()) return std::nullopt;
  if (!cluster_.is_complete() || cluster_.is_ending()) return std::nullopt;
  const bool is_slow = trigger_ == Stage::compute && chance_.one_in(2);
  const bool is_cut = cluster_.machines().count() > 1 && chance_.one_in(2);
  const Duration duration = chance_.one_in(5) ? (is_slow ? progress_timeout : peer_timeout) + 4s : 3s;
  const auto begin = is_slow ? &Faults::slow_outage : is_cut ? &Faults::cut_outage : &Faults::pause_outage;
  const Duration second_after = !is_slow && chance_.one_in(2) ? chance_.spread(100us, 1500ms) : 0s;
  Outage outage = (this->*begin)(victim, duration + second_after);
  if (second_after > 0s) overlap(outage, second_after);
  quiet_until_ = timeline_.now() + outage.duration;
  onlooker_.watch(std::move(outage));
  return duration + second_after;
}

void Faults::overlap(Outage& outage, Duration delay) {
  const Outage::Side& side = outage.sides[chance_.below(outage.sides.size())];
  if (!side.names_all || side.ranks.empty()) return;
  const Rank rank = chance_.pick(side.ranks);
  const std::vector<Process*> alive = cluster_.processes();
  Process* victim = *std::ranges::find(alive, rank, &Process::rank);
  for (Outage::Side& each : outage.sides) {
    if (std::erase(each.ranks, rank) > 0)
      each.missing.insert(std::ranges::lower_bound(each.missing, rank), rank);
  }
  timeline_.after(delay, [this, victim, rest = outage.duration - delay, dies = chance_.one_in(2)] {
    if (!victim->is_alive() || !cluster_.is_present(*victim)) return;
    onlooker_.note_activity();
    take_out(*victim, dies, rest);
  });
}

void Faults::take_out(Process& process, bool dies, Duration duration) {
  note_silence(duration);
  if (!dies) return pause_for(process, duration);
  timeline_.trace(Detail::events, "FAULT {} is dead for {:.3f} s", process.name, to_seconds(duration));
  cluster_.crash(process.rank, duration);
}

Outage Faults::slow_outage(Process& victim, Duration duration) {
  timeline_.trace(Detail::events, "FAULT {} is slow for {:.3f} s", victim.name, to_seconds(duration));
  victim.next_compute_delay = duration;
  // A peer that is already done with this interval has been waiting for the victim since then.
  Duration awaited_since = timeline_.now();
  for (const Process* peer : cluster_.processes()) {
    if (peer->epoch == victim.epoch && peer->computes_up_to == victim.computes_up_to && peer->computed_at)
      awaited_since = std::min(awaited_since, *peer->computed_at);
  }
  cluster_.expect_timeouts(awaited_since + progress_timeout, timeline_.now() + duration);
  Outage outage = outage_of(cluster_.machines(), {victim.rank}, duration);
  outage.timeout = progress_timeout;
  return outage;
}

Outage Faults::pause_outage(Process& victim, Duration duration) {
  const bool dies = chance_.one_in(3);
  std::vector<Rank> missing;
  for (Process* process : victims_around(victim)) {
    missing.push_back(process->rank);
    take_out(*process, dies, duration);
  }
  return outage_of(cluster_.machines(), missing, duration);
}

Outage Faults::cut_outage(Process& victim, Duration duration) {
  const Machines& machines = cluster_.machines();
  const auto sides = draw_sides(victim);
  cut_for(sides[0], sides[1], duration);
  const std::vector<Rank> one = ranks_on(machines, sides[0]);
  const std::vector<Rank> other = ranks_on(machines, sides[1]);
  if (one.size() + other.size() == machines.processes()) return {{{one, other}, {other, one}}, duration};
  const std::vector<Rank> all = ranks_where(machines, [](Rank) { return true; });
  return {{{all, ranks_on(machines, {sides[0][0], sides[1][0]}), false}}, duration};
}

}  // namespace spikemux::simulation
