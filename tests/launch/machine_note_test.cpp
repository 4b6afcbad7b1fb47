#include "launch/folder/checks/machine_note.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <thread>

#include "launch/folder.hpp"

namespace spikemux::launch {
namespace {

/// For the calling thread, so that no other test loses its notes.
bool gets_own_memory() {
  return unshare(CLONE_NEWNS) == 0 && mount("none", "/", "none", MS_REC | MS_PRIVATE, nullptr) == 0 &&
         mount("tmpfs", "/dev/shm", "tmpfs", 0, nullptr) == 0;
}

TEST(MachineNotes, OfOtherRunsDoNotDisplaceABarredSecret) {
  std::jthread([] {
    if (!gets_own_memory()) GTEST_SKIP() << "it takes a mount namespace";
    const TestFolder folder;
    const HostOptions host_options{"a,b", 0, "secret"};
    const MachineNote note(folder.path(), host_options, 1);
    note.write_meeting({.id = 7, .epoch = 1});
    note.write(1, 1);
    note.bar({5});
    for (int other = 0; other < 4095; ++other)
      std::ofstream(fmt::format("/dev/shm/spikemux-vote-{}", other)) << "of another run";
    MachineNote(folder.path(), host_options, 2).write(1, 1);
    EXPECT_FALSE(note.recall(1).is_folder_current);
    EXPECT_TRUE(note.has_barred({5}, 7));
    EXPECT_FALSE(note.has_barred({5}, 8));
    EXPECT_FALSE(note.has_barred({6}, 7));
  }).join();
}

}  // namespace
}  // namespace spikemux::launch
