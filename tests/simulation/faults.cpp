#include "simulation/faults.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace spikemux::simulation {
namespace {

/// After a fault, links and restarts may take this long.
constexpr Duration aftermath = 1s;
/// A process is silent a little longer than its fault lasts, until it has started and its links are back:
/// up to 0.25 s to the next dial, and 0.2 s to the next probe.
constexpr Duration comeback = 500ms;

}  // namespace

Faults::Faults(Timeline& timeline, Network& network, Checker& checker, Cluster& cluster, Onlooker& onlooker)
    : timeline_(timeline),
      chance_(timeline.chance()),
      network_(network),
      checker_(checker),
      cluster_(cluster),
      onlooker_(onlooker),
      left_(chance_.one_in(50) ? 0 : chance_.between(1, 10)) {
  // A few kinds for each seed, so that the same kind also strikes again and again.
  for (unsigned kinds = chance_.between(1, 6); kinds > 0; --kinds) {
    menu_.push_back(chance_.pick({&Faults::crash,
                                  &Faults::crash,
                                  &Faults::crash_several,
                                  &Faults::lose_power,
                                  &Faults::end_job,
                                  &Faults::end_job,
                                  &Faults::pause,
                                  &Faults::cut,
                                  &Faults::reset_links,
                                  &Faults::storm,
                                  &Faults::request_stop,
                                  &Faults::request_move,
                                  &Faults::request_move,
                                  &Faults::evict,
                                  &Faults::evict,
                                  &Faults::evict,
                                  &Faults::replace_living_machine,
                                  &Faults::wake_sleeper_alone,
                                  &Faults::fill_disk,
                                  &Faults::fail_write,
                                  &Faults::lose_disk,
                                  &Faults::lose_disk,
                                  &Faults::spoil_newest_checkpoint,
                                  &Faults::spoil_all_disks,
                                  &Faults::spoil_file_in_use,
                                  &Faults::outage,
                                  &Faults::outage}));
  }
  if (cluster.has_shards())
    menu_.insert(menu_.end(), {&Faults::evict, &Faults::evict, &Faults::request_move});
  if (chance_.one_in(3)) climate_.duplicated = chance_.pick({5, 50});
  network_.set_weather(climate_);
  arm();
}

void Faults::arm() {
  if (left_ == 0) return;
  trigger_ = static_cast<Stage>(chance_.below(stage_count));
  if (trigger_ >= Stage::rollback && !chance_.one_in(3)) trigger_ = chance_.pick({Stage::send, Stage::saved});
  const Rank processes = cluster_.machines().processes();
  const bool is_rare =
      trigger_ == Stage::connect || trigger_ == Stage::started || trigger_ >= Stage::rollback;
  countdown_ = chance_.spread(1, processes * (is_rare ? 1 : trigger_ == Stage::send ? 100 : 10));
  // Also by the clock, since the trigger may never come, or not while an earlier fault holds the run up.
  timeline_.after(chance_.spread(20ms, 5s), [this, arming = ++armings_] {
    if (arming != armings_ || countdown_ == 0) return;
    const std::vector<Process*> processes = cluster_.processes();
    processes.empty() ? arm() : strike(*chance_.pick(processes));
  });
}

void Faults::on_stage(Process& process, Stage stage) {
  // A run that stands still goes on renewing its record.
  if (stage != Stage::send && !process.is_at_witness) onlooker_.note_activity();
  if (!cluster_.is_present(process)) return;
  if (stage == Stage::folder_sync && chance_.one_in(50)) {
    backups_.insert_or_assign(process.computer, process.volume->clone());
  }
  const bool changes_disk = stage >= Stage::disk_write && stage <= Stage::removal;
  if (changes_disk && changes_until_crash_ > 0 && --changes_until_crash_ == 0)
    return account_for((chance_.one_in(2) ? crash(process) : end_job(process)).value());
  // A replay follows a fault closely, so few triggers would be armed for it in time.
  if (stage == Stage::replay && countdown_ > 0 && chance_.one_in(20)) return strike(process);
  if (cluster_.has_shards() && !cluster_.has_recovered() && changes_disk && countdown_ > 0 &&
      chance_.one_in(400))
    return strike(process);
  if (stage == trigger_ && countdown_ > 0 && --countdown_ == 0) strike(process);
}

void Faults::strike(Process& victim) {
  countdown_ = 0;
  timeline_.trace(Detail::events, "at stage {}:", int(trigger_));
  Process& target = chance_.one_in(4) ? *chance_.pick(cluster_.processes()) : victim;
  const auto fault = chance_.pick(menu_);
  if (const std::optional<Duration> duration = (this->*fault)(target)) {
    --left_;
    ++struck_;
    const std::array quiet{&Faults::fill_disk, &Faults::fail_write, &Faults::request_stop,
                           &Faults::request_move};
    account_for(*duration, std::ranges::count(quiet, fault) == 0);
  } else if (chance_.one_in(4)) {
    --left_;
  }
  timeline_.after(std::max(quiet_until_ - timeline_.now(), 0ns), [this] { arm(); });
}

void Faults::account_for(Duration duration, bool loses_news) {
  if (loses_news) cluster_.lose_news_until(timeline_.now() + duration + aftermath);
  troubled_until_ = std::max(troubled_until_, timeline_.now() + duration + aftermath);
}

void Faults::note_silence(Duration duration) {
  if (timeline_.now() > silent_until_) silent_since_ = timeline_.now();
  extend_silence(duration + comeback);
}

void Faults::extend_silence(Duration duration) {
  silent_until_ = std::max(silent_until_, timeline_.now() + duration);
  cluster_.expect_timeouts(silent_since_ + peer_timeout, silent_until_);
}

Duration Faults::draw_duration() {
  return chance_.one_in(25) ? peer_timeout - 1s + chance_.up_to(3s) : chance_.spread(1ms, 3s);
}

std::vector<Process*> Faults::victims_around(Process& victim) {
  std::vector<Process*> victims = cluster_.processes();
  const std::uint64_t reach = chance_.below(4);
  std::erase_if(victims, [&](const Process* process) {
    const bool is_hit = reach == 0 ? process->computer == victim.computer : reach == 1 && chance_.one_in(3);
    return process != &victim && !is_hit;
  });
  return victims;
}

std::optional<Duration> Faults::crash(Process& victim) {
  const Duration downtime = chance_.spread(1ms, 1s);
  timeline_.trace(Detail::events, "FAULT {} crashes", victim.name);
  cluster_.crash(victim.rank, downtime);
  note_silence(downtime);
  return downtime;
}

std::optional<Duration> Faults::crash_several(Process& victim) {
  Duration longest{};
  for (Process* process : cluster_.processes()) {
    if (process == &victim || chance_.one_in(2)) longest = std::max(longest, crash(*process).value());
  }
  return longest;
}

std::optional<Duration> Faults::lose_power(Process& victim) {
  const Duration downtime = draw_duration();
  timeline_.trace(Detail::events, "FAULT c{} loses power for {:.3f} s", victim.computer,
                  to_seconds(downtime));
  cluster_.lose_power(machine_of(victim), downtime);
  note_silence(downtime);
  return downtime;
}

std::optional<Duration> Faults::end_job(Process& /*victim*/) {
  const bool loses_power = !chance_.one_in(3);
  timeline_.trace(Detail::events, "FAULT all {}", loses_power ? "lose power" : "are killed");
  cluster_.end_job(loses_power, 0s);
  return 0s;
}

void Faults::pause_for(Process& process, Duration duration) {
  timeline_.trace(Detail::events, "FAULT {} pauses for {:.3f} s", process.name, to_seconds(duration));
  ++process.pauses;
  timeline_.after(duration, [this, &process] { timeline_.unpause(process); });
}

std::optional<Duration> Faults::pause(Process& victim) {
  const Duration duration = draw_duration();
  for (Process* process : victims_around(victim)) pause_for(*process, duration);
  note_silence(duration);
  return duration;
}

std::array<std::vector<Machine>, 2> Faults::draw_sides(const Process& victim) {
  const Machine machines = cluster_.machines().count();
  const Machine one = machine_of(victim);
  const Machine other = (one + 1 + chance_.below(machines - 1)) % machines;
  std::array<std::vector<Machine>, 2> sides{{{one}, {other}}};
  if (chance_.one_in(3)) return sides;
  const bool has_company = chance_.one_in(3);
  for (Machine machine = 0; machine < machines; ++machine) {
    if (machine != one && machine != other)
      sides[has_company && chance_.one_in(2) ? 0 : 1].push_back(machine);
  }
  return sides;
}

void Faults::cut_for(const std::vector<Machine>& side, const std::vector<Machine>& other_side,
                     Duration duration) {
  const auto directions = chance_.pick<std::string_view>({"->", "<-", "<->", "<->"});
  std::vector<Route> routes;
  for (const Machine one : side) {
    for (const Machine other : other_side) {
      const Route route{cluster_.place(one).computer, cluster_.place(other).computer};
      if (directions != "<-") routes.push_back(route);
      if (directions != "->") routes.emplace_back(route.second, route.first);
    }
  }
  timeline_.trace(Detail::events, "FAULT machines [{}] {} [{}] are cut for {:.3f} s", fmt::join(side, " "),
                  directions, fmt::join(other_side, " "), to_seconds(duration));
  network_.cut(routes);
  note_silence(duration);
  timeline_.after(duration, [this, routes] { extend_silence(network_.heal(routes)); });
}

std::optional<Duration> Faults::cut(Process& victim) {
  if (cluster_.machines().count() == 1) return std::nullopt;
  const Duration duration = draw_duration();
  const auto sides = draw_sides(victim);
  cut_for(sides[0], sides[1], duration);
  return duration;
}

std::optional<Duration> Faults::reset_links(Process& victim) {
  timeline_.trace(Detail::events, "FAULT the links of {} are reset", victim.name);
  network_.reset_links_of(victim);
  note_silence(0s);
  return 0s;
}

std::optional<Duration> Faults::storm(Process& /*victim*/) {
  const Duration duration = chance_.spread(10ms, 3s);
  const auto rate = [this] { return chance_.pick<unsigned>({0, 4, 20, 100}); };
  timeline_.trace(Detail::events, "FAULT a storm for {:.3f} s", to_seconds(duration));
  network_.set_weather({rate(), rate(), rate(), rate()});
  timeline_.after(duration, [this] { network_.set_weather(climate_); });
  note_silence(duration);
  return duration + 1s;  // late messages
}

std::optional<Duration> Faults::request_stop(Process& victim) {
  timeline_.trace(Detail::events, "FAULT {} is asked to stop", victim.name);
  victim.is_asked_to_stop = true;
  return 0s;
}

std::optional<Duration> Faults::request_move(Process& victim) {
  timeline_.trace(Detail::events, "FAULT {} asks for other shares", victim.name);
  victim.is_asked_to_move = true;
  return 0s;
}

}  // namespace spikemux::simulation
