// Machines that are replaced or evicted while they sleep, and wake later.
#include "simulation/faults.hpp"

namespace spikemux::simulation {
namespace {

constexpr Duration look_period = 5ms;

}  // namespace

bool Faults::may_replace_a_machine() const {
  // Old processes that make up a whole run would be a second run in the folder, which launchers prevent.
  if (cluster_.machines().count() == 1 || cluster_.has_replaced_processes()) return false;
  return cluster_.has_shared_disk() || cluster_.has_recovered();
}

std::vector<Process*> Faults::processes_on(Machine machine) const {
  std::vector<Process*> found = cluster_.processes();
  std::erase_if(found, [&](const Process* process) { return machine_of(*process) != machine; });
  return found;
}

std::optional<Duration> Faults::replace_living_machine(Process& victim) {
  if (!may_replace_a_machine()) return std::nullopt;
  const Duration downtime = chance_.spread(1ms, 2s);
  const Duration asleep = downtime + chance_.spread(1ms, 3s);
  for (Process* process : processes_on(machine_of(victim))) pause_for(*process, asleep);
  cluster_.replace_machine(machine_of(victim), downtime);
  note_silence(downtime);
  return asleep;
}

std::optional<Duration> Faults::wake_sleeper_alone(Process& victim) {
  if (!may_replace_a_machine()) return std::nullopt;
  const Duration downtime = chance_.spread(1ms, 1s);
  const std::vector<Process*> sleepers = processes_on(machine_of(victim));
  for (Process* process : sleepers) ++process->pauses;
  cluster_.replace_machine(machine_of(victim), downtime);
  note_silence(downtime);
  await_successor({sleepers, machine_of(victim), cluster_.jobs_started()});
  return downtime;
}

std::optional<Duration> Faults::evict(Process& victim) {
  if (!may_replace_a_machine() || cluster_.machines().count() < 3) return std::nullopt;
  const Duration asleep = chance_.spread(1ms, 3s);
  const bool is_lost = chance_.one_in(3);
  for (Process* process : processes_on(machine_of(victim))) {
    is_lost ? process->kill(true) : pause_for(*process, asleep);
  }
  cluster_.evict(machine_of(victim));
  return asleep;
}

void Faults::await_successor(const Sleeper& sleeper) {
  timeline_.after(look_period, [this, sleeper] {
    const bool is_same_job = cluster_.jobs_started() == sleeper.job;
    const std::vector<Process*> successors =
        is_same_job ? processes_on(sleeper.machine) : std::vector<Process*>();
    const bool has_gone_on = !successors.empty() && successors.front()->has_saved_since_start;
    if (is_same_job && !(has_gone_on && chance_.one_in(3))) return await_successor(sleeper);
    const Duration asleep = chance_.spread(1ms, 1s);
    for (Process* process : sleeper.processes) {
      pause_for(*process, asleep);
      --process->pauses;
    }
    if (is_same_job) account_for(std::max(asleep, take_down_witnesses(sleeper.machine)));
  });
}

Duration Faults::take_down_witnesses(Machine replaced) {
  Duration longest = 1s + chance_.up_to(3s);
  note_silence(longest);
  if (chance_.one_in(3)) {
    for (Process* process : processes_on(replaced)) pause_for(*process, longest);
  } else {
    timeline_.trace(Detail::events, "FAULT the successor loses power for {:.3f} s", to_seconds(longest));
    cluster_.lose_power(replaced, longest);
  }
  const bool spares_some = chance_.one_in(3);
  for (Machine machine = 0; machine < cluster_.machines().count(); ++machine) {
    const std::vector<Process*> there = processes_on(machine);
    if (machine == replaced || there.empty() || (spares_some && chance_.one_in(3))) continue;
    const Fault fault =
        may_lose_a_disk() ? &Faults::lose_disk : chance_.pick({&Faults::crash, &Faults::lose_power});
    longest = std::max(longest, (this->*fault)(*there.front()).value());
  }
  return longest;
}

}  // namespace spikemux::simulation
