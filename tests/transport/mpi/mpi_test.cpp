// Runs on every rank of an MPI job of at least three.
#include <dlfcn.h>

#include "spikemux/mpi_session.hpp"
#include "spikemux/mpi_transport.hpp"
#include "transport/conformance.hpp"
#include "transport/mpi/thread_level.hpp"

namespace spikemux::test {
namespace {

class Conformance : public testing::TestWithParam<Scenario> {};

TEST_P(Conformance, Mpi) { GetParam().run(*make_mpi_transport(MPI_COMM_WORLD)); }

INSTANTIATE_TEST_SUITE_P(Every, Conformance, testing::ValuesIn(scenarios), testing::PrintToStringParamName());

TEST(Mpi, TakesRanksFromTheGivenCommunicator) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm reversed = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
  const auto transport = make_mpi_transport(reversed);
  MPI_Comm_free(&reversed);
  EXPECT_EQ(transport->rank(), size - 1 - rank);
  EXPECT_EQ(transport->machines().processes(), size);
  EXPECT_EQ(transport->machines().count(), 1);
  EXPECT_FALSE(transport->machines().name(0).empty());
  parts_are_concatenated(*transport);
  EXPECT_THROW(make_mpi_transport(MPI_COMM_NULL), UsageError);
}

TEST(Mpi, UnreadMessagesReachNeitherTheHostNorTheNextTransport) {
  {
    const auto first = make_mpi_transport(MPI_COMM_WORLD);
    for (const Rank peer : others(*first)) {
      for (int i = 0; i < 40; ++i) send(*first, peer, pattern(i % 8 == 0 ? max_message_bytes : 9, i));
    }
    int found = 0;
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    EXPECT_EQ(found, 0);
  }
  an_idle_wait_lasts(*make_mpi_transport(MPI_COMM_WORLD));
}

TEST(Mpi, ARankThatMakesNoProgressHoldsUpNoOther) {
  const auto transport = make_mpi_transport(MPI_COMM_WORLD);
  const Rank rank = transport->rank();
  for (const Rank peer : others(*transport)) send(*transport, peer, pattern(max_message_bytes, rank));
  Mailbox mailbox;
  if (rank == 0) std::this_thread::sleep_for(1s);
  if (rank == 1 || rank == 2) {
    EXPECT_TRUE(mailbox.await(*transport, 3 - rank, 1));
    EXPECT_GT(transport->backlog(0), 0);
  }
  for (const Rank peer : others(*transport)) EXPECT_TRUE(mailbox.await(*transport, peer, 1));
}

bool is_refused() {
  try {
    make_mpi_transport(MPI_COMM_WORLD);
    return false;
  } catch (const UsageError&) {
    return true;
  }
}

/// MPI starts only once in a process, so this has a job of its own.
bool misuse_of_mpi_is_refused() {
  const bool before_start = is_refused();
  int level = MPI_THREAD_SINGLE;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_FUNNELED, &level);
  const bool by_level = is_refused() == (level < MPI_THREAD_SERIALIZED);
  MPI_Finalize();
  return before_start && by_level && is_refused();
}

std::atomic<bool> probes_linger = false;
std::atomic<bool> is_probing = false;

/// The verdict is that of MPI_Abort below.
[[noreturn]] void abort_while_another_thread_polls(const MpiSession& session) {
  const auto transport = session.make_transport();
  probes_linger = true;
  Mailbox mailbox;
  const std::jthread poller([&] { transport->poll(mailbox); });
  while (!is_probing) std::this_thread::yield();
  session.abort(0);
}

TEST(ThreadLevel, IsRaisedForTheVersionsOfOpenMpiThatHideThreads) {
  for (const std::string version : {"3.1.6", "4.0.7", "4.1.4", "4.1.6", "4.1.7a1", "5.0.0rc9", "5.0.3"}) {
    EXPECT_TRUE(hides_threads_from_ucx("Open MPI v" + version + ", package: Open MPI")) << version;
  }
  for (const std::string version : {"4.1.7", "4.1.10", "4.1.9a1", "5.0.4", "5.1.0", "6.0.0"}) {
    EXPECT_FALSE(hides_threads_from_ucx("Open MPI v" + version + ", package: Open MPI")) << version;
  }
  EXPECT_FALSE(hides_threads_from_ucx("MPICH Version:\t4.0.2"));
  int level = MPI_THREAD_SINGLE;
  MPI_Query_thread(&level);
  EXPECT_GE(level, mpi_thread_level());
}

/// A host that asks for MPI_THREAD_SERIALIZED is refused just if that is unsafe.
bool serialized_level_is_refused_only_with_ucx() {
  int level = MPI_THREAD_SINGLE;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_SERIALIZED, &level);
  const auto is_refused = [] {
    try {
      return !make_mpi_transport(MPI_COMM_WORLD);
    } catch (const UsageError&) {
      return true;
    }
  };
  const auto is_right_with = [&](const void* ucx) {
    return is_refused() == (ucx != nullptr && level < mpi_thread_level());
  };
  const bool is_right = is_right_with(dlopen("libucp.so.0", RTLD_LAZY | RTLD_NOLOAD)) &&
                        is_right_with(dlopen("libucp.so.0", RTLD_LAZY));
  MPI_Finalize();
  return is_right;
}

}  // namespace
}  // namespace spikemux::test

// MPI's profiling interface lets a program stand in for any call.

int MPI_Improbe(int source, int tag, MPI_Comm comm, int* flag, MPI_Message* message, MPI_Status* status) {
  spikemux::test::is_probing = true;
  if (spikemux::test::probes_linger) std::this_thread::sleep_for(std::chrono::milliseconds(300));
  const int result = PMPI_Improbe(source, tag, comm, flag, message, status);
  spikemux::test::is_probing = false;
  return result;
}

int MPI_Abort(MPI_Comm /*comm*/, int errorcode) {
  if (spikemux::test::is_probing) std::_Exit(1);
  MPI_Finalize();
  std::_Exit(errorcode);
}

int main(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "--without-threads") {
    return spikemux::test::misuse_of_mpi_is_refused() ? 0 : 1;
  }
  if (argc > 1 && std::string_view(argv[1]) == "--serialized") {
    return spikemux::test::serialized_level_is_refused_only_with_ucx() ? 0 : 1;
  }
  const spikemux::MpiSession session;
  if (argc > 1 && std::string_view(argv[1]) == "--abort")
    spikemux::test::abort_while_another_thread_polls(session);
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
