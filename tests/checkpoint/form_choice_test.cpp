// Which checkpoints are brief, by what they cost.
#include "checkpoint/form_choice.hpp"

#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

using namespace std::chrono_literals;
using checkpoint::FormChoice;
using enum FormChoice::Form;

/// Only its size is asked.
struct SizedHost final : Replayer {
  std::uint64_t replayable_bytes() const override { return bytes; }
  std::span<const Spike> fired() const override { return {}; }
  void save_brief(ItemWriter& /*items*/) override { FAIL(); }
  void replay(const Past& /*past*/) override { FAIL(); }
  void load_brief(Step /*step*/, ItemReader& /*items*/) override { FAIL(); }
  void make_whole(ItemReader& /*brief*/, ItemWriter& /*whole*/) override { FAIL(); }

  std::uint64_t bytes = 0;
};

/// One process, which takes itself for one of two sites.
class Forms : public testing::Test {
 protected:
  Forms() { communicator.join(); }

  void begin(std::uint64_t megabytes, Duration replay = {}) {
    host.bytes = megabytes * 1'000'000;
    choice.emplace(context, policy, host, checkpoint::StartingPoint{.replay = replay});
  }

  FormChoice::Form after(Duration time, bool ends_run = false, bool is_storing_base = false) {
    scheduler.skip(time);
    return choice->choose(++step, log, ends_run, is_storing_base);
  }

  LocalNetwork network{make_machines(1)};
  std::unique_ptr<Transport> transport = network.attach(0);
  SkippingScheduler scheduler;
  Communicator communicator{*transport, scheduler, {}};
  std::unique_ptr<Disk> disk = make_system_disk();
  checkpoint::Context context{communicator,       *disk, "unused", Placement::round_robin(1, 1), 1, 0,
                              make_machines(2, 2)};
  CheckpointPolicy policy;
  SizedHost host;
  checkpoint::SpikeLog log{context.placement, 0, 0};
  std::optional<FormChoice> choice;
  Step step = 0;
};

TEST_F(Forms, AreWholeWhileThatIsCheap) {
  begin(10);
  EXPECT_FALSE(checkpoint::needs_log(context, policy, &host));
  begin(100);
  EXPECT_TRUE(checkpoint::needs_log(context, policy, &host));
  EXPECT_EQ(after(9s), whole);
  choice->on_whole(2s, 3s);
  EXPECT_EQ(after(9s), brief);
}

TEST_F(Forms, AreWholeNowAndThenUnlessCopyingIsSlow) {
  begin(900);
  EXPECT_EQ(after(50s), brief);
  EXPECT_EQ(after(50s), whole);
  choice->on_whole(4s, 30s);
  EXPECT_EQ(after(150s), brief);
  EXPECT_EQ(after(60s), brief_and_base);
}

TEST_F(Forms, CountABaseOnlyOnceItIsStored) {
  begin(7000, 60s);
  EXPECT_EQ(after(9s), brief_and_base);
  EXPECT_EQ(after(1h, false, true), brief);
  EXPECT_EQ(choice->base(), std::nullopt);
  EXPECT_EQ(after(9s, true), brief);
  EXPECT_EQ(choice->base(), context.id_at(1));
}

// Retention removes a base once a later checkpoint names another one, or none.
TEST_F(Forms, NameABaseOnceAlsoIfOnlyWholeCheckpointsFollow) {
  begin(7000, 60s);
  EXPECT_EQ(after(9s), brief_and_base);
  choice->on_base(100ms);
  EXPECT_EQ(after(9s, false, true), whole);
  EXPECT_EQ(choice->base(), std::nullopt);
  EXPECT_EQ(after(9s), whole);
  EXPECT_EQ(choice->base(), context.id_at(1));
  EXPECT_EQ(after(9s), whole);
  EXPECT_EQ(choice->base(), std::nullopt);
}

TEST_F(Forms, DropABaseFromBeforeTheAnchor) {
  begin(7000, 60s);
  EXPECT_EQ(after(9s), brief_and_base);
  EXPECT_EQ(after(9s), brief);
  EXPECT_EQ(choice->base(), context.id_at(1));
  log = checkpoint::SpikeLog(context.placement, 0, step);
  EXPECT_EQ(after(9s), brief);
  EXPECT_EQ(choice->base(), std::nullopt);
}

TEST_F(Forms, NeedNoBaseAfterARecoveryThatStoredAWholeCheckpoint) {
  host.bytes = 7'000'000'000;
  const auto first_form = [&](std::optional<Step> anchor) {
    step = 1000;
    choice.emplace(context, policy, host,
                   checkpoint::StartingPoint{
                       .step = step,
                       .checkpoint = checkpoint::SavedCheckpoint{context.id_at(step), anchor.has_value()},
                       .replayed_steps = step,
                       .replay = 60s});
    return after(9s);
  };
  for (const Step base_period : {0, 600}) {
    policy.base_period = base_period;
    EXPECT_EQ(first_form(0), brief_and_base);
    EXPECT_EQ(first_form(std::nullopt), brief);
  }
}

TEST_F(Forms, BeginALongLogAnewButNotAtTheEnd) {
  policy.replayable = CheckpointPolicy::Replayable::replayed;
  policy.base_period = max_step;
  begin(32);
  log.add(std::vector<Spike>(1'900'000, {1, 0}));
  EXPECT_EQ(after(9s), brief);
  log.add(std::vector<Spike>(200'000, {2, 0}));
  EXPECT_EQ(after(9s, true), brief);
  EXPECT_EQ(after(9s), whole);
}

}  // namespace
}  // namespace spikemux::test
