// A host that leaves a call out gets the right record or a UsageError.
#include <gmock/gmock.h>

#include "checkpoint/scratch.hpp"
#include "checkpoint/toy.hpp"
#include "spikemux/input_sums.hpp"
#include "spikemux/run.hpp"
#include "spikemux/sorted_dispatcher.hpp"
#include "support/local_network.hpp"

namespace spikemux::test {
namespace {

constexpr SourceId neurons = 40;
constexpr Step min_delay = 3;
constexpr Step last_step = 200;

enum class Omission { none, deliver, ballot, restart_after, appending };

struct Plan {
  bool by_deadline = true;
  Omission omission = Omission::none;
  Step stop_after = max_step;
  Step end_epoch_after = max_step;
  Step sudden_end = max_step;  ///< The host learns of it in the interval that ends there.
  bool learns_late = false;    ///< Only after its deliveries.
  CheckpointPolicy checkpoints = {CheckpointPolicy::When::periodic, 30};
  SortedDispatcher::Then then = SortedDispatcher::Then::next_interval;
};

/// All to all, and each spike depends on all earlier input. It never calls deliver_waiting or drop_waiting.
class Host final : public Simulation, public RunObserver {
 public:
  Host(Communicator& communicator, const Plan& plan)
      : communicator_(communicator),
        plan_(plan),
        exchange_(communicator, *workers_,
                  {.placement = Placement::round_robin(neurons, 1), .storage = Storage::sorted}),
        dispatcher_(exchange_, min_delay) {
    dispatcher_.index(
        0, 0, Slot{neurons} * neurons, [](Slot slot) { return slot / neurons; },
        plan.by_deadline ? SortedDispatcher::DelayOf(delay_of) : nullptr);
    exchange_.finish();
  }

  Digest connect() override {
    exchange_.connect();
    return 1;
  }
  void reset() override {
    states_ = {};
    input_.restart_after(0);
  }
  void load(Step step, ItemReader& items) override {
    end_ = max_step;
    if (plan_.omission != Omission::restart_after) input_.restart_after(step);
    for (SourceId id = 0; id < neurons; ++id) {
      Bytes item;
      items.read(id, item);
      ByteReader in(item);
      states_[id] = in.get<Digest>();
      input_.load(id, in);
    }
  }
  void save(ItemWriter& items) override {
    for (SourceId id = 0; id < neurons; ++id) {
      Bytes item;
      ByteWriter out(item);
      out.put(states_[id]);
      input_.save(id, out);
      items.add(id, item);
    }
  }
  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override {
    if (plan_.omission == Omission::deliver && step_ > 0) deliver();
    const std::vector<Spike> fired = update(interval);
    if (plan_.omission == Omission::appending) {
      record = fired;
    } else {
      record.insert(record.end(), fired.begin(), fired.end());
    }
    if (interval.last == plan_.sudden_end && !plan_.learns_late) end_ = interval.last;
    const Ballot tally =
        exchange_.exchange(interval, fired, plan_.omission == Omission::ballot ? Ballot() : ballot);
    if (plan_.omission != Omission::deliver) deliver();
    if (interval.last == plan_.sudden_end) end_ = interval.last;
    return tally;
  }
  void take_samples(std::vector<Sample>& samples) override {
    samples.push_back({.step = exchange_.interval().last, .value = static_cast<double>(deliveries_)});
  }
  void close() override { exchange_.close(); }
  Step last_step() const override { return end_; }

  void on_interval(Interval interval) override {
    step_ = interval.last;
    if (step_ <= plan_.end_epoch_after) return;
    plan_.end_epoch_after = max_step;
    communicator_.end_epoch();
  }
  bool stop_requested() override { return step_ > plan_.stop_after; }

 private:
  static Step delay_of(Slot slot) { return min_delay + slot % neurons / 4; }

  std::vector<Spike> update(Interval interval) {
    std::vector<Spike> fired;
    input_.take(interval, [&](std::span<const InputSums::Arrived> arrived) {
      for (Step step = interval.first; step <= interval.last; ++step) {
        for (SourceId id = 0; id < neurons; ++id) {
          states_[id] =
              mix(states_[id] + id + static_cast<Digest>(arrived[step - interval.first].excitatory(id)) + 1);
          if (states_[id] % 8 == 0) fired.push_back({step, id});
        }
      }
    });
    return fired;
  }

  void deliver() {
    dispatcher_.deliver(
        0,
        [&](SynapseType, std::span<const RowSpike> rows) {
          for (const RowSpike& row : rows) {
            deliveries_ += row.count;
            for (Slot slot = row.first; slot < row.first + row.count; ++slot)
              input_.add({static_cast<std::uint32_t>(slot % neurons), row.step + delay_of(slot), 1});
          }
        },
        plan_.then);
  }

  Communicator& communicator_;
  Plan plan_;
  std::unique_ptr<Workers> workers_ = make_thread_pool(1);
  Exchange exchange_;
  SortedDispatcher dispatcher_;
  std::array<Digest, neurons> states_{};
  Step step_ = 0;
  Step end_ = max_step;
  std::uint64_t deliveries_ = 0;  // stands for the synapses' state, in a run that loads nothing
  InputSums input_{neurons, 15, {.small = 1, .large = 1}};
};

RunResult run_host(const Scratch& folder, const Plan& plan, Step steps = last_step) {
  RunResult result;
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  run_ranks(make_machines(1), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {});
    Host host(communicator, plan);
    result =
        run(host, communicator, *make_system_disk(),
            {folder.path(), Placement::round_robin(neurons, 1), min_delay, steps, plan.checkpoints}, host);
    communicator.leave();
  });
  return result;
}

Digest right_record() { return run_host({}, {.by_deadline = false}).record_digest; }

TEST(ForgetfulHost, ResumesFromTheEndOfAShorterRun) {
  const Scratch folder;
  run_host(folder, {}, 100);
  const RunResult result = run_host(folder, {});
  EXPECT_EQ(result.first_step, 100U);
  EXPECT_EQ(result.record_digest, right_record());
}

TEST(ForgetfulHost, LosesNoSpikesByAssigningThemToTheRecord) {
  EXPECT_EQ(run_host({}, {.omission = Omission::appending}).record_digest, right_record());
}

TEST(ForgetfulHost, FinishesAtASuddenEndWhileDeliveriesAreWaiting) {
  ASSERT_EQ(run_host({}, {.sudden_end = 99, .then = SortedDispatcher::Then::anything}).last_saved_step, 99U);
  for (const bool learns_late : {false, true}) {
    const Scratch folder;
    const RunResult result = run_host(folder, {.sudden_end = 99, .learns_late = learns_late});
    EXPECT_EQ(result.last_saved_step, 99U);
    EXPECT_EQ(result.recoveries, learns_late ? 1U : 0U);
    EXPECT_EQ(run_host(folder, {}).record_digest, right_record());
  }
}

TEST(ForgetfulHost, ResumesFromAStop) {
  const Scratch folder;
  EXPECT_FALSE(run_host(folder, {.stop_after = 40, .checkpoints = {}}).finished);
  EXPECT_EQ(run_host(folder, {}).record_digest, right_record());
}

TEST(ForgetfulHost, GoesBackWhileDeliveriesAreWaiting) {
  for (const Step step : {10U, 100U}) {
    const RunResult result = run_host({}, {.end_epoch_after = step});
    EXPECT_EQ(result.recoveries, 1U);
    EXPECT_EQ(result.record_digest, right_record());
  }
}

TEST(ForgetfulHost, SamplesItsSynapsesRightlyUnlessItHasLetDeliveriesWait) {
  const auto samples_of = [](const Plan& plan) {
    const Scratch folder;
    run_host(folder, plan);
    return read_samples(folder.path());
  };
  const std::vector<Sample> right = samples_of({.by_deadline = false});
  EXPECT_TRUE(samples_of({.then = SortedDispatcher::Then::anything}) == right);
  EXPECT_FALSE(samples_of({.then = SortedDispatcher::Then::next_interval}) == right);
}

TEST(ForgetfulHost, LosesNoSamplesToAWrapperThatAsksForNoMore) {
  struct Wrapper final : Simulation {
    Digest connect() override { return toy.connect(); }
    void reset() override { toy.reset(); }
    void load(Step step, ItemReader& items) override { toy.load(step, items); }
    void save(ItemWriter& items) override { toy.save(items); }
    Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& record) override {
      return toy.advance(interval, ballot, record);
    }
    void take_samples(std::vector<Sample>& samples) override { toy.take_samples(samples); }
    void close() override { toy.close(); }

    ToyModel model{.sources = 3, .crowded_step = 5};
    Placement placement = Placement::round_robin(model.sources, 1);
    Toy toy{model, placement, nullptr};
  } host;
  const Scratch folder;
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  run_ranks(make_machines(1), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {});
    RunObserver silent;
    run(host, communicator, *make_system_disk(), {folder.path(), host.placement, 5, 10}, silent);
  });
  EXPECT_TRUE(read_samples(folder.path()) == simulate_plainly(host.model, 10).samples);
}

TEST(ForgetfulHost, IsToldIfARunOfAnotherSimulationDropsWhatWaitsInItsOwnLoop) {
  const Scratch folder;
  run_host(folder, {});
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  run_ranks(make_machines(1), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {});
    communicator.join();
    Host own(communicator, {}), other(communicator, {});
    std::vector<Spike> record;
    own.connect();
    own.reset();
    own.advance({1, 3}, {}, record);
    run(other, communicator, *make_system_disk(),
        {folder.path(), Placement::round_robin(neurons, 1), min_delay, last_step}, other);
    own.connect();
    EXPECT_THAT(
        [&] {
          own.advance({4, 6}, {}, record);
        },
        testing::ThrowsMessage<UsageError>(testing::HasSubstr("were waiting at the join()")));
  });
}

TEST(ForgetfulHost, IsToldWhatTheLibraryCannotDoForIt) {
  const auto expect_refused = [](const Plan& plan, const std::string& text) {
    EXPECT_THAT([&] { run_host({}, plan); }, testing::ThrowsMessage<UsageError>(testing::HasSubstr(text)));
  };
  expect_refused({.omission = Omission::deliver}, "deliver() before the state is saved");
  expect_refused({.omission = Omission::ballot, .stop_after = 40}, "ballot");
  expect_refused({.omission = Omission::restart_after, .end_epoch_after = 100}, "restart_after()");
}

}  // namespace
}  // namespace spikemux::test
