#include "launch/start/launcher.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "launch/start/hosts.hpp"
#include "launch/start/session.hpp"
#include "launch/start/supervisor.hpp"
#include "launch/system/files.hpp"
#include "launch/system/listener.hpp"
#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

/// With hosts only if there are several.
Seat checked_seat(const Request& request) {
  const bool goes_on = request.origin || !request.model_file;
  Seat seat = goes_on ? recall_seat(request.origin.value_or(request.folder), request.seat) : request.seat;
  const Machine hosts = Hosts(seat.hosts).count();
  if (seat.index >= hosts) {
    throw InputError(
        fmt::format("--host-index counts from 0, so it must be less than {}, the number of --hosts", hosts));
  }
  if (hosts == 1) return {};
  if (!seat.index)
    throw InputError("--hosts needs --host-index: this machine's position in the list, from 0");
  if (seat.secret_file.empty()) {
    throw InputError(
        "--hosts needs --secret-file: a private file with the same random text on every machine");
  }
  if (is_readable_by_all(seat.secret_file)) {
    say("every user can read the secret, and join the run with it; run: chmod 600 " +
        shell_word(seat.secret_file));
  }
  return seat;
}

std::string resume_command(const Request& request) {
  std::string command = fmt::format("{} resume {}", request.program, shell_word(request.folder));
  const Seat& seat = request.seat;
  if (seat.hosts.empty()) return command;
  return fmt::format("{} --hosts {} --host-index {} --secret-file {}  # and likewise on the other machines",
                     command, shell_word(seat.hosts), *seat.index, shell_word(seat.secret_file));
}

class Launcher {
 public:
  explicit Launcher(const Request& request)
      : hosts_(request.seat.hosts),
        machine_(request.seat.index.value_or(0)),
        secret_(alone() ? random_secret() : read_secret(request.seat.secret_file)),
        session_(request, group(request)) {}

  int run() {
    if (!alone()) say(fmt::format("host {} of {}, over TCP", machine_, hosts_.count()));
    Outcome outcome;
    try {
      const std::optional<Ending> ending = session_.agree([this] { return connect_launchers(); });
      outcome = ending ? outcome_of(*ending) : run_ranks();
    } catch (const std::exception& error) {
      outcome = outcome_of(error);
    }
    session_.status().publish(outcome.state);
    session_.tell(outcome);
    return outcome.exit_status;
  }

 private:
  bool alone() const { return hosts_.count() == 1; }

  Group group(const Request& request) const {
    const auto ranks_here = [this](Rank processes) {
      if (!alone()) hosts_.rank_endpoints(hosts_.machines(processes));
      return hosts_.sharers(machine_, processes).total;
    };
    // It becomes a lock's position, which every user can see. So few bits cannot confirm a guessed secret.
    const Digest command = alone() ? random_id() : mix(checksum(secret_, hosts_.count()) & 0xffff);
    return {Role::launcher, machine_, hosts_.count(), command, resume_command(request), {}, ranks_here};
  }

  std::unique_ptr<Transport> connect_launchers() const {
    return make_tcp_transport({.rank = machine_,
                               .machines = hosts_.machines(hosts_.count()),
                               .endpoints = hosts_.launcher_endpoints(),
                               .secret = secret_,
                               .run = hosts_.count(),
                               .shared_memory = false,
                               .spin = false,
                               .on_refusal = say});
  }

  Outcome run_ranks() {
    const Job& job = session_.job();
    const Rank processes = job.settings.processes;
    machines_ = hosts_.machines(processes);
    cores_.emplace(hosts_.sharers(machine_, processes), job.settings.engine.threads, job.settings.workers);
    choose_ports();
    Crew crew{job.folder, *machines_, machine_,
              [this](Rank position, const Monitor::EndNow& end_now) { return be_rank(position, end_now); }};
    if (!alone()) crew.helper = [this] { answer_launchers(); };
    session_.status().publish(State::running);
    return supervise(crew);
  }

  /// The listeners stay open here, so that a rank's port is still its own when it is started again.
  void choose_ports() {
    if (!alone()) endpoints_ = hosts_.rank_endpoints(*machines_);
    if (!alone() || machines_->processes() == 1) return;
    for (Rank rank = 0; rank < machines_->processes(); ++rank) {
      endpoints_.push_back(
          {loopback_address, listeners_.emplace_back(listen_on_free_port(Reach::loopback)).port});
    }
  }

  Outcome be_rank(Rank position, const Monitor::EndNow& end_now) {
    const Job& job = session_.job();
    const Rank rank = machines_->ranks_on(machine_)[position];
    const ProcessStatus& launcher = session_.status().status();
    session_.status().close();
    StatusFile status(job.folder, {.index = rank, .launcher = launcher.launcher});
    const auto transport = connect_rank(rank);
    return run_rank(job, {*transport, status, *cores_, position, position == 0, end_now});
  }

  std::unique_ptr<Transport> connect_rank(Rank rank) {
    if (machines_->processes() == 1) return make_solo_transport();
    const int listener = listeners_.empty() ? -1 : listeners_[rank].socket.release();
    listeners_.clear();
    return make_tcp_transport({.rank = rank,
                               .machines = *machines_,
                               .endpoints = endpoints_,
                               .secret = secret_,
                               .run = agreement_digest(session_.job().manifest),
                               .listener = listener,
                               .spin = cores_->plentiful(),
                               .on_refusal = say});
  }

  /// For machines that come back. It has a process of its own, so that the launcher can always fork safely.
  [[noreturn]] void answer_launchers() {
    session_.status().close();
    const Job& job = session_.job();
    const auto transport = connect_launchers();
    Gossip gossip(*transport, job.folder, job.manifest);
    gossip.recall(job.launchers);
    gossip.settle(job.manifest);
    for (SignalQueue signals;;) {
      gossip.turn(std::chrono::milliseconds(500));
      // Not as SIGINT, which the launcher may have had too, and would take for a second Ctrl-C.
      if (const auto signal = signals.wait({})) kill(pid_, signal == SIGINT ? SIGTERM : *signal);
    }
  }

  const pid_t pid_ = getpid();
  Hosts hosts_;
  Machine machine_;
  Bytes secret_;
  Session session_;
  std::optional<Machines> machines_;
  std::optional<Cores> cores_;
  std::vector<Endpoint> endpoints_;
  std::vector<Listener> listeners_;
};

}  // namespace

int run_as_launcher(Request request) {
  request.seat = checked_seat(request);
  return Launcher(request).run();
}

}  // namespace spikemux::launch
