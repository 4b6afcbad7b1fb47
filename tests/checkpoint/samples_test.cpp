#include "checkpoint/record/sample_packer.hpp"
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

using Samples = ToyRun;

TEST_F(Samples, OfOneStepMayTakeSeveralRoundsOfCollecting) {
  model.crowded_step = 20;
  finish(3, 2, 30);
  std::filesystem::remove_all(folder(0));  // The other keeper's segment must restore them.
  finish(2, 2, 45);
}

TEST_F(Samples, OfOneStepMayFillManyBlocksOfALoneProcess) {
  model = {.sources = 9, .crowded_step = 20};
  finish(1, 1, 30);
}

TEST_F(Samples, InPortionsThatAreOutOfOrderAreRefused) {
  Toy toy({}, Placement::round_robin(101, 1), nullptr);
  std::vector<Spike> record;
  toy.advance({1, 5}, {}, record);
  checkpoint::SamplePacker packer;
  EXPECT_THROW(packer.take_from(toy, {6, 10}), UsageError);
  packer.take_from(toy, {1, 5});
  EXPECT_THROW(packer.take_from(toy, {1, 5}), UsageError);
}

}  // namespace
}  // namespace spikemux::test
