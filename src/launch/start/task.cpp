#include "launch/start/task.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/reading.hpp"
#include "base/release.hpp"
#include "launch/folder/guards/broken_folder.hpp"
#include "launch/start/members/machine_list.hpp"
#include "launch/start/members/muster.hpp"
#include "launch/start/members/rendezvous.hpp"
#include "launch/start/members/status_keeper.hpp"
#include "launch/start/session/session.hpp"
#include "launch/status/facts.hpp"
#include "launch/status/limited_wait.hpp"
#include "launch/status/starting_job.hpp"
#include "launch/system/files.hpp"
#include "launch/system/limits.hpp"
#include "launch/system/secret.hpp"
#include "spikemux/mpi_session.hpp"

namespace spikemux::launch {
namespace {

#ifdef SPIKEMUX_HAVE_MPI
constexpr bool built_with_mpi = true;
using Mpi = MpiSession;
#else
constexpr bool built_with_mpi = false;
struct Mpi {
  Mpi() { throw InputError("--transport mpi: this spikemux was built without MPI"); }
  Rank rank() const { return 0; }
  Rank size() const { return 0; }
  std::string network_warning() const { return {}; }
  std::unique_ptr<Transport> make_transport() const { return nullptr; }
  void call_roll(Duration /*limit*/, const auto& /*on_missing*/) const {}
  std::vector<Digest> gather(Digest /*own*/) const { return {}; }
  void abort(int /*exit_status*/) const {}
};
#endif

/// MPI takes seconds to start or to end with no rank missing, so a shorter timeout does not apply to it.
constexpr Duration time_for_mpi = std::chrono::seconds(10);

/// A shorter wait for MPI to start is usual, and `status` calls it building.
constexpr Duration time_before_sign = std::chrono::seconds(1);

/// mpirun ends the whole job as soon as one rank fails, so those with nothing to say let the others speak.
void let_others_speak() { std::this_thread::sleep_for(std::chrono::seconds(1)); }

/// Equal for the processes that were given the same cores of one machine.
Digest own_binding() {
  const std::vector<unsigned> cores = allowed_cores();
  return checksum(std::as_bytes(std::span(cores)), checksum(text_bytes(this_host_name()), this_boot()));
}

class StartedRank {
 public:
  StartedRank(Request request, TaskEnvironment task) : request_(std::move(request)), task_(std::move(task)) {}

  int run() {
    try {
      prepare();
    } catch (const std::exception& error) {
      const Outcome outcome = outcome_of(error);
      state_end(outcome);
      if (task_.rank != 0) let_others_speak();  // most likely, all have the same to say
      return fail(outcome);
    }
    const Outcome outcome = simulate();
    if (!outcome.in_order) return fail(outcome);
    if (task_.rank == 0) tell(outcome);
    if (mpi_) leave_mpi(outcome.exit_status);
    return outcome.exit_status;
  }

 private:
  void prepare() {
    std::future<Descriptor> sign = show_starting_job_soon(request_.folder, State::building);
    // A task can start MPI only once, so a single one leaves it alone.
    const bool prefers_mpi =
        task_.offers_mpi && built_with_mpi && request_.interface.empty() && task_.size > 1;
    const bool uses_mpi = request_.transport == TransportChoice::mpi ||
                          (request_.transport == TransportChoice::automatic && prefers_mpi);
    const std::string address = own_address();
    const auto announce = [&] {
      if (task_.rank != 0) return;
      say(fmt::format("{} rank{}, over {}", task_.size, task_.size == 1 ? "" : "s",
                      uses_mpi ? "MPI" : describe_tcp(address)));
    };
    // Before any wait is told of, unless only MPI may know the ranks.
    const bool knows_ranks = task_.size > 1;
    if (knows_ranks) announce();
    if (uses_mpi) join_mpi();
    if (!knows_ranks) announce();
    take_processes_from_environment();
    if (settings_from(request_.options).evict_after) {
      throw InputError(
          "--evict-after needs --hosts: under mpirun or srun, a lost machine ends the job, and resume goes "
          "on");
    }
    if (mpi_ && task_.size > 1) {
      const Deputy deputy(
          {.when = "before the run started", .look = [this] { look_out(); }, .end_now = end_now()});
      give_up_broken_folder(request_, Role::rank);
    }
    session_.emplace(request_, group());
    sign = {};
    if (task_.rank == 0 && mpi_ && !mpi_->network_warning().empty()) say(mpi_->network_warning());
    if (mpi_) {
      muster_->wait_for_all(session_->deputy());
    } else {
      is_loading_ = false;
      rendezvous_.emplace(request_.folder, task_, address, own_binding(), early_timeouts(request_),
                          session_->deputy());
      bindings_ = rendezvous_->bindings();
      session_->close_folder();
      has_met_ = true;
    }
    have_all_entered_ = true;
    state_meeting();
    session_->agree([this] { return connect(Rendezvous::agreeing, 0, false); });
  }

  /// Where the other ranks find this one over TCP.
  std::string own_address() const {
    const std::string address =
        request_.interface.empty() ? task_.host_name : address_of_interface(request_.interface);
    return task_.one_machine ? loopback_address : address;
  }

  std::string describe_tcp(const std::string& address) const {
    if (task_.one_machine) return "shared memory";
    if (!request_.interface.empty()) return fmt::format("TCP on {} ({})", request_.interface, address);
    return fmt::format("TCP by host name ({}), not MPI; --interface chooses another network", address);
  }

  /// MPI's collective calls wait for a missing rank without a limit or a word, and cannot tell which it is.
  Deputy deputy_in_mpi(const char* verb, Duration timeout, Duration patience) {
    const auto look = [this, wait = LimitedWait(std::max(timeout, time_for_mpi), task_.rank < 2),
                       awaited = fmt::format("all {} ranks to {} MPI", task_.size, verb),
                       sign = std::shared_future<Descriptor>()]() mutable {
      if (!has_met_ && !sign.valid() && wait.waited() >= time_before_sign)
        sign = show_starting_job_soon(request_.folder, State::waiting);
      const std::lock_guard lock(unreached_mutex_);
      unreached_.empty() ? state_wait_for_any_rank() : state_wait(unreached_);
      wait.go_on(unreached_.empty() ? awaited : name_ranks(unreached_) + " to answer through MPI's network");
    };
    const auto end_now = [rank = task_.rank](const Outcome& outcome) {
      if (rank >= 2 && outcome.state != State::stopped) let_others_speak();
      say(outcome.message);
      // MPI_Abort is not allowed here, and the starter ends the job all the same.
      _exit(hand_to_starter(outcome.exit_status));
    };
    return Deputy({fmt::format("while waiting for all ranks to {} MPI", verb), patience, look, end_now});
  }

  void leave_mpi(int exit_status) {
    const Deputy deputy =
        deputy_in_mpi("leave", session_->job().settings.timeout, patience_with_missing_ranks);
    // A transport that is closed long before its peers leaves requests open, which MPI forbids at its end. So
    // all are closed now, and together.
    mpi_->gather(0);
    muster_.reset();
    transport_.reset();
    for (auto& transport : mpi_transports_) transport.reset();
    if (needs_abort(exit_status)) _exit(hand_to_starter(exit_status));
    mpi_.reset();
  }

  void join_mpi() {
    const Settings timeouts = early_timeouts(request_);
    mpi_timeout_ = std::max(timeouts.timeout, time_for_mpi);
    const Deputy deputy = deputy_in_mpi("start", timeouts.timeout, Deputy::Duties().patience);
    mpi_.emplace();
    if (task_.size > 1 && mpi_->size() != task_.size) {
      throw InputError(fmt::format(
          "{} tasks were started, but MPI counts {}: start them with the mpirun of the MPI that spikemux was "
          "built with, or add --transport tcp",
          task_.size, mpi_->size()));
    }
    task_.rank = mpi_->rank();
    task_.size = mpi_->size();
    const auto note_unreached = [this](const std::vector<Rank>& missing) {
      const std::lock_guard lock(unreached_mutex_);
      unreached_ = missing;
    };
    // A rank of an earlier release never answers, so time is left to find that out.
    mpi_->call_roll(mpi_timeout_ / 2, note_unreached);
    bindings_ = mpi_->gather(own_binding());
    // One gather serves both, since every release must make the same calls up to here.
    const std::vector<Digest> words = mpi_->gather(Digest{own_release_tag()} << 32 | random_id() >> 32);
    for (Rank rank = 0; rank < task_.size; ++rank) {
      if (const auto theirs = static_cast<ReleaseTag>(words.at(rank) >> 32); theirs != own_release_tag())
        throw InputError(fmt::format("rank {} cannot take part: {}", rank, describe_other_release(theirs)));
    }
    task_.job = words.at(0);
    for (auto& transport : mpi_transports_) transport = mpi_->make_transport();
    note_unreached({});  // only now, since each collective may take other links
    muster_.emplace(*mpi_transports_.back(), timeouts);
    has_met_ = true;
  }

  void take_processes_from_environment() {
    const auto [processes, is_new] = request_.options.emplace("processes", std::to_string(task_.size));
    if (is_new || settings_from(request_.options).processes == task_.size) return;
    throw InputError(
        fmt::format("--processes is {}, but each started process is one rank here, and there are {}; "
                    "give the number to mpirun or srun",
                    processes->second, task_.size));
  }

  Group group() {
    const std::string transport = !request_.interface.empty()
                                      ? " --interface " + shell_word(request_.interface)
                                  : task_.offers_mpi && !mpi_ && task_.size > 1 ? " --transport tcp"
                                                                                : "";
    const std::string resume = fmt::format("{}{}{}", task_.starter, resume_words(request_), transport);
    return {Role::rank,
            task_.rank,
            task_.size,
            mix(task_.job + task_.size),
            resume,
            task_.threads,
            [here = task_.size_here](Rank) { return here; },
            {},
            end_now(),
            [this](const Outcome& outcome) { _exit(hand_to_starter(end_job(outcome))); },
            [this] { look_out(); }};
  }

  void look_out() {
    if (muster_) muster_->turn();
    // Not at every look, since the folder may be on a server that all ranks share.
    if (has_met_ || ++looks_ % 3 != 0) return;
    forget_missing_names(request_.folder);
    if (is_loading_) tell_of_loading(request_.folder);
    StopWord(request_.folder, task_).heed();
  }

  std::shared_ptr<Transport> connect(Rendezvous::Stage stage, Digest run, bool spin) {
    return mpi_ ? mpi_transports_[stage] : rendezvous_->connect(stage, run, spin);
  }

  CoreSharers core_sharers() const {
    const auto own = bindings_.begin() + task_.rank;
    return {.first = static_cast<Rank>(std::count(bindings_.begin(), own, *own)),
            .total = static_cast<Rank>(std::count(bindings_.begin(), bindings_.end(), *own))};
  }

  Outcome simulate() try {
    session_->on_failed_creation([this](const DiskError& error) {  // for the next job
      if (tells_of_corruption(error)) note_broken_folder(request_.folder, Role::rank);
    });
    const Job& job = session_->job();
    const Cores cores(core_sharers(), job.settings.engine.threads, job.settings.workers);
    transport_ = connect(Rendezvous::running, agreement_digest(job.manifest), cores.plentiful());
    return run_rank(job, {*transport_, session_->status(), notes_, cores, 0, task_.rank == 0, end_now(),
                          std::bind_front(&StartedRank::is_starved, this)});
  } catch (const std::exception& error) {
    return outcome_of(error);
  }

  /// With no launcher to ask, only the ranks of its own machine can tell.
  bool is_starved(Rank rank) const try {
    if (transport_->machines().of(rank) != transport_->machines().of(task_.rank)) return false;
    const std::optional<ProcessStatus> status = read_rank_status(request_.folder, rank);
    return status && status->alive && status->pid_namespace == this_pid_namespace() &&
           launch::is_starved(status->pid, calendar_time() - status->written);
  } catch (const ReadFailure&) {
    return false;
  }

  Monitor::EndNow end_now() {
    return [this](const Outcome& outcome) { _exit(hand_to_starter(fail(outcome))); };
  }

  void tell(const Outcome& outcome) {
    if (notes_.started != 0) session_->note_recovery();
    session_->tell(outcome);
  }

  int fail(const Outcome& outcome) {
    if (session_) publish(outcome, session_->status());
    if (session_) session_->take_back_if_refused(outcome);
    if (!outcome.first_hand) {
      let_others_speak();
    } else if (session_) {
      tell(outcome);
    } else {
      say(outcome.message);
    }
    // The ranks on other disks take a refusal back too.
    if (session_ && outcome.first_hand && outcome.exit_status == exit_bad_input) let_others_speak();
    return end_job(outcome);
  }

  /// A job script must learn whether the others fail too, or miss only this rank. It ends the job if all
  /// fail.
  void let_others_try() const {
    const TimePoint end = std::chrono::steady_clock::now() + 2 * mpi_timeout_;
    while (std::chrono::steady_clock::now() < end && !is_stop_pending()) let_others_speak();
  }

  void leave_word(const Outcome& outcome) const {
    const StopWord word(request_.folder, task_);
    word.leave(outcome.state == State::stopped);
    if (outcome.state != State::stopped || !is_contained_task() || !has_had_stop_signal()) return;
    std::this_thread::sleep_for(time_before_abort);
    if (word.may_be_missed()) abort_contained_job(outcome.exit_status);
  }

  int end_job(const Outcome& outcome) {
    if (mpi_ && states_facts() && !have_all_entered_ && outcome.state == State::failed && !outcome.timed_out)
      let_others_try();
    if (!has_met_) leave_word(outcome);
    if (mpi_) mpi_->abort(outcome.exit_status);  // an orderly end would wait for a paused rank without limit
    return outcome.exit_status;
  }

  RankNotes notes_;
  Request request_;
  TaskEnvironment task_;
  std::vector<Digest> bindings_;  ///< By rank.
  std::atomic<bool> has_met_ = false;
  std::atomic<bool> is_loading_ = true;
  std::atomic<bool> have_all_entered_ = false;
  Duration mpi_timeout_{};
  std::mutex unreached_mutex_;
  std::vector<Rank> unreached_;  ///< By the roll call in MPI's start.
  unsigned looks_ = 0;
  std::optional<Mpi> mpi_;
  /// One for each stage, and the muster's.
  std::array<std::shared_ptr<Transport>, Rendezvous::stages + 1> mpi_transports_;
  std::optional<Muster> muster_;
  std::optional<Session> session_;
  std::optional<Rendezvous> rendezvous_;
  std::shared_ptr<Transport> transport_;  // outlives a failure's message: closing it waits for the peers
};

}  // namespace

int run_as_task(Request request, TaskEnvironment task) {
  request.host_options = {};
  return StartedRank(std::move(request), std::move(task)).run();
}

}  // namespace spikemux::launch
