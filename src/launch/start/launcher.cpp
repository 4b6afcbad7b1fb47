#include "launch/start/launcher.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "launch/folder/history_file.hpp"
#include "launch/start/agreement_process.hpp"
#include "launch/start/doorman.hpp"
#include "launch/start/fit.hpp"
#include "launch/start/rank_starter.hpp"
#include "launch/start/session.hpp"
#include "launch/start/supervisor.hpp"
#include "launch/system/files.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

using CallsBack = TcpOptions::CallsBack;

/// Gives empty options for a single machine.
HostOptions checked_host_options(const Request& request) {
  const bool goes_on = request.origin || !request.model_file;
  const bool starts_branch = request.origin && !(request.resume_if_started && has_manifest(request.folder));
  HostOptions host_options =
      goes_on ? recall_host_options(starts_branch ? *request.origin : request.folder, request.host_options)
              : request.host_options;
  const Machine count = MachineList(host_options.hosts).count();
  if (host_options.index >= count) {
    throw InputError(
        fmt::format("--host-index counts from 0, so it must be less than {}, the number of --hosts", count));
  }
  if (count == 1) return {};
  if (!host_options.index)
    throw InputError("--hosts needs --host-index: this machine's position in the list, from 0");
  if (host_options.secret_file.empty()) {
    throw InputError(
        "--hosts needs --secret-file: a private file with the same random text on every machine");
  }
  return host_options;
}

std::string resume_command(const Request& request) {
  std::string command = resume_words(request);
  const HostOptions& host_options = request.host_options;
  if (host_options.hosts.empty()) return command;
  return fmt::format("{} --hosts {} --host-index {} --secret-file {}  # and likewise on the other machines",
                     command, shell_word(host_options.hosts), *host_options.index,
                     shell_word(host_options.secret_file));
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

/// The other machines then wait for this one, as if it had died, and it fetches the model when it comes back.
void rejoin_if_damaged(sim::Model& model) {
  model.on_unreadable_edges = [check = model.on_unreadable_edges] {
    try {
      check();
    } catch (const DamagedModelCopy&) {
      _exit(exit_to_rejoin);
    }
  };
}

class Launcher {
 public:
  Launcher(const Request& request, bool may_rejoin)
      : may_rejoin_(may_rejoin),
        host_options_(request.host_options),
        list_(host_options_.hosts),
        machine_(host_options_.index.value_or(0)),
        secret_(alone() ? random_secret() : read_secret(host_options_.secret_file)),
        folder_(request.folder),
        doorman_([this] { return connect_launchers(CallsBack::other_lists); }),
        session_(request, group(request)) {}

  int run() {
    if (!alone()) mention(fmt::format("host {} of {}, over TCP", machine_, list_.count()));
    Outcome outcome;
    try {
      const std::optional<Ending> ending = session_.agree([this] {
        doorman_.leave();
        return connect_launchers(CallsBack::other_lists);
      });
      sleep_watch_.reset();
      outcome = ending ? outcome_of(*ending) : run_generations();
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
    session_.tell(outcome);
    return outcome.exit_status;
  }

  bool alone() const { return list_.count() == 1; }

  Group group(const Request& request) {
    Group group = group_of(list_, machine_);
    // The digest becomes a lock's position, which every user can see. So few bits cannot confirm a guessed
    // secret.
    group.command = alone() ? random_id() : mix(checksum(secret_, list_.count()) & 0xffff);
    group.resume_command = resume_command(request);
    group.is_displaced = [this] { return is_displaced_.load(); };
    group.time_slept = [this] { return sleep_watch_->time_slept(); };
    group.end_now = [this](const Outcome& outcome) { _exit(end_with(outcome)); };
    if (!alone()) group.look_out = [this] { doorman_.turn(); };
    return group;
  }

  std::unique_ptr<Transport> connect_launchers(CallsBack calls_back) {
    const Manifest manifest = readable_manifest(folder_).value_or(Manifest());
    const std::optional<History> history = read_history(folder_, host_options_, manifest.run);
    return make_tcp_transport({.rank = machine_,
                               .machines = list_.machines(list_.count()),
                               .endpoints = list_.launcher_endpoints(),
                               .secret = secret_,
                               .run = list_.count(),
                               .shared_memory = false,
                               .spin = false,
                               .on_refusal = mention,
                               .calls_back = calls_back,
                               .on_displaced = [this] { is_displaced_ = true; },
                               .subject = manifest.model,
                               .instance = manifest.run,
                               .outsiders = history ? left_out_of(history->latest()) : MachineSet()});
  }

  Outcome run_generations() {
    session_.job().check_folder();
    shares_disk_ = members_in(folder_);
    for (MemberState state = session_.state();;) {
      const std::optional<Outcome> outcome = run_generation(state);
      session_.job().check_folder();  // or the report and the history may be another run's
      if (outcome) return *outcome;
      state.history = read_history(session_.job().folder, host_options_, state.run).value_or(state.history);
    }
  }

  /// Gives no outcome if the agreement process has entered another generation.
  std::optional<Outcome> run_generation(MemberState& state) {
    const Generation& generation = state.history.latest();
    const MachineList members = list_.only(generation.machines);
    const auto machine =
        static_cast<Machine>(std::ranges::find(generation.machines, machine_) - generation.machines.begin());
    Job job = job_in(generation, group_of(members, machine));
    if (may_rejoin_ && members.count() > 1) rejoin_if_damaged(job.model);
    const Machines all = list_.machines(session_.job().settings.processes);
    session_.status().status().launcher = random_id();  // which disowns the last generation's ranks
    session_.status().status().generation = generation.number;
    RankStarter starter(job, members, machine, secret_, digest_of(generation), session_.status(),
                        all.ranks_on(machine_));
    const bool is_noted = alone() || state.history.has_joined();
    for (RankNotes& notes : starter.notes()) {
      notes.stop = stop_;
      notes.had_other_disks = had_other_disks_;
      if (!alone()) notes.noted = 0;
    }
    const auto tell = [&](const char* what) {
      tell_of(what, generation, starter.machines().ranks_on(machine));
    };
    // Until all ranks have joined, a machine of the generation may yet turn out to be lost too.
    tell(is_noted ? "going on" : "trying to go on");

    Children children{job.folder, starter.machines(), machine, starter.notes(),
                      std::bind_front(&RankStarter::be_rank, &starter)};
    const AgreementProcess agreement_process{job,
                                             host_options_,
                                             state,
                                             starter.notes(),
                                             starter.starved_machines(),
                                             getpid(),
                                             [this] { return is_displaced_.load(); },
                                             shares_disk_,
                                             [&] { tell("going on"); }};
    if (!alone()) {
      children.agreement_process = [&] {
        session_.status().close();
        // A newcomer displaces the ranks of its place in the list, so it must really be there.
        return agreement_process.serve(*connect_launchers(CallsBack::all));
      };
    }
    session_.status().publish(State::running);
    std::optional<Outcome> outcome = supervise(children);
    stop_ = stop_in(starter.notes());
    had_other_disks_ = starter.notes().front().had_other_disks;
    if (!outcome) agreement_process.refresh(state);
    if (outcome && !alone()) agreement_process.close(outcome->in_order);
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
    job.lacks_machines = true;
    for (Machine member = 0; member < generation.machines.size(); ++member) {
      if (!contains(generation.machines, (generation.machines[member] + 1) % list_.count()))
        job.before_gaps.push_back(member);
    }
    try {
      job.misfit = find_misfit(job.model, job.settings, group);
      job.largest_share = largest_share(job.model, job.settings, group);
    } catch (const InputError& limit) {  // of the engine, which the user's own layout has kept
      job.misfit = limit.what();
    }
    return job;
  }

  MachineSet left_out_of(const Generation& generation) const {
    MachineSet left_out;
    for (Machine machine = 0; machine < list_.count(); ++machine) {
      if (!contains(generation.machines, machine)) left_out.push_back(machine);
    }
    return left_out;
  }

  void tell_of(const char* what, const Generation& generation, std::span<const Rank> ranks) const {
    const MachineSet left_out = left_out_of(generation);
    if (left_out.empty()) return;
    mention(
        fmt::format("{} without {}; this machine now has {}, and the record ends up on {}", what,
                    name_machines(left_out, list_.machines(list_.count())), name_ranks(ranks),
                    name_machines(std::span(generation.machines).first(1), list_.machines(list_.count()))));
  }

  bool may_rejoin_;
  HostOptions host_options_;
  MachineList list_;
  Machine machine_;
  Bytes secret_;
  Path folder_;
  std::atomic<bool> is_displaced_ = false;
  std::optional<SleepWatch> sleep_watch_{std::in_place};  // its thread must end before a fork
  Doorman doorman_;
  Session session_;
  Vouching::SharesDisk shares_disk_;
  Stop stop_ = Stop::none;        // outlives the ranks that were asked for it
  bool had_other_disks_ = false;  // outlives a generation that fails before its ranks begin
};

}  // namespace

int run_as_launcher(Request request) {
  request.host_options = checked_host_options(request);
  constexpr int most_rejoins = 3;  // for a disk that keeps spoiling files
  for (int rejoins = 0;; ++rejoins) {
    const int exit_status = Launcher(request, rejoins < most_rejoins).run();
    if (exit_status != exit_to_rejoin) return exit_status;
    request.model_file.reset();
    request.origin.reset();
    request.options = own_part(request.options);
  }
}

}  // namespace spikemux::launch
