#include "simulation/cluster.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "simulation/copies.hpp"
#include "spikemux/hubs.hpp"
#include "spikemux/take_in.hpp"

namespace spikemux::simulation {
namespace {

Machines draw_machines(Chance& chance) {
  const Rank processes = chance.one_in(100) ? chance.pick({17, 23, 37})
                                            : chance.pick({1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 7, 7, 8, 11, 13});
  std::vector<std::string> names(
      chance.one_in(5) ? 1 : std::min(processes, chance.pick<Rank>({2, 2, 3, 3, 4, 5, 7, 23})));
  for (Machine machine = 0; machine < names.size(); ++machine) names[machine] = fmt::format("m{}", machine);
  if (!chance.one_in(4)) return Machines::in_blocks(std::move(names), processes);
  std::vector<Machine> machine_of_rank(processes);
  for (Rank rank = 0; rank < processes; ++rank) {
    machine_of_rank[rank] = rank < names.size() ? rank : chance.below(names.size());
  }
  return {std::move(names), std::move(machine_of_rank)};
}

/// So many scatter their slices, if their racks are named.
Machines draw_many_machines(Chance& chance) {
  std::vector<std::string> names(chance.pick({8, 8, 9, 10, 12}));
  for (Machine machine = 0; machine < names.size(); ++machine) names[machine] = fmt::format("m{}", machine);
  const auto processes = static_cast<Rank>(names.size() * (chance.one_in(4) ? 2 : 1));
  return Machines::in_blocks(std::move(names), processes);
}

/// Each neuron goes to the rank that draws the highest number for it, so only those of lost ranks move.
Placement steady_placement(SourceId neurons, const Machines& machines) {
  return Placement::custom(neurons, machines.processes(), [&](SourceId id) {
    std::pair<Digest, Rank> best;
    for (Rank rank = 0; rank < machines.processes(); ++rank) {
      const Machine machine = machines.of(rank);
      const Rank place = rank - machines.ranks_on(machine).front();
      best = std::max(best, {mix(checksum(text_bytes(machines.name(machine)), place) + id), rank});
    }
    return best.second;
  });
}

/// For a third of the models. They take nothing from a run's chance, so a seed keeps its faults.
std::vector<Machine> draw_hubs(std::uint64_t seed, Machine machines) {
  if (mix(seed) % 3 != 0) return {};
  std::vector<double> costs;
  for (Machine machine = 0; machine < machines; ++machine)
    costs.push_back(static_cast<double>(mix(seed + machine) % 100));
  return choose_hubs(costs);
}

Placement draw_placement(Chance& chance, SourceId neurons, Rank processes) {
  if (!chance.one_in(4)) return Placement::round_robin(neurons, processes);
  const std::uint64_t key = chance.bits();
  return Placement::custom(neurons, processes, [&](SourceId id) { return mix(key + id) % processes; });
}

}  // namespace

Cluster::Cluster(Timeline& timeline, Network& network, Checker& checker, const Model& model,
                 std::function<void(Process&, Stage)> on_stage)
    : timeline_(timeline),
      chance_(timeline.chance()),
      strike_(std::move(on_stage)),
      around_{timeline,
              network,
              checker,
              model,
              chance_.spread(20us, 10ms),
              std::bind_front(&Cluster::on_stage, this),
              std::bind_front(&Cluster::on_exit, this)},
      has_shared_disk_(chance_.one_in(model.has_shards ? 10 : 3)),
      last_step_(chance_.one_in(4) ? chance_.between(1, model.last_step) : model.last_step) {
  around_.witnesses.mishaps = std::array{0, 10, 50}[mix(model.seed + 4) % 3];
  start_job(0s);
}

Plan Cluster::draw_plan(Machines machines) {
  using When = CheckpointPolicy::When;
  const ExchangeOptions exchange{
      .placement = around_.model.has_shards
                       ? steady_placement(around_.model.neurons, machines)
                       : draw_placement(chance_, around_.model.neurons, machines.processes()),
      .threads = chance_.between(1, 3),
      .compression = chance_.pick({Compression::automatic, Compression::on, Compression::off}),
      .fewest_early_deliveries = 0,
      .hubs = draw_hubs(around_.model.seed, machines.count())};
  const When when = chance_.one_in(10) ? chance_.pick({When::automatic, When::never}) : When::periodic;
  using Replayable = CheckpointPolicy::Replayable;
  const Replayable replayable =
      chance_.pick({Replayable::automatic, Replayable::automatic, Replayable::copied, Replayable::replayed});
  const auto some_steps = [&](Step most) {
    return static_cast<Step>(chance_.spread(1, most)) * around_.model.interval_steps;
  };
  Plan plan{std::move(machines),
            chance_.pick({Routing::direct, Routing::routed, Routing::automatic}),
            exchange,
            {when, some_steps(12), replayable, some_steps(50)},
            when == When::automatic ? 700ms : chance_.spread(100us, 30ms),
            mix(around_.model.seed + plans_.size()) % 2 == 0};
  if (around_.model.has_slices && !chance_.one_in(8)) {
    plan.checkpoints.base_period = 0;
    plan.checkpoints.slices_at_once = chance_.pick({0, 5, 13, 22, 32, 50});
    // Not from `chance_`, so that a seed keeps its faults.
    plan.checkpoints.fresh_at_once = std::array{0, 7, 20, 40}[mix(around_.model.seed ^ plans_.size()) % 4];
    if (mix(around_.model.seed - plans_.size()) % 2 == 0) plan.checkpoints.longest_wait_for_slices = {};
  }
  if (around_.model.seed % 25'000'000 >= 10'000'000) plan.checkpoints.longest_wait_for_copies = Duration();
  if (around_.model.keeps_steps && mix(around_.model.seed + 7 * plans_.size()) % 4 != 0)
    plan.checkpoints.keep_period = 1 + around_.model.last_step / (2 + mix(around_.model.seed + 7) % 6);
  return plan;
}

Cluster::Place Cluster::new_place() {
  return {computers_++,
          has_shared_disk_ && !places_.empty() ? places_[0].volume : std::make_shared<Volume>()};
}

void Cluster::move_to(Machine machines) {
  for (; places_.size() > machines; places_.pop_back()) {
    if (has_shared_disk_) continue;
    const Path copy = Path(run_folder) / fmt::format("from-{}", places_.back().computer);
    const std::shared_ptr<Volume> volume = places_[chance_.below(machines)].volume;
    volume->import(*places_.back().volume, run_folder, copy);
    try {
      take_in(*make_disk(volume, 0, nullptr), run_folder, copy);
    } catch (const BrokenFile&) {  // All that can be read has been taken, and the user goes on with that.
    }
  }
  while (places_.size() < machines) places_.push_back(new_place());
  note_change_of_disks();
}

void Cluster::adopt(Plan new_plan) {
  const Plan& plan = plans_.emplace_back(std::move(new_plan));
  move_to(plan.machines.count());
  std::vector<Computer> computers;
  for (Rank rank = 0; rank < machines().processes(); ++rank)
    computers.push_back(place(machines().of(rank)).computer);
  timeline_.trace(Detail::events,
                  "PLAN computers {}, {} disks, routing {}, compression {}, saves {}/{}, interval {}",
                  fmt::join(computers, " "), has_shared_disk_ ? "shared" : "local", int(plan.routing),
                  int(plan.exchange.compression), int(plan.checkpoints.when), plan.checkpoints.period,
                  around_.model.interval_steps);
}

void Cluster::start_job(Duration delay) {
  if (plans_.empty() || (chance_.one_in(2) && (has_recovered_ || has_shared_disk_))) {
    adopt(draw_plan(around_.model.has_shards ? draw_many_machines(chance_) : draw_machines(chance_)));
  }
  for (Place& where : places_) {
    where.launchers.assign(machines().count(), launcher_number(timeline_.now()));
    forget(where);
  }
  start_ranks(delay);
}

void Cluster::evict(Machine machine) {
  const Computer computer = place(machine).computer;
  timeline_.trace(Detail::events, "FAULT c{} is evicted", computer);
  had_sleepers_ = has_shared_disk_;
  for (Process* process : processes()) {
    if (process->computer != computer) process->kill(false);
  }
  std::vector<std::string> names;
  for (Machine other = 0; other < machines().count(); ++other) {
    if (other != machine) names.push_back(machines().name(other));
  }
  places_.erase(places_.begin() + machine);
  for (Place& where : places_) where.launchers.erase(where.launchers.begin() + machine);
  const auto processes = static_cast<Rank>(machines().processes() - machines().ranks_on(machine).size());
  Plan plan = draw_plan(Machines::in_blocks(std::move(names), processes));
  if (around_.model.has_shards) {
    plan.left_out = plans_.back().left_out;
    Machine position = machine;
    for (const LeftOutMachine& each : plan.left_out) position += each.position <= position ? 1 : 0;
    plan.left_out.push_back({position, machines().name(machine)});
    std::ranges::sort(plan.left_out, {}, &LeftOutMachine::position);
  }
  adopt(std::move(plan));
  if (!has_shared_disk_) has_lost_files_ = may_have_lost_state_ = true;
  start_ranks(0s);
}

void Cluster::start_ranks(Duration delay) {
  timeline_.trace(Detail::events, "JOB up to step {}", last_step_);
  ++jobs_started_;
  first_process_ = all_processes_.size();
  current_.assign(machines().processes(), nullptr);
  starts_.assign(machines().processes(), 0);
  has_failed_ = false;
  for (Rank rank = 0; rank < machines().processes(); ++rank) start(rank, delay);
}

void Cluster::forget(Place& where) const {
  if (has_memories_) where.memory = std::make_shared<SimulatedMemory>();
}

// A launcher that comes alone hears of the others only from those that happen to answer.
void Cluster::relaunch(Machine machine) {
  Launchers known(machines().count());
  const unsigned one_in = chance_.pick({1, 2, 100});
  for (Machine other = 0; other < known.size(); ++other) {
    if (other != machine && chance_.one_in(one_in)) known[other] = place(other).launchers[other];
  }
  known[machine] = launcher_number(timeline_.now());
  places_[machine].launchers = std::move(known);
  forget(places_[machine]);
}

// With a witness, the user accepts a loss only where more was destroyed than a run has to survive. Without
// one, the user accepts all. Either way, the checker judges where the run goes on.
Briefing Cluster::briefing_at(const Place& where) const {
  return {where.launchers,
          {.witness = has_witness_ ? "simulated://witness" : "",
           .accepts_lost_steps = !has_witness_ || is_word_wanted_ || !around_.checker.trusts_marks()},
          where.memory};
}

void Cluster::start(Rank rank, Duration delay) {
  current_[rank] = nullptr;
  const std::uint64_t number = starts_[rank] = ++starts_made_;
  timeline_.after(delay + chance_.spread(100us, 100ms), [this, rank, number] {
    if (rank >= starts_.size() || starts_[rank] != number) return;
    const Place& where = place(machines().of(rank));
    current_[rank] = &all_processes_.emplace_back(around_, plans_.back(), last_step_, rank, where.computer,
                                                  where.volume, briefing_at(where));
  });
}

std::vector<Process*> Cluster::processes() const {
  std::vector<Process*> alive = current_;
  std::erase_if(alive, [](const Process* process) { return process == nullptr || !process->is_alive(); });
  return alive;
}

bool Cluster::is_present(const Process& process) const {
  return process.rank < current_.size() && current_[process.rank] == &process;
}

bool Cluster::has_replaced_processes() const {
  return std::any_of(all_processes_.begin(), all_processes_.end(),
                     [this](const Process& process) { return process.is_alive() && !is_present(process); });
}

bool Cluster::has_result() const {
  return std::any_of(all_processes_.begin() + first_process_, all_processes_.end(),
                     [](const Process& process) { return process.result.has_value(); });
}

bool Cluster::is_ending() const { return has_failed_ || has_result() || has_seen_disk_error(); }

// Also in a replaced process, if it took part in one of the job's epochs.
bool Cluster::has_seen_disk_error() const {
  return std::any_of(all_processes_.begin(), all_processes_.end(), [this](const Process& failed) {
    const auto is_it_or_its_peer = [&](const Process& own) {
      return &own == &failed || (own.epoch != 0 && own.epoch == failed.epoch);
    };
    return failed.has_seen_disk_error &&
           std::any_of(all_processes_.begin() + first_process_, all_processes_.end(), is_it_or_its_peer);
  });
}

void Cluster::crash(Rank rank, Duration downtime) {
  if (current_[rank] == nullptr || !current_[rank]->is_alive()) return;
  current_[rank]->kill(false);
  start(rank, downtime);
}

void Cluster::lose_power(Machine machine, Duration downtime) {
  for (const Rank rank : machines().ranks_on(machine)) {
    if (current_[rank] != nullptr) current_[rank]->kill(true);
    start(rank, downtime);
  }
  Place& where = places_[machine];
  relaunch(machine);
  if (has_shared_disk_) return where.volume->lose_client(where.computer, chance_);
  where.volume->lose_power(&chance_);
}

void Cluster::end_job(bool lose_power, Duration downtime) {
  for (Process& process : all_processes_) process.kill(lose_power);
  for (Machine machine = 0; lose_power && machine < places_.size(); ++machine) {
    place(machine).volume->lose_power(&chance_);
  }
  start_job(downtime);
}

void Cluster::change_disk(Machine machine, Volume volume) {
  places_[machine].volume = std::make_shared<Volume>(std::move(volume));
  for (Place& other : places_) {
    if (has_shared_disk_) other.volume = places_[machine].volume;
  }
  note_loss_of_files(machine);
}

void Cluster::note_loss_of_files(Machine machine) {
  may_have_lost_state_ = true;
  note_loss_of_segment(machine);
}

void Cluster::note_loss_of_segment(Machine machine) {
  unmended_.insert(machine);
  has_lost_files_ = true;
  note_change_of_disks();
}

void Cluster::note_change_of_disks() {
  has_recovered_ = false;
  first_since_change_ = all_processes_.size();
}

void Cluster::replace_machine(Machine machine, Duration downtime) {
  timeline_.trace(Detail::events, "FAULT c{} is replaced", place(machine).computer);
  had_sleepers_ = has_shared_disk_;
  // A user who accepts a loss is asked to end the old processes. This one does so only for one of two disks.
  if (!has_shared_disk_ && machines().count() == 2 && briefing_at(place(machine)).command.accepts_lost_steps)
    around_.network.shut_out(place(machine).computer);
  around_.network.retire(place(machine).computer);
  places_[machine] = new_place();
  relaunch(machine);
  if (!has_shared_disk_) change_disk(machine, {});
  for (const Rank rank : machines().ranks_on(machine)) start(rank, downtime);
}

bool Cluster::is_replaced(const Process& process) const {
  return process.is_of(machines()) && process.computer != place(machines().of(process.rank)).computer;
}

const Process* Cluster::replaced_member_of(Epoch epoch) const {
  for (const Process& process : all_processes_) {
    if (process.epoch == epoch && is_replaced(process)) return &process;
  }
  return nullptr;
}

void Cluster::on_stage(Process& process, Stage stage) {
  if (stage == Stage::started) on_start(process);
  strike_(process, stage);
}

void Cluster::check_nothing_betrays(const Process& sleeper) {
  const Epoch slept_after = sleeper.earlier_epochs.empty() ? 0 : sleeper.earlier_epochs.back();
  const auto later = std::ranges::find_if(all_processes_, [&](const Process& it) { return &it == &sleeper; });
  const auto was_with_successor = [&](Epoch epoch) {
    return epoch > slept_after && std::any_of(later, all_processes_.end(), [&](const Process& other) {
             return other.rank == sleeper.rank && other.computer > sleeper.computer &&
                    (other.epoch == epoch || std::ranges::count(other.earlier_epochs, epoch) > 0);
           });
  };
  for (const Process& peer : all_processes_) {
    if (peer.epoch != sleeper.epoch) continue;
    // A damaged mark has only its name, which tells nothing to a process that has never joined.
    const bool mark_tells = peer.mark && (slept_after != 0 || !peer.volume->is_spoilt);
    if ((mark_tells && was_with_successor(peer.mark->epoch)) ||
        (!peer.earlier_epochs.empty() && was_with_successor(peer.earlier_epochs.back()))) {
      timeline_.fail(fmt::format("resume: {} takes part, though {} or its disk knows its successor's epoch",
                                 sleeper.name, peer.name));
    }
  }
}

void Cluster::on_start(const Process& process) {
  is_word_wanted_ = false;
  const Process* sleeper = replaced_member_of(process.epoch);
  for (const Process& member : all_processes_) {
    if (member.epoch == process.epoch && is_replaced(member)) check_nothing_betrays(member);
  }
  // A replaced machine that takes part again brings an old disk, and its successor's is not mended.
  if (sleeper != nullptr && !has_shared_disk_) note_loss_of_files(machines().of(sleeper->rank));
  around_.checker.check_start(process.started_after, process.resume_floor);
  if (!may_have_lost_state_ && !had_sleepers_)
    around_.checker.check_room(*process.volume, process.epoch, process.started_after);

  // A process from before the change may be reporting a recovery from before it.
  const auto is_it = [&](const Process& other) { return &other == &process; };
  if (has_recovered_ ||
      std::none_of(all_processes_.begin() + first_since_change_, all_processes_.end(), is_it))
    return;
  has_recovered_ = true;
  if (!has_shared_disk_) around_.checker.check_anchor(process.volume, process.started_after);
  std::set<const Volume*> volumes;
  for (const Place& where : places_) volumes.insert(where.volume.get());
  around_.checker.check_links(volumes, *process.volume, process.started_after);
  unmended_.clear();
  check_copies(process.started_after);
  for (const Place& where : std::span(places_).subspan(is_first_disk_unread() ? 1 : 0))
    where.volume->is_spoilt = false;
}

// The first of four or more has a further copy of the record for its readers, which the run reads only later.
bool Cluster::is_first_disk_unread() const {
  return !has_shared_disk_ && places_.size() >= 4 && around_.model.record_policy().newest_bytes == 0;
}

void Cluster::check_copies(Step step) {
  std::vector<const Volume*> volumes;
  for (const Place& where : std::span(places_).first(has_shared_disk_ ? 1 : places_.size()))
    volumes.push_back(where.volume.get());
  const bool has_refused = std::ranges::any_of(all_processes_, &Process::has_seen_disk_error);
  const std::string lack = find_lack_of_copies(volumes, {step, around_.checker.kept_steps(), has_refused});
  if (!lack.empty()) timeline_.fail("resume: after a recovery, " + lack);
}

void Cluster::on_exit(Process& process) {
  if (!is_present(process)) return;
  judge_exit(process);
  const auto has_exited = [](const Process* other) { return other != nullptr && other->exit_status; };
  if (!std::all_of(current_.begin(), current_.end(), has_exited)) return;
  if (std::all_of(current_.begin(), current_.end(),
                  [](const Process* other) { return other->exit_status == 0; })) {
    // A damaged checkpoint stays, beside an older one that is whole, until the next save.
    if (process.has_saved_since_start || !may_have_lost_state_) {
      for (const Place& where : places_) around_.checker.check_disk_use(*where.volume, had_sleepers_);
    }
    if (last_step_ == around_.model.last_step) return timeline_.finish();
    last_step_ = around_.model.last_step;
    for (Process& old : all_processes_) old.is_superseded = has_shared_disk_;
    plans_.push_back(plans_.back());  // a longer run is another, and refuses the shorter one's processes
  }
  start_job(chance_.spread(1ms, 300ms));
}

// It missed the others' end, which only a fault of that time explains. It may blame only those that have
// left, and beside them those that are down.
bool Cluster::is_stranded(const Process& process) const {
  std::set<Rank> gone;
  Duration first_left = timeline_.now();
  for (auto other = all_processes_.begin() + first_process_; other != all_processes_.end(); ++other) {
    if (!other->left_at || &*other == &process) continue;
    gone.insert(other->rank);
    first_left = std::min(first_left, *other->left_at);
  }
  const bool came_late = process.epoch == 0 && has_seen_disk_error();
  if (gone.empty() || !(came_late || first_left <= news_lost_until_)) return false;
  if (process.timed_out_on.empty()) return process.failure.ends_with("have already left the run");
  const std::vector<Process*> alive = processes();
  const auto has_left = [&](Rank rank) { return gone.contains(rank); };
  const auto is_away = [&](Rank rank) {
    return has_left(rank) || std::ranges::count(alive, rank, &Process::rank) == 0;
  };
  return std::ranges::any_of(process.timed_out_on, has_left) &&
         std::ranges::all_of(process.timed_out_on, is_away);
}

// The first to time out takes the others with it. One that was away meanwhile waits in vain once more.
bool Cluster::follows_a_due_timeout(const Process& process) const {
  constexpr Duration farewell = 1s;  // in which it tells the others, before it throws
  const auto explains_it = [&](const Process& first) {
    return first.timed_out_at && std::ranges::any_of(overdue_, [&](const auto& span) {
             return span.first <= std::min(span.second, *first.timed_out_at) &&
                    *first.timed_out_at <= span.second + farewell &&
                    *process.timed_out_at <= span.second + peer_timeout + 500ms;
           });
  };
  return !process.timed_out_on.empty() && std::ranges::any_of(all_processes_, explains_it);
}

// A replaced machine has taken part in place of its successor, with its old disk and its old claims.
bool Cluster::is_refused_for_a_sleeper(const Process& process) const {
  const auto says = [&](const char* text) { return process.failure.find(text) != std::string::npos; };
  return (says("as its witness") || says("has gone on without these processes")) &&
         replaced_member_of(process.epoch) != nullptr;
}

void Cluster::judge_exit(const Process& process) {
  if (process.failure.empty()) return;
  has_failed_ = true;
  if (is_refused_for_a_sleeper(process)) return;
  // Once files were lost, a read that fails makes the run ask its user, who then gives the word.
  const bool asks_for_word = process.failure.find("resume once the disk works again") != std::string::npos;
  const bool asks_about_a_true_loss =
      asks_for_word &&
      (!around_.checker.trusts_marks() || (has_lost_files_ && !process.command().accepts_lost_steps));
  is_word_wanted_ |= asks_for_word;
  const bool is_excused = (process.failure.ends_with("a simulated failure") && has_seen_disk_error()) ||
                          follows_a_due_timeout(process) || is_stranded(process) || asks_about_a_true_loss;
  if (process.exit_status != 3) {
    timeline_.fail(fmt::format("resume: exit status {}: {}", *process.exit_status, process.failure));
  } else if (!is_excused) {
    timeline_.fail(
        fmt::format("stop: the run failed, though every fault ended in time: {}", process.failure));
  }
}

}  // namespace spikemux::simulation
