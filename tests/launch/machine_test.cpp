// Cores, memory, hosts and the environment.
#include <gmock/gmock.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>

#include <barrier>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "launch/folder.hpp"
#include "launch/start/members/machine_list.hpp"
#include "launch/start/members/task_environment.hpp"
#include "launch/system/binding.hpp"
#include "launch/system/limits.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {
namespace {

TEST(Cores, WorkersDivideTheThreadsEvenly) {
  EXPECT_EQ(workers_for(48, 32, 0), 24);
  EXPECT_EQ(workers_for(48, 64, 0), 48);
  EXPECT_EQ(workers_for(48, 1, 0), 1);
  EXPECT_EQ(workers_for(7, 4, 0), 4);
  EXPECT_EQ(workers_for(48, 2, 48), 48);
  EXPECT_EQ(workers_for(2, 8, 5), 2);
}

TEST(Cores, TwoRunsAreNeverBoundToTheSameCores) {
  const Thread all = usable_core_count();
  const Cores first({}, all, 0);
  const Cores second({}, all, 0);
  EXPECT_TRUE(first.of(0).empty() || second.of(0).empty());
  if (first.of(0).empty()) GTEST_SKIP() << "another run has these cores, or there is only one";
  const std::set<unsigned> used(first.of(0).begin(), first.of(0).end());
  EXPECT_EQ(used.size(), all);
  EXPECT_THAT(used, testing::IsSubsetOf(allowed_cores()));
}

TEST(Binding, LetsGoOfACoreWhileAnotherThreadWantsIt) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat"))
    GTEST_SKIP() << "the kernel keeps no statistics";
  const std::vector<unsigned> allowed = allowed_cores();
  const std::vector<unsigned> one_core_twice(2, allowed.front());
  Binding binding(one_core_twice);
  std::barrier enrolled(3);
  const auto work = [&](const std::stop_token& end, Worker worker) {
    binding.enrol(worker);
    EXPECT_THAT(allowed_cores(), testing::ElementsAre(allowed.front()));
    enrolled.arrive_and_wait();
    while (!end.stop_requested()) continue;
    EXPECT_EQ(allowed_cores(), allowed);
  };
  std::jthread first(work, 0);
  std::jthread second(work, 1);
  enrolled.arrive_and_wait();
  for (int turn = 0; turn < 100 && binding.holds(); ++turn) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    binding.review(std::chrono::steady_clock::now());
  }
  EXPECT_FALSE(binding.holds());
  first.request_stop();
  second.request_stop();
  first.join();
  second.join();
  binding.review(std::chrono::steady_clock::now() + std::chrono::hours(1));
  EXPECT_TRUE(binding.holds());
}

TEST(Binding, KeepsMemoryOnTheWorkersNodeUnlessTheUserChose) {
  const auto policy_after_enrolling = [](int policy) {
    const std::vector<unsigned> core = {allowed_cores().front()};
    Binding binding(core);
    return std::async(std::launch::async,
                      [&] {
                        const unsigned long nodes = policy == MPOL_DEFAULT ? 0 : ~0UL;
                        if (syscall(SYS_set_mempolicy, policy, &nodes, 64) != 0) return -1;
                        binding.enrol(0);
                        syscall(SYS_get_mempolicy, &policy, nullptr, 0, nullptr, 0);
                        return policy;
                      })
        .get();
  };
  const int usual = policy_after_enrolling(MPOL_DEFAULT);
  if (usual < 0) GTEST_SKIP() << "this kernel or container has no memory policies";
  EXPECT_THAT(usual, testing::AnyOf(MPOL_LOCAL, MPOL_PREFERRED));  // Linux before 5.14 reports the latter.
  EXPECT_EQ(policy_after_enrolling(MPOL_INTERLEAVE), MPOL_INTERLEAVE);
}

/// Two sockets with 24 physical cores each. Hardware threads 2 n and 2 n + 1 share core n.
class TwoSockets : public testing::Test {
 protected:
  TwoSockets() { setenv("HWLOC_SYNTHETIC", "package:2 numa:1 l3:3 core:8 pu:2", 1); }
  ~TwoSockets() override { unsetenv("HWLOC_SYNTHETIC"); }

  static std::vector<unsigned> range(unsigned first, unsigned end, unsigned step = 1) {
    std::vector<unsigned> numbers;
    for (unsigned number = first; number < end; number += step) numbers.push_back(number);
    return numbers;
  }
};

TEST_F(TwoSockets, EachWorkerGetsAPhysicalCoreWhileThereAreEnough) {
  EXPECT_EQ(cores_to_bind(range(0, 96), 48), range(0, 96, 2));
  EXPECT_EQ(cores_to_bind(range(48, 96), 24), range(48, 96, 2));
  EXPECT_EQ(cores_to_bind(range(0, 96), 96), range(0, 96));
  EXPECT_THAT(cores_to_bind({0, 1, 2, 3, 5, 7}, 4), testing::ElementsAre(0, 2, 5, 7));
}

TEST_F(TwoSockets, WorkersAreSplitEvenlyAndInOrder) {
  for (const unsigned workers : {26, 36, 50, 72}) {
    const std::vector<unsigned> cores = cores_to_bind(range(0, 96), workers);
    ASSERT_EQ(cores.size(), workers);
    EXPECT_EQ(std::ranges::adjacent_find(cores, std::greater_equal()), cores.end());
    EXPECT_EQ(std::ranges::count_if(cores, [](unsigned core) { return core < 48; }), workers / 2);
  }
}

TEST_F(TwoSockets, SmallRunsStayUnbound) {
  EXPECT_THAT(cores_to_bind(range(0, 96), 24), testing::IsEmpty());
  EXPECT_THAT(cores_to_bind({0, 1}, 1), testing::IsEmpty());
}

TEST(Cores, CrowdedRunsStayUnbound) {
  const Rank many = usable_core_count() + 1;
  const Cores crowded({0, many, many}, 48, 0);
  EXPECT_EQ(crowded.workers(), 1);
  EXPECT_TRUE(crowded.of(0).empty());
  EXPECT_FALSE(crowded.plentiful());
}

TEST(Limits, TheTightestControlGroupCounts) {
  const TestFolder root;
  root.write("proc/self/cgroup", "0::/job/step\n");
  root.write("sys/fs/cgroup/job/memory.max", "1000000\n");
  root.write("sys/fs/cgroup/job/step/memory.max", "max\n");
  root.write("sys/fs/cgroup/job/cpu.max", "max 100000\n");
  EXPECT_EQ(usable_memory_bytes(root.path()), 1000000);
  EXPECT_EQ(usable_core_count(root.path()), allowed_cores().size());
  root.write("sys/fs/cgroup/job/step/cpu.max", "150000 100000\n");
  EXPECT_EQ(usable_core_count(root.path()), 1);
}

TEST(Limits, OfTheFirstVersionCountToo) {
  const TestFolder root;
  root.write("proc/self/cgroup", "4:memory:/job\n2:cpu,cpuacct:/job\n0::/\n");
  root.write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "2000000\n");
  root.write("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "-1\n");
  root.write("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(usable_memory_bytes(root.path()), 2000000);
  EXPECT_EQ(usable_core_count(root.path()), allowed_cores().size());
  root.write("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(usable_core_count(root.path()), 1);
}

TEST(MachineList, RanksFollowTheirLaunchersPort) {
  const MachineList hosts("a, b:9000,[::1]:80");
  std::vector<std::string> endpoints;
  for (const Endpoint& endpoint : hosts.rank_endpoints(hosts.machines(4))) {
    endpoints.push_back(fmt::format("{} {}", endpoint.host, endpoint.port));
  }
  EXPECT_THAT(endpoints, testing::ElementsAre("a 7601", "a 7602", "b 9001", "::1 81"));
}

TEST(MachineList, MistakesAreRefused) {
  for (const char* list : {"a,,b", "a:", "a:0", "a:70000", "a:1:2", "[::1", ":80"}) {
    EXPECT_THROW(MachineList{list}, InputError) << list;
  }
  for (const char* list : {"a,a", "a:100,a:102", "a,b:65534"}) {
    const MachineList hosts(list);
    EXPECT_THROW(hosts.rank_endpoints(hosts.machines(4)), InputError) << list;
  }
}

TEST(MachineList, ThoseOnOneMachineShareItsCores) {
  const CoreSharers sharers = MachineList("localhost:1000,far,127.0.0.1:2000").sharers(2, 7);
  EXPECT_EQ(sharers.first, 3);
  EXPECT_EQ(sharers.count, 2);
  EXPECT_EQ(sharers.total, 5);
}

TaskEnvironment task_with(const std::map<std::string, std::string>& variables) {
  return read_task_environment([&](const char* name) {
    const auto found = variables.find(name);
    return found == variables.end() ? nullptr : found->second.c_str();
  });
}

TEST(TaskEnvironment, ABatchScriptIsNoRank) {
  EXPECT_EQ(task_with({{"SLURM_PROCID", "0"}, {"SLURM_NTASKS", "8"}}).size, 1);
}

TEST(TaskEnvironment, CountsTheTasksOfItsOwnNode) {
  const std::vector<Rank> expected = {5, 2, 2, 2, 1, 10, 10};
  for (std::size_t node = 0; node < expected.size(); ++node) {
    EXPECT_EQ(task_with({{"SLURM_PROCID", "0"},
                         {"SLURM_STEP_NUM_TASKS", "32"},
                         {"SLURM_STEP_NUM_NODES", "7"},
                         {"SLURM_STEP_TASKS_PER_NODE", "5,2(x3),1,10(x2)"},
                         {"SLURM_NODEID", std::to_string(node)}})
                  .size_here,
              expected[node]);
  }
}

TEST(TaskEnvironment, CountsTheFullestOfUnevenNodes) {
  EXPECT_EQ(task_with({{"SLURM_PROCID", "0"}, {"SLURM_STEP_NUM_TASKS", "7"}, {"SLURM_STEP_NUM_NODES", "4"}})
                .size_here,
            2);
}

TEST(SignalQueue, ALimitThatHasPassedEndsTheWait) {
  SignalQueue signals;
  auto waiting = std::async(std::launch::async, [&] { signals.wait(std::chrono::milliseconds(-5)); });
  EXPECT_EQ(waiting.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  signals.wake();
}

TEST(TaskEnvironment, MpirunComesBeforeSlurm) {
  const TaskEnvironment task = task_with({{"SLURM_PROCID", "1"},
                                          {"SLURM_STEP_NUM_TASKS", "2"},
                                          {"SLURM_CPUS_PER_TASK", "48"},
                                          {"OMPI_COMM_WORLD_RANK", "5"},
                                          {"OMPI_COMM_WORLD_SIZE", "8"},
                                          {"OMPI_COMM_WORLD_LOCAL_SIZE", "4"}});
  EXPECT_EQ(std::tuple(task.rank, task.size, task.size_here), std::tuple(5U, 8U, 4U));
  EXPECT_EQ(task.threads, 48);
  EXPECT_TRUE(task.offers_mpi);
  EXPECT_FALSE(task.one_machine);
}

}  // namespace
}  // namespace spikemux::launch
