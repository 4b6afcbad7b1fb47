// Runs the toy host on several ranks and machines in one test process.
#pragma once

#include <gmock/gmock.h>

#include <atomic>

#include "checkpoint/scratch.hpp"
#include "checkpoint/toy.hpp"
#include "checkpoint/watched_disk.hpp"
#include "spikemux/take_in.hpp"
#include "support/local_network.hpp"

namespace spikemux::test {

/// What one rank saw of one call of run().
struct Outcome {
  RunResult result;
  int status = 0;
  std::string error;
  std::vector<Step> starts;
  std::vector<Step> saved;
  std::vector<Interval> intervals;
  std::string notices;  // but for those of the witness
  std::string about_witness;
};

/// The system's scheduler, with a clock for run() that a test can move ahead.
class SkippingScheduler final : public Scheduler {
 public:
  void skip(Duration duration) { skipped_ns_ += duration.count(); }

  TimePoint now() override { return system_->now() + Duration(skipped_ns_); }
  void sleep(Duration duration) override { system_->sleep(duration); }
  std::unique_ptr<Task> spawn(std::function<void()> body) override { return system_->spawn(std::move(body)); }
  std::unique_ptr<Signal> make_signal() override { return system_->make_signal(); }
  std::uint64_t random() override { return system_->random(); }

 private:
  std::unique_ptr<Scheduler> system_ = make_system_scheduler();
  std::atomic<std::int64_t> skipped_ns_ = 0;
};

class ToyRun : public testing::Test {
 protected:
  using When = CheckpointPolicy::When;

  Path folder(Machine machine = 0) const { return scratch.path() / std::to_string(folder_of(machine)); }

  /// By rank.
  std::vector<Outcome> run_all(Rank processes, Machine machines, Step last_step) {
    std::vector<Outcome> outcomes(processes);
    run_ranks(names.empty() ? make_machines(processes, machines) : Machines::in_blocks(names, processes),
              [&](Transport& transport) { run_rank(transport, last_step, outcomes[transport.rank()]); });
    return outcomes;
  }

  /// Expects all ranks to end with the right counts, and machine 0 with the right record. Gives rank 0's.
  Outcome finish(Rank processes, Machine machines, Step last_step) {
    const std::vector<Outcome> outcomes = run_all(processes, machines, last_step);
    const Expected expected = simulate_plainly(model, last_step);
    Digest sample_digest = 0;
    for (const Sample& sample : expected.samples) sample_digest += digest_of(sample);
    for (const Outcome& outcome : outcomes) {
      EXPECT_EQ(outcome.error, "");
      EXPECT_TRUE(outcome.result.finished);
      EXPECT_EQ(outcome.result.recorded_spikes, expected.record.size());
      EXPECT_EQ(outcome.result.record_digest, expected.record_digest);
      EXPECT_EQ(outcome.result.sample_digest, sample_digest);
      if (last_step > 0) {
        EXPECT_EQ(outcome.result.totals, expected.totals);
      }
      EXPECT_EQ(outcome.result.recoveries, outcomes[0].result.recoveries);
      if (outcome.error.empty()) {
        EXPECT_EQ(outcome.starts.back(), outcomes[0].starts.back());
      }
    }
    EXPECT_TRUE(read_record(folder()) == expected.record);
    EXPECT_TRUE(read_samples(folder()) == expected.samples);
    return outcomes[0];
  }

  /// Such a run recomputes what is lost on the disks of its own list without being told to.
  void do_without_witness() { witness = {.accepts_missing_disks = true}; }

  /// The checkpoints' folders on a machine, oldest first.
  std::vector<Path> checkpoints(Machine machine = 0) const {
    std::vector<Path> folders;
    for (const std::string& name : disk.list(folder(machine) / "checkpoints")) {
      if (name != "bases" && name != "copies" && name != "kept")
        folders.push_back(folder(machine) / "checkpoints" / name);
    }
    return folders;
  }

  Scratch scratch;
  ToyModel model;
  std::vector<std::string> names;  // of the machines, unless any will do
  std::vector<LeftOutMachine> left_out;
  std::vector<std::string> named_racks;
  std::optional<std::uint64_t> disk_budget;
  RecordPolicy record_policy;
  CheckpointPolicy policy = {When::periodic, 20};
  SkippingScheduler scheduler;
  std::function<unsigned(Machine)> folder_of = [](Machine machine) { return machine; };
  std::function<Placement(Rank)> placement_for = [this](Rank processes) {
    return Placement::round_robin(model.sources, processes);
  };
  std::function<std::optional<Origin>(Machine)> origin_on = [](Machine) { return std::nullopt; };
  WitnessOptions witness = {.candidates = {scratch.path()}};
  Duration progress_timeout = CommunicatorOptions().progress_timeout;
  bool accepts_lost_steps = false;
  std::uint64_t id = 0;
  bool needs_final_state = false;  // as for the program
  std::function<void(Communicator&, Step)> after_interval = [](Communicator&, Step) {};
  std::function<void(Communicator&)> before_run = [](Communicator&) {};
  std::function<void(Rank)> before_load = [](Rank) {};
  std::function<void(SourceId, Slices)> on_shortcut = [](SourceId, Slices) {};
  std::function<bool(Rank, Step)> wants_stop = [](Rank, Step) { return false; };
  std::function<void(const std::string&)> on_witness_away = [](const std::string&) {};
  WatchedDisk::Hook before_disk = [](std::string_view, const Path&) {};
  mutable WatchedDisk disk{
      [this](std::string_view operation, const Path& path) { before_disk(operation, path); }};

 private:
  class Observer final : public RunObserver {
   public:
    Observer(ToyRun& test, Communicator& communicator, Outcome& outcome)
        : test_(test), communicator_(communicator), outcome_(outcome) {}

    void on_start(Step step) override { outcome_.starts.push_back(step_ = step); }
    void on_saved(Step step) override { outcome_.saved.push_back(step); }
    void on_notice(const std::string& text) override {
      const bool is_of_witness =
          text.starts_with("the run's witness is") || text.starts_with("the run has no witness");
      (is_of_witness ? outcome_.about_witness : outcome_.notices) += text + "\n";
    }
    void on_witness_away(const std::string& why) override { test_.on_witness_away(why); }
    bool stop_requested() override { return test_.wants_stop(communicator_.rank(), step_); }
    void on_interval(Interval interval) override {
      outcome_.intervals.push_back(interval);
      test_.after_interval(communicator_, step_ = interval.last);
    }

   private:
    ToyRun& test_;
    Communicator& communicator_;
    Outcome& outcome_;
    Step step_ = 0;
  };

  static bool leaves(Communicator& communicator) {
    try {
      communicator.leave();
    } catch (const EpochEnded&) {
      return false;
    }
    return true;
  }

  void run_rank(Transport& transport, Step last_step, Outcome& outcome) {
    Communicator communicator(transport, scheduler, {.progress_timeout = progress_timeout});
    const Rank rank = communicator.rank();
    RunOptions options{folder(communicator.machines().of(rank)),
                       placement_for(communicator.size()),
                       model.interval_steps,
                       last_step,
                       policy,
                       origin_on(communicator.machines().of(rank)),
                       true,
                       model.seed,
                       accepts_lost_steps,
                       needs_final_state,
                       witness,
                       id};
    options.left_out = left_out;
    options.racks = named_racks;
    options.disk_budget = disk_budget;
    options.record = record_policy;
    Toy toy(model, options.placement, &communicator);
    toy.before_load = [&] { before_load(rank); };
    toy.on_shortcut = on_shortcut;
    Observer observer(*this, communicator, outcome);
    before_run(communicator);
    try {
      do {
        outcome.result = run(toy, communicator, disk, options, observer);
      } while (!leaves(communicator));
    } catch (const std::exception& error) {
      outcome.status = exit_status_of(error);
      outcome.error = error.what();
    }
  }
};

}  // namespace spikemux::test
