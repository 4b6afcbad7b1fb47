// The loop of calls that docs/builders/embedding.md prints.
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

using testing::ElementsAre;

class GuideLoop : public ToyRun {
 protected:
  /// The steps that one start of the program reports. It is asked to stop from `stop` on.
  std::vector<Step> start(Step stop) {
    struct Stopper final : RunObserver {
      void on_interval(Interval interval) override { reached = interval.last; }
      bool stop_requested() override { return reached >= stop; }
      Step reached = 0;
      Step stop = 0;
    } observer;
    observer.stop = stop;
    std::vector<Step> reported;
    const auto report = [&](const RunResult& result) { reported.push_back(result.last_step); };
    run_ranks(make_machines(1, 1), [&](Transport& transport) {
      Communicator communicator(transport, scheduler, {});
      RunOptions options{folder(), placement_for(1), model.interval_steps};
      Toy simulation(model, options.placement, &communicator);
      const std::vector<Step> steps = {20, 40, 60, 80, 100, 120};
#include "guide_loop.inc"
      communicator.leave();
    });
    return reported;
  }
};

TEST_F(GuideLoop, EndsAtAStopAndMakesTheOtherCallsInTheNextStart) {
  EXPECT_THAT(start(45), ElementsAre(20, 40));
  EXPECT_THAT(start(max_step), ElementsAre(60, 80, 100, 120));
}

}  // namespace
}  // namespace spikemux::test
