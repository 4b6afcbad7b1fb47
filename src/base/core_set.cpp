#include "spikemux/core_set.hpp"

#include <dlfcn.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/descriptor.hpp"

namespace spikemux {
namespace {

/// One cpu_set_t holds only 1,024 cores, and Linux can have 8,192.
constexpr std::size_t sets_in_a_mask = 8;
constexpr std::size_t mask_bytes = sets_in_a_mask * sizeof(cpu_set_t);

std::vector<unsigned> cores_of_this_thread() {
  std::vector<cpu_set_t> mask(sets_in_a_mask);
  require(sched_getaffinity(0, mask_bytes, mask.data()), "read this thread's binding");
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < 8 * mask_bytes; ++core) {
    if (CPU_ISSET_S(core, mask_bytes, mask.data())) cores.push_back(core);
  }
  return cores;
}

/// Null if the process has no such function. The library must not bring an OpenMP runtime in by linking.
template <class Function>
Function* loaded_function(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
}

bool is_openmp_told_to_bind() {
  constexpr std::array variables{"OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY"};
  return std::ranges::any_of(variables, [](const char* name) { return std::getenv(name) != nullptr; });
}

std::vector<int> cores_of_openmp_places() {
  if (!is_openmp_told_to_bind()) return {};  // asking would start a runtime that may be unused
  auto* places = loaded_function<int()>("omp_get_num_places");
  auto* size_of_place = loaded_function<int(int)>("omp_get_place_num_procs");
  auto* list_place = loaded_function<void(int, int*)>("omp_get_place_proc_ids");
  if (places == nullptr || size_of_place == nullptr || list_place == nullptr) return {};
  std::vector<int> cores;
  for (int place = 0; place < places(); ++place) {
    const std::size_t before = cores.size();
    cores.resize(before + size_of_place(place));
    list_place(place, cores.data() + before);
  }
  return cores;
}

}  // namespace

CoreSet CoreSet::for_new_threads() {
  std::vector<unsigned> cores = cores_of_this_thread();  // first, since LLVM's runtime binds it when asked
  for (const int core : cores_of_openmp_places()) cores.push_back(core);
  return CoreSet(std::move(cores));
}

CoreSet::CoreSet(std::vector<unsigned> cores) : cores_(std::move(cores)) {
  std::ranges::sort(cores_);
  cores_.erase(std::unique(cores_.begin(), cores_.end()), cores_.end());
}

void CoreSet::bind_thread(int thread) const {
  std::vector<cpu_set_t> mask(sets_in_a_mask);
  for (const unsigned core : cores_) CPU_SET_S(core, mask_bytes, mask.data());
  sched_setaffinity(thread, mask_bytes, mask.data());
}

}  // namespace spikemux
