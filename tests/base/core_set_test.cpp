#include "spikemux/core_set.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>

#include "spikemux/scheduler.hpp"
#include "spikemux/workers.hpp"

namespace spikemux {
namespace {

int cores_of_this_thread() {
  cpu_set_t mask;
  sched_getaffinity(0, sizeof mask, &mask);
  return CPU_COUNT(&mask);
}

TEST(CoreSet, TasksAndPoolsGetAllCoresThoughOpenMpHasBoundTheirCreator) {
  const CoreSet before = CoreSet::for_new_threads();
  const int all = cores_of_this_thread();
  setenv("OMP_PROC_BIND", "true", 1);
  setenv("OMP_PLACES", "threads", 1);
  if (dlopen("libgomp.so.1", RTLD_NOW | RTLD_GLOBAL) == nullptr) GTEST_SKIP() << "there is no libgomp";
  EXPECT_EQ(cores_of_this_thread(), 1);

  EXPECT_EQ(CoreSet::for_new_threads().cores(), before.cores());
  make_system_scheduler()->spawn([&] { EXPECT_EQ(cores_of_this_thread(), all); });
  make_thread_pool(3, [&](Worker worker) { EXPECT_EQ(cores_of_this_thread(), worker == 0 ? 1 : all); });

  unsetenv("OMP_PROC_BIND");
  unsetenv("OMP_PLACES");
  before.bind_this_thread();
}

}  // namespace
}  // namespace spikemux
