#include "launch/start/launcher/launcher.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "launch/folder/guards/broken_folder.hpp"
#include "launch/start/launcher/agreement_process.hpp"
#include "launch/start/launcher/doorman.hpp"
#include "launch/start/launcher/rank_starter.hpp"
#include "launch/start/launcher/stand_in.hpp"
#include "launch/start/launcher/supervisor.hpp"
#include "launch/start/members/status_keeper.hpp"
#include "launch/start/session/fit.hpp"
#include "launch/start/session/session.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"
#include "launch/system/sleep_watch.hpp"

namespace spikemux::launch {
namespace {

using CallsBack = TcpOptions::CallsBack;

/// Gives empty options for a single machine.
HostOptions checked_host_options(const Request& request) {
  const bool goes_on = request.origin || !request.model_file;
  const bool starts_branch = request.origin && !(request.resume_if_started && has_manifest(request.folder));
  const Path& folder = starts_branch ? *request.origin : request.folder;
  HostOptions host_options =
      goes_on ? recall_host_options(folder, request.host_options) : request.host_options;
  if (goes_on && host_options.hosts.empty()) refuse_forgotten_list(folder);
  const Machine count = MachineList(host_options.hosts).count();
  require_whole(host_options, count);
  return count == 1 ? HostOptions() : host_options;
}

std::string resume_command(const Request& request, const Options& options = {}) {
  std::string command = resume_words(request) + words_for(options);
  const HostOptions& host_options = request.host_options;
  if (host_options.hosts.empty()) return command;
  return fmt::format("{} --hosts {} --host-index {} --secret-file {}", command,
                     shell_word(host_options.hosts), *host_options.index,
                     shell_word(host_options.secret_file));
}

Machine position_in(const MachineSet& machines, Machine machine) {
  return static_cast<Machine>(std::ranges::find(machines, machine) - machines.begin());
}

Group group_of(const MachineList& list, Machine machine) {
  const auto ranks_here = [list, machine](Rank processes) {
    if (list.count() > 1) list.rank_endpoints(list.machines(processes));
    return list.sharers(machine, processes).total;
  };
  return {.member = machine, .members = list.count(), .resume_command = {}, .ranks_here = ranks_here};
}

/// Ranks turn away those of a generation with another digest.
Digest digest_of(const Generation& generation) {
  return checksum(std::as_bytes(std::span(generation.machines)), generation.number);
}

/// The other machines then wait for this one, as if it had died, and it fetches what it lacks when it comes
/// back.
void rejoin_if_damaged(Job& job) {
  job.on_failed_creation = [folder = job.folder](const DiskError& error) {
    if (tells_of_corruption(error) && note_broken_folder(folder, Role::launcher)) _exit(exit_to_rejoin);
  };
  job.model.on_unreadable_edges = [check = job.model.on_unreadable_edges] {
    try {
      check();
    } catch (const DamagedModelCopy&) {
      _exit(exit_to_rejoin);
    }
  };
}

class Launcher {
 public:
  /// `claims` are its predecessor's, if it rejoins.
  Launcher(const Request& request, bool may_rejoin, const MachineMemory::Claims& claims)
      : may_rejoin_(may_rejoin),
        request_(request),
        list_(request.host_options.hosts),
        machine_(request.host_options.index.value_or(0)),
        secret_(alone() ? random_secret() : read_secret(request.host_options.secret_file)),
        doorman_([this] { return connect_at_start(); }),
        session_(request, group(request)) {
    memory_->note_claims(claims);
  }

  MachineMemory::Claims claims() const { return memory_->claims(); }

  int run() {
    if (!alone()) mention(fmt::format("machine {} of {}, over TCP", machine_, list_.count()));
    Outcome outcome;
    try {
      const std::optional<Ending> ending = session_.agree([this] {
        doorman_.leave();
        return connect_at_start();
      });
      sleep_watch_.reset();
      outcome = ending ? outcome_of(*ending) : run_generations();
    } catch (const NotNeeded& end) {
      outcome.message = end.what();
    } catch (const std::exception& error) {
      outcome = outcome_of(error);
    }
    if (outcome.exit_status != exit_to_rejoin) return end_with(outcome);
    return stop_ == Stop::none ? exit_to_rejoin : end_with(outcome_of(Interrupted("without saving")));
  }

 private:
  int end_with(const Outcome& outcome) {
    publish(outcome, session_.status());
    session_.take_back_if_refused(outcome);
    session_.tell(outcome, advice_without(outcome.missing.empty() ? evicted() : outcome.missing));
    return outcome.exit_status;
  }

  bool alone() const { return list_.count() == 1; }
  MachineSet& evicted() { return session_.status().status().evicted; }
  std::string name(std::span<const Machine> machines) const {
    return name_machines(machines, list_.machines(list_.count()));
  }

  /// Each machine keeps its number of ranks. The request's options may not be stored yet.
  std::string advice_without(const MachineSet& lost) const {
    if (lost.empty() || contains(lost, machine_)) return {};
    const MachineSet rest = without(all_machines(list_.count()), lost);
    Request shorter = request_;
    shorter.host_options.hosts = list_.only(rest).text();
    shorter.host_options.index = position_in(rest, machine_);
    shorter.options.merge(session_.unstored_options());
    if (const auto shares = shorter.options.find("shares");
        shares != shorter.options.end() && shares->second != "equal" && shares->second != "auto")
      shorter.options.erase(shares);  // Numbers are for the longer list.
    for (auto& [name, value] : options_for_only(rest, list_.count(), session_.known_settings()))
      shorter.options[name] = std::move(value);
    if (const std::size_t processes = session_.ranks_of_members()(rest).size())
      shorter.options["processes"] = std::to_string(processes);
    // Both sides of a cut print such a command, so it must not give the user's word by itself.
    return fmt::format("to leave out {}, {}if the run has not gone further there: {}{}", name(lost),
                       session_.lacks_witness() ? "add --accept-missing-disks to this, " : "",
                       resume_command(shorter, shorter.options), remark_on_other_machines(shorter));
  }

  Group group(const Request& request) {
    Group group = group_of(list_, machine_);
    // The digest becomes a lock's position, which every user can see.
    group.command = alone() ? random_id() : mix(mix(few_bits_of(secret_)) + list_.count());
    group.resume_command = resume_command(request);
    group.is_displaced = [this] { return is_displaced_.load(); };
    group.time_slept = [this] { return sleep_watch_->time_slept(); };
    group.end_now = [this](const Outcome& outcome) { _exit(hand_to_starter(end_with(outcome))); };
    if (!alone()) group.look_out = [this] { doorman_.turn(); };
    return group;
  }

  std::unique_ptr<Transport> connect_at_start() {
    return connect_launchers(CallsBack::other_lists, readable_manifest(request_.folder).value_or(Manifest()),
                             {});
  }

  std::unique_ptr<Transport> connect_launchers(CallsBack calls_back, const Manifest& manifest,
                                               const MachineSet& outsiders) {
    return make_tcp_transport({.rank = machine_,
                               .machines = list_.machines(list_.count()),
                               .endpoints = list_.launcher_endpoints(),
                               .secret = secret_,
                               .run = list_.count() + request_.script_run,
                               .shared_memory = false,
                               .spin = false,
                               .on_refusal = mention,
                               .calls_back = calls_back,
                               .on_displaced = [this] { is_displaced_ = true; },
                               .subject = manifest.model,
                               .instance = manifest.run,
                               .outsiders = outsiders});
  }

  Outcome run_generations() {
    session_.job().check_folder();
    shares_disk_ = members_in(request_.folder);
    MemberState state = session_.state();
    // A script's new run has nothing to lose, and cannot split, since it never goes on without its first
    // machine.
    state.has_simulated |= session_.job().is_served && state.attended == 0;
    for (std::optional<StandIn> stand_in;;) {
      const std::optional<Outcome> outcome = run_generation(state, stand_in);
      session_.job().check_folder();  // or the report may be another run's
      if (!outcome && contains(state.history.latest().machines, machine_)) continue;
      if (!outcome) return {exit_to_rejoin, State::failed, {}};  // to wait outside again
      // A launcher that has missed this end must not give its terms to the next command.
      if (outcome->in_order) session_.note_end(state.begun);
      if (speaks_of_end(*outcome, state.history.latest())) tell_outsiders(*outcome, state.history);
      return *outcome;
    }
  }

  /// A machine's own fault may end only that machine. If it ends the run, the next has heard of it.
  bool speaks_of_end(const Outcome& outcome, const Generation& generation) const {
    const Machine position = position_in(generation.machines, machine_);
    if (outcome.in_order) return position == 0;
    const bool is_refusal = outcome.is_of_ranks && outcome.exit_status == exit_bad_input;
    return position < 2 && (is_refusal || !outcome.first_hand || outcome.timed_out);
  }

  /// Those of a script hear of the end from its crew.
  void tell_outsiders(const Outcome& outcome, const History& history) try {
    if (evicted().empty() || session_.job().is_served) return;
    bid_farewell(*connect_launchers(CallsBack::all, session_.job().manifest, evicted()),
                 *make_system_scheduler(), evicted(),
                 {.history = history,
                  .stop = outcome.exit_status == exit_finished ? Stop::none : Stop::patient,
                  .objection = outcome.exit_status == exit_bad_input ? outcome.message : ""});
  } catch (const Fault&) {  // They then leave after their timeout.
  }

  /// Gives no outcome if the agreement process has entered another generation.
  std::optional<Outcome> run_generation(MemberState& state, std::optional<StandIn>& stand_in) {
    const Generation generation = state.history.latest();
    const MachineList members = list_.only(generation.machines);
    const Machine machine = position_in(generation.machines, machine_);
    Job job = job_in(generation, group_of(members, machine));
    // A script's own machine would lose the latest changes. A fault lets the script begin a new run instead.
    if (may_rejoin_ && !alone() && !(job.is_served && machine_ == 0)) rejoin_if_damaged(job);
    job.memory = memory_;
    job.can_evict = job.settings.evict_after && !alone();
    job.can_be_evicted = job.can_evict && (members.count() > 2 || job.settings.spares > 0);
    memory_->keep(state.history);
    session_.status().status().launcher = random_id();  // which disowns the last generation's ranks
    session_.status().status().generation = generation.number;
    evicted() = without(all_machines(list_.count()), generation.machines);
    RankStarter starter(job, members, machine, secret_, digest_of(generation), session_.status(),
                        list_.machines(session_.job().settings.processes).ranks_on(machine_));
    for (RankNotes& notes : starter.notes()) {
      notes.stop = stop_;
      notes.has_other_disks = state.had_other_disks;
    }
    const MachineSet newcomers = without(generation.machines, state.history.ran.machines);
    const auto tell = [&](const char* what) {
      if (evicted().empty() && newcomers.empty()) return;
      mention(fmt::format("{}{}{}; this machine now has {}, and the record ends up on {}", what,
                          evicted().empty() ? "" : " without " + name(evicted()),
                          newcomers.empty() ? "" : " and taking in " + name(newcomers),
                          name_ranks(starter.machines().ranks_on(machine)),
                          name(std::span(generation.machines).first(1))));
    };
    // Until all ranks have joined, a machine of the generation may yet turn out to be lost too.
    if (!state.history.entered.empty()) tell("trying to go on");
    (state.history.is_contested(generation) ? job.on_first_start : job.on_first_join) = [&] {
      tell("going on");
    };

    Children children{job.folder, starter.machines(), machine, starter.notes(),
                      std::bind_front(&RankStarter::be_rank, &starter)};
    const AgreementProcess agreement_process{job,
                                             state,
                                             *memory_,
                                             starter.notes(),
                                             starter.starved_machines(),
                                             getpid(),
                                             [this] { return is_displaced_.load(); },
                                             shares_disk_};
    // A newcomer displaces the ranks of its place in the list, so it must really be there.
    const auto connect = [&] { return connect_launchers(CallsBack::all, job.manifest, evicted()); };
    if (!alone()) {
      children.on_end_of_generation = [&] { stand_in.emplace(connect); };
      children.agreement_process = [&] {
        session_.status().close();
        return agreement_process.serve(*connect());
      };
    }
    session_.status().publish(State::running);
    stand_in.reset();
    std::optional<Outcome> outcome = supervise(children);
    if (highest_in(starter.notes(), &RankNotes::started) != 0) session_.note_recovery();
    stop_ = highest_in(starter.notes(), &RankNotes::stop);
    state = agreement_process.present_state();
    // A stop that was asked of another machine may show only in how that one has ended the ranks.
    const bool has_failed = outcome && outcome->is_of_ranks && outcome->exit_status == exit_resumable &&
                            outcome->state != State::stopped && stop_ == Stop::none;
    if (has_failed && state.wait_for_other_half(generation))
      mention(std::exchange(outcome, {})->message + "; waiting for the other machines again");
    evicted() = without(all_machines(list_.count()), state.history.latest().machines);
    return outcome;
  }

  /// Each machine keeps its number of ranks, and their shares if the user gave any.
  Job job_in(const Generation& generation, const Group& group) const {
    const Job& whole = session_.job();
    Job job = whole;
    if (generation.machines.size() == list_.count()) return job;
    const Machines all = list_.machines(whole.settings.processes);
    job.settings.processes = 0;
    job.settings.engine.shares.clear();
    job.launchers.clear();
    for (const Machine machine : generation.machines) {
      job.launchers.push_back(whole.launchers.at(machine));
      for (const Rank rank : all.ranks_on(machine)) {
        ++job.settings.processes;
        if (!whole.settings.engine.shares.empty())
          job.settings.engine.shares.push_back(whole.settings.engine.shares[rank]);
      }
    }
    for (const Machine machine : without(all_machines(list_.count()), generation.machines))
      job.evicted.push_back({machine, all.name(machine)});
    try {
      job.misfit = find_misfit(job.model, job.settings, group);
      job.largest_share = largest_share(job.model, job.settings, group, job.folder);
      job.largest_live_share = largest_live_share(job.model, job.settings, group);
    } catch (const InputError& limit) {  // of the engine, which the user's own layout has kept
      job.misfit = limit.what();
    }
    return job;
  }

  bool may_rejoin_;
  const Request& request_;
  MachineList list_;
  Machine machine_;
  Bytes secret_;
  std::atomic<bool> is_displaced_ = false;
  std::optional<SleepWatch> sleep_watch_{std::in_place};  // its thread must end before a fork
  Doorman doorman_;
  Session session_;
  std::function<bool(Machine)> shares_disk_;
  Stop stop_ = Stop::none;  // outlives the ranks that were asked for it
  std::shared_ptr<LauncherMemory> memory_ = std::make_shared<LauncherMemory>(list_.count());
};

}  // namespace

int run_as_launcher(Request request) {
  request.host_options = checked_host_options(request);
  constexpr int most_rejoins = 3;  // for a disk that keeps spoiling files
  MachineMemory::Claims claims{};
  for (int rejoins = 0;; ++rejoins) {
    if (!request.host_options.hosts.empty()) give_up_broken_folder(request, Role::launcher);
    {
      Launcher launcher(request, rejoins < most_rejoins, claims);
      if (const int exit_status = launcher.run(); exit_status != exit_to_rejoin) return exit_status;
      claims = launcher.claims();
    }
    request.model_file.reset();
    request.origin.reset();
    const std::string witness = request.named_witness();
    request.options = own_part(request.options);
    if (!witness.empty()) request.options["witness"] = witness;  // to log in there
    request.consent = {};
  }
}

}  // namespace spikemux::launch
