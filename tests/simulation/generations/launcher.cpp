// What Startup, Launcher and AgreementProcess do with the Agreement.
#include "launch/agreement/rank_watch.hpp"
#include "launch/agreement/start_clock.hpp"
#include "simulation/generations/fleet.hpp"

namespace spikemux::simulation {

using namespace launch;

class Fleet::Launcher final : Receiver {
 public:
  Launcher(Fleet& fleet, Machine machine, Process& process)
      : fleet_(fleet), machine_(machine), node_(fleet[machine]), process_(process) {}

  void run() {
    read_command();
    for (std::optional<MemberState> state = start(); state && process_.dismissal == Dismissal::none;)
      run_generation(*state);
    fleet_.timeline_.trace(Detail::events, "leaves: {:.50}", describe(process_.dismissal));
    process_.is_dead = true;
  }

 private:
  static constexpr std::uint64_t run_id = 7;

  void connect() {
    transport_ = &fleet_.network_.attach(process_, machine_, fleet_.machines_, machine_, [this] {
      ++node_.messages;
      if (--process_.steps_to_live == 0) fleet_.crash(machine_);
      fleet_.timeline_.obey_faults();
    });
  }
  void hang_up() { fleet_.network_.detach(process_, false); }
  TimePoint now() { return process_.scheduler->now(); }

  void read_command() {
    if (process_.reads_for == Duration()) return;
    connect();
    for (const TimePoint end = now() + process_.reads_for; now() < end; transport_->wait(tick, false))
      transport_->poll(*this);
    hang_up();
  }

  void on_link(Rank /*peer*/) override {}
  void on_message(Rank from, ByteView /*message*/) override {
    const MemberState reader{.history = History::blank(fleet_.machines_.count()), .phase = Phase::reading};
    const Bytes answer = reader.encode(now(), false);
    transport_->send(from, std::array{ByteView(answer)});
  }

  MemberState first_state() {
    const Folder& folder = node_.folder;
    return {.history = History::blank(fleet_.machines_.count()),
            .run = folder.has_run ? run_id : 0,
            .begun = folder.epoch};
  }

  /// Those whose folders are furthest behind, but never the first.
  MachineSet spares() const {
    MachineSet machines = without(all_machines(fleet_.machines_.count()), {0});
    std::ranges::sort(machines, {},
                      [&](Machine each) { return std::pair(fleet_[each].folder.saved_step, ~each); });
    machines.resize(node_.limits.spares);
    std::ranges::sort(machines);
    return machines;
  }

  std::optional<MemberState> start() {
    connect();
    Agreement agreement(*transport_, *process_.scheduler, first_state(),
                        {.draft =
                             [this](const States& /*states*/) {
                               fleet_.begin_command();
                               return Terms{.run = run_id, .digest = 1, .body = Bytes(1), .spares = spares()};
                             },
                         .shares_disk = std::bind_front(&Fleet::shares_disk, &fleet_, machine_)});
    const MemberState& own = agreement.own();
    StartClock clock(now());
    const auto turn_until = [&](const auto& is_done) {
      while (!is_done()) {
        clock.look(own, own.terms ? agreement.silent_at_start() : own.missing, now());
        if (clock.silence() > node_.limits.timeout) return process_.missed_at_start = clock.lost(), false;
        if (!turn(agreement)) return false;
      }
      return true;
    };
    bool goes_on = turn_until([&] { return own.terms.has_value(); });
    goes_on = goes_on && turn_until([&, end = now() + process_.loads_for] { return now() >= end; });
    if (goes_on) agreement.set_phase(Phase::ready);
    goes_on = goes_on && turn_until([&] { return agreement.may_start(); });
    if (goes_on) agreement.set_phase(Phase::running);
    hang_up();
    if (!goes_on) return {};
    node_.folder.has_run = true;
    return own;
  }

  bool turn(Agreement& agreement) {
    agreement.wait();
    agreement.turn();
    process_.dismissal = agreement.dismissal();
    return process_.dismissal == Dismissal::none;
  }

  void run_generation(MemberState& state) {
    const Generation generation = state.history.latest();
    fleet_.timeline_.trace(Detail::events, "starts ranks in {}", describe(generation));
    process_.works_in = generation;
    process_.notes = std::make_unique<RankNotes>();
    process_.has_new_ranks = true;
    process_.ranks_are_paused = false;
    RankWatch watch({process_.notes.get(), 1}, generation.machines, now());
    const auto look = [&] {
      RankHealth ranks = watch.look(now());
      ranks.had_other_disks = process_.had_other_disks;
      return ranks;
    };
    const auto keep = [&](const History& history) { state.history = history; };
    keep(state.history);
    const auto goes_on = [&] {
      return process_.dismissal == Dismissal::none && state.history.latest() == generation &&
             !process_.is_refused;
    };
    while (goes_on()) {  // once for each agreement process
      connect();
      Agreement agreement(*transport_, *process_.scheduler, state,
                          {.look_at_ranks = look,
                           .on_entering = keep,
                           .shares_disk = std::bind_front(&Fleet::shares_disk, &fleet_, machine_)},
                          node_.limits);
      while (goes_on() && !std::exchange(process_.agreement_process_dies, false)) turn(agreement);
      hang_up();
      if (process_.dismissal != Dismissal::none) return;
      fleet_.timeline_.sleep(fleet_.timeline_.chance().spread(1ms, 200ms));  // meanwhile the ranks live on
    }
    state.learn_from(look(), generation);
    if (std::exchange(process_.is_refused, false) && !state.wait_for_other_half(generation))
      process_.dismissal = Dismissal::outdated;
    if (!contains(state.history.latest().machines, machine_)) process_.dismissal = Dismissal::evicted;
  }

  Fleet& fleet_;
  Machine machine_;
  Node& node_;
  Process& process_;
  Transport* transport_ = nullptr;
};

void Fleet::start(Machine machine) {
  if (is_alive(machine)) return;
  Process& process = processes_.emplace_back();
  process.name = fmt::format("host {}", machine);
  process.scheduler = make_scheduler(timeline_, process);
  nodes_[machine].process = &process;
  timeline_.start(process, [this, machine, &process] { Launcher(*this, machine, process).run(); });
}

}  // namespace spikemux::simulation
