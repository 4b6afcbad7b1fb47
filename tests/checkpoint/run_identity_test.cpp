// Every file names its run, so that of two runs of one model neither takes the other's.
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class RunIdentity : public ToyRun {
 protected:
  /// Leaves the run with the id 1 in the folder 1, and goes on with the one with the id 2 in the folder 2.
  void finish_two_runs() {
    for (const unsigned run : {1U, 2U}) {
      id = run;
      folder_of = [run](Machine) { return run; };
      finish(2, 1, 80 - 20 * run);
    }
  }

  Path other() const { return scratch.path() / "1"; }
};

TEST_F(RunIdentity, AnotherIdIsRefusedAndNoneIsNeeded) {
  id = 7;
  finish(2, 2, 40);
  EXPECT_EQ(stored_run(disk, folder(1)).value().id, 7U);
  id = 8;
  for (const Step last_step : {20U, 60U}) {
    for (const Outcome& outcome : run_all(2, 2, last_step)) {
      EXPECT_EQ(outcome.status, 2);
      EXPECT_THAT(outcome.error, HasSubstr("another run of this model"));
    }
  }
  id = 0;
  EXPECT_EQ(finish(2, 2, 60).result.first_step, 40U);
  id = 7;
  EXPECT_EQ(finish(2, 2, 80).result.first_step, 60U);
}

TEST_F(RunIdentity, OneFileOfAnotherRunIsRefusedWhateverItsKind) {
  finish_two_runs();
  for (const char* kind : {".spikes", ".ended", ".state"}) {
    SCOPED_TRACE(kind);
    const Path file = files_in(other(), kind).back();
    const Path stray = folder() / file.lexically_relative(other());
    fs::create_directories(stray.parent_path());
    if (stray.extension() == ".ended") fs::rename(files_in(folder(), kind).at(0), scratch.path() / "mark");
    fs::copy(file, stray);
    EXPECT_THROW(stored_run(disk, folder()), InputError);
    EXPECT_THAT(run_all(2, 1, 80)[0].status, 2);
    if (stray.extension() != ".state") {
      EXPECT_THROW(read_record(folder()), InputError);
    }
    EXPECT_TRUE(fs::remove(stray));
  }
}

TEST_F(RunIdentity, EachFileOfABranchNamesItsOrigin) {
  finish(2, 1, 40);
  const Origin origin = origin_in(disk, folder());
  origin_on = [origin](Machine) { return Origin{.folder = origin.folder, .changes = 9}; };
  folder_of = [](Machine) { return 1; };
  id = 5;
  finish(2, 1, 60);
  for (const char* kind : {".spikes", ".ended", ".state"}) {
    SCOPED_TRACE(kind);
    const Path file = files_in(folder(), kind).back();
    const Path alone = scratch.path() / kind / file.lexically_relative(folder());
    fs::create_directories(alone.parent_path());
    fs::copy(file, alone);
    const StoredRun run = stored_run(disk, scratch.path() / kind).value();
    EXPECT_EQ(run.id, 5U);
    EXPECT_EQ(run.origin, (Origin{{}, 40, origin.model, 9}));
    EXPECT_EQ(run.digest, model_of_files(disk, folder()));
  }
}

TEST(SampleDigest, DependsOnEveryMember) {
  const Sample sample = {5, 6, 7, 8, 0.0};
  for (const Sample& changed : std::initializer_list<Sample>{{7, 6, 5, 8, 0.0},
                                                             {5, 8, 7, 6, 0.0},
                                                             {4, 6, 7, 8, 0.0},
                                                             {5, 7, 7, 8, 0.0},
                                                             {5, 6, 8, 8, 0.0},
                                                             {5, 6, 7, 9, 0.0},
                                                             {5, 6, 7, 8, -0.0}})
    EXPECT_NE(digest_of(changed), digest_of(sample));
  // Two sources swap their values.
  EXPECT_NE(digest_of(Sample{1, 0, 1, 0, 1.0}) + digest_of(Sample{1, 0, 2, 0, 2.0}),
            digest_of(Sample{1, 0, 1, 0, 2.0}) + digest_of(Sample{1, 0, 2, 0, 1.0}));
}

}  // namespace
}  // namespace spikemux::test
