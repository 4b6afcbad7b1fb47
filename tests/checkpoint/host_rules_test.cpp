// What a host may do inside run(), and what run() tells it that it may not.
#include <gmock/gmock.h>

#include <numeric>

#include "checkpoint/toy_run.hpp"
#include "spikemux/record.hpp"

namespace spikemux::test {
namespace {

using testing::HasSubstr;

/// One source on each process, no state, and the same portions of samples in each interval.
struct PlainHost final : PortionedSimulation {
  Digest connect() override { return 1; }
  void reset() override {}
  void load(Step /*step*/, ItemReader& /*items*/) override {}
  void save(ItemWriter& items) override { items.add(communicator->rank(), {}); }
  void close() override {}

  Ballot advance(Interval interval, Ballot ballot, std::vector<Spike>& /*record*/) override {
    step = interval.last;
    given = 0;
    const std::uint64_t any = all_reduce(*communicator, Channel::main, {ballot.any}, Reduction::sum)[0];
    const std::uint64_t most = all_reduce(*communicator, Channel::main, {ballot.any}, Reduction::max)[0];
    // Of at most two processes.
    return returns_own_ballot ? ballot : Ballot{static_cast<std::uint32_t>(most | (any - most))};
  }
  bool take_portion(std::vector<Sample>& samples) override {
    if (given == portions.size()) return false;
    for (const SourceId source : portions[given++]) samples.push_back({.step = step, .source = source});
    return given < portions.size();
  }

  bool returns_own_ballot = false;
  std::vector<std::vector<SourceId>> portions;
  Communicator* communicator = nullptr;
  Step step = 0;
  std::size_t given = 0;
};

/// All processes' errors.
std::string errors_of(Rank processes, const std::function<void(PlainHost&)>& set_up) {
  const Scratch folder;
  const std::unique_ptr<Scheduler> scheduler = make_system_scheduler();
  std::vector<std::string> errors(processes);
  run_ranks(make_machines(processes), [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, {});
    PlainHost host;
    host.communicator = &communicator;
    set_up(host);
    RunObserver silent;
    try {
      run(host, communicator, *make_system_disk(),
          {folder.path(),
           Placement::round_robin(processes, processes),
           1,
           10,
           {CheckpointPolicy::When::never}},
          silent);
      communicator.leave();
    } catch (const Error& error) {
      errors[transport.rank()] = error.what();
    }
  });
  return std::accumulate(errors.begin(), errors.end(), std::string());
}

TEST(HostRules, AreKeptByAPlainHost) {
  EXPECT_EQ(errors_of(2, [](PlainHost& host) { host.portions = {{host.communicator->rank()}, {}}; }), "");
}

TEST(HostRules, ABallotInPlaceOfTheTallyIsRefusedBeforeAnyoneVotes) {
  EXPECT_THAT(errors_of(2, [](PlainHost& host) { host.returns_own_ballot = true; }),
              HasSubstr("return the tally"));
}

TEST(HostRules, SamplesWithEqualKeysAreRefused) {
  const auto same_key = HasSubstr("differ only in their value");
  EXPECT_THAT(errors_of(1, [](PlainHost& host) { host.portions = {{7, 8, 7}}; }), same_key);
  EXPECT_THAT(errors_of(1, [](PlainHost& host) { host.portions = {{6, 7}, {7, 8}}; }), same_key);
  EXPECT_THAT(errors_of(2, [](PlainHost& host) { host.portions = {{7}}; }), same_key);
}

TEST(HostRules, StoredSamplesWithEqualKeysAreAllRead) {
  const Scratch folder;
  const auto disk = make_system_disk();
  const std::vector<Sample> samples(200'000, {.step = 1});
  RecordWriter writer(*disk, folder.path());
  writer.add({}, samples);
  writer.finish(1);
  EXPECT_EQ(read_samples(folder.path()).size(), samples.size());
}

using HostChannels = ToyRun;

TEST_F(HostChannels, AreAllFreeUnderRun) {
  after_interval = [](Communicator& communicator, Step step) {
    for (const Channel channel : {Channel::checkpoint, Channel::record}) {
      EXPECT_THAT(all_reduce(communicator, channel, {step}, Reduction::sum), testing::ElementsAre(3 * step));
    }
  };
  finish(3, 2, 400);
}

}  // namespace
}  // namespace spikemux::test
