#include "simulation/process.hpp"

#include <algorithm>
#include <utility>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/saving/keeping.hpp"

namespace spikemux::simulation {
namespace {

Stage stage_of(DiskStep step) {
  constexpr std::array stages{Stage::disk_read,   Stage::disk_write, Stage::file_sync,
                              Stage::folder_sync, Stage::rename,     Stage::removal};
  return stages.at(static_cast<std::size_t>(step));
}

bool has_any(Communicator& communicator, bool own) {
  return all_reduce(communicator, Channel::main, {own ? 1U : 0U}, Reduction::max)[0] != 0;
}

}  // namespace

Process::Process(Surroundings& around, const Plan& plan, Step last_step, Rank its_rank, Computer its_computer,
                 std::shared_ptr<Volume> its_volume, Briefing briefing)
    : rank(its_rank),
      computer(its_computer),
      volume(std::move(its_volume)),
      around_(around),
      timeline_(around.timeline),
      plan_(plan),
      last_step_(last_step),
      briefing_(std::move(briefing)),
      script_(briefing_.command.script, *volume) {
  name = fmt::format("r{}@c{}", rank, computer);
  timeline_.start(*this, [this] { main(); });
}

void Process::main() {
  timeline_.trace(Detail::events, "starts");
  Transport& transport =
      around_.network.attach(*this, computer, plan_.machines, rank, [this] { reach(Stage::send); });
  const auto scheduler = make_scheduler(timeline_, *this);
  const auto disk = make_disk(volume, computer, std::bind_front(&Process::on_disk_step, this));
  int status = 0;
  {
    Communicator communicator(transport, *scheduler,
                              {.run = 1,
                               .routing = plan_.routing,
                               .timeout = peer_timeout,
                               .progress_timeout = progress_timeout,
                               .launchers = briefing_.launchers});
    try {
      simulate(communicator, *disk);
      status = result->finished ? 0 : 3;
    } catch (const std::exception& error) {
      in_run_ = nullptr;
      status = exit_status_of(error);
      failure = error.what();
      left_at = left_at.value_or(timeline_.now());
      if (const auto* timeout = dynamic_cast<const PeerTimeout*>(&error)) {
        timed_out_on = timeout->ranks;
        timed_out_at = timeline_.now();
      }
    }
  }
  timeline_.trace(Detail::events, "exits with status {} {}", status, failure);
  exit_status = status;
  around_.network.detach(*this, false);
  around_.on_exit(*this);
}

RunOptions Process::run_options() {
  RunOptions options{run_folder, plan_.exchange.placement, around_.model.interval_steps, last_step_,
                     plan_.checkpoints};
  options.needs_final_state = plan_.needs_final_state;
  options.may_recompute = command().may_recompute;
  options.accepts_lost_steps = command().accepts_lost_steps;
  options.id = around_.model.seed;
  options.left_out = plan_.left_out;
  if (around_.model.has_shards && !around_.model.has_racks) {  // Only named racks scatter their slices.
    for (std::size_t place = 0; place < plan_.machines.count() + plan_.left_out.size(); ++place)
      options.racks.push_back(fmt::format("rack{}", place / 2));
  }
  options.record = around_.model.record_policy();
  options.record.calendar = [this] {
    return RecordPolicy::CalendarTime(std::chrono::floor<std::chrono::milliseconds>(timeline_.now()));
  };
  options.witness.address = command().witness;
  options.witness.accepts_missing_disks = command().accepts_missing_disks;
  options.witness.accepts_new_witness = command().accepts_new_witness;
  options.witness.memory = briefing_.memory.get();
  options.witness.open = [this](const std::string& address, std::uint64_t key) {
    return around_.witnesses.open(
        address, key, [this] { reach_witness(); },
        [this, address, key](ByteView content) {
          around_.on_swap(*this, {address, key}, content);
        });
  };
  return options;
}

void Process::simulate(Communicator& communicator, Disk& disk) {
  timeline_.sleep(timeline_.chance().spread(100us, 100ms));  // building the wiring
  Host host(around_.model, communicator, plan_.exchange, *this);
  host_ = &host;
  const RunOptions options = run_options();
  while (true) {
    try {
      in_run_ = &communicator;
      const RunResult outcome = run(host, communicator, disk, options, *this);
      around_.checker.check_result(outcome, last_step_);
      if (plan_.needs_final_state) host.show_state(outcome.last_step);
      if (!outcome.finished && !has_any(communicator, is_asked_to_stop)) {
        timeline_.trace(Detail::events, "has stopped after step {} to move neurons", outcome.last_step);
        reach(Stage::move);
        continue;
      }
      result = outcome;
      left_at = left_at.value_or(timeline_.now());
      in_run_ = nullptr;
      timeline_.trace(Detail::events, "has run to step {}", result->last_step);
      if (result->finished && rank == 0 && !volume->is_spoilt)
        around_.checker.check_durable_record(*volume, is_superseded ? 0 : last_step_);
      reach(Stage::leave);
      return communicator.leave();
    } catch (const EpochEnded&) {  // a successor starts with run(), so all must
    }
  }
}

void Process::kill(bool lost_power) {
  if (!is_alive()) return;
  is_dead = true;
  around_.network.detach(*this, lost_power);
}

std::optional<Liveness> Process::liveness() const {
  if (!is_running() || in_run_ == nullptr) return std::nullopt;
  Liveness liveness = in_run_->liveness();
  around_.checker.check_done_step(liveness);
  return liveness;
}

void Process::reach(Stage stage) {
  around_.on_stage(*this, stage);
  timeline_.obey_faults();
}

void Process::reach_witness() {
  is_at_witness = true;
  around_.on_stage(*this, Stage::rename);
  is_at_witness = false;
  timeline_.obey_faults();
}

bool Process::on_disk_step(DiskStep step, const char* operation, const Path& path) {
  const bool is_sync = step == DiskStep::sync_file || step == DiskStep::sync_folder;
  if (is_sync || timeline_.chance().one_in(2)) {
    timeline_.sleep(timeline_.chance().spread(10us, around_.longest_disk_step));
  }
  reach(stage_of(step));
  const bool needs_room = step == DiskStep::write || step == DiskStep::sync_file;
  const bool fails = (needs_room && timeline_.now() < volume->full_until) ||
                     (step != DiskStep::read && std::exchange(fails_next_write, false));
  has_seen_disk_error |= fails;
  timeline_.trace(fails ? Detail::events : Detail::disk, "{} {}{}", operation, path.native(),
                  fails ? " FAILS" : "");
  return fails;
}

void Process::on_connect() {
  if (epoch != 0) earlier_epochs.push_back(epoch);
  epoch = in_run_->liveness().epoch;
  std::vector<std::string> names;
  for (const Path& file : volume->files_in(checkpoint::record_in(run_folder)))
    names.push_back(file.filename());
  const auto marks = checkpoint::parse_all<checkpoint::Mark>(names);
  mark = marks.empty() ? std::nullopt : std::optional(std::ranges::max(marks));
  resume_floor = around_.checker.resume_floor();
  received_ = 0;
  computed_at.reset();
  intervals_since_request_ = 0;
  timeline_.trace(Detail::events, "joined epoch {:x}", epoch);
  reach(Stage::connect);
  script_.connect(*in_run_);
}

void Process::on_compute(Interval interval) {
  timeline_.trace(Detail::disk, "computes steps {} to {}", interval.first, interval.last);
  around_.checker.check_all_received(epoch, received_before_last_, "a process is two intervals past");
  if (is_asked_to_stop && ++intervals_since_request_ > 1)
    timeline_.fail("stop: a request to stop is ignored");
  script_.reach(interval.last);
  computes_up_to = interval.last;
  computed_at.reset();
  reach(Stage::compute);
  timeline_.sleep(std::exchange(next_compute_delay, {}) + timeline_.chance().up_to(plan_.longest_compute));
  computed_at = timeline_.now();
  reach(Stage::exchange);
}

bool Process::on_idle() {
  if (timeline_.chance().one_in(2)) return false;
  timeline_.sleep(timeline_.chance().spread(1us, 1ms));
  return true;
}

void Process::on_received(Step step) {
  received_before_last_ = std::exchange(received_, step);
  around_.checker.note_received(epoch, rank, plan_.machines.processes(), step);
}

void Process::on_state(Step step, SourceId id, std::uint64_t state) {
  around_.checker.check_state(step, id, state);
}

Digest Process::history(Step step) {
  if (script_.knows(step)) return script_.history(step);
  timeline_.fail(fmt::format("misuse: the history of step {} is asked for, which no log reaches", step));
  return 0;
}

void Process::on_ahead(Step step) {
  timeline_.trace(Detail::events, "simulates ahead after step {}", step);
  around_.checker.check_start(step, resume_floor);
}

void Process::on_start(Step step) {
  timeline_.trace(Detail::events, "goes on after step {}", step);
  started_in = epoch;
  started_after = step;
  reach(Stage::started);
}

void Process::on_saved(Step step) {
  timeline_.trace(rank == 0 ? Detail::events : Detail::disk, "saved step {}", step);
  saved_step = step;
  has_saved_since_start = step > started_after;
  if (has_saved_since_start) around_.checker.check_all_received(epoch, step, "a process reports as saved");
  around_.checker.note_saved(step);
  if (checkpoint::is_kept_step(run_options(), step)) around_.checker.note_kept(step);
  reach(Stage::saved);
}

void Process::on_rollback() {
  timeline_.trace(Detail::events, "rolls back");
  reach(Stage::rollback);
}

void Process::on_notice(const std::string& text) {
  timeline_.trace(Detail::events, "notice: {}", text);
  notices += text + "\n";
}

}  // namespace spikemux::simulation
