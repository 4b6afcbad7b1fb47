#include "launch/system/binding.hpp"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "launch/system/limits.hpp"
#include "spikemux/core_set.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_review = 50ms;
constexpr double crowded_share = 0.25;
constexpr double calm_share = 0.1;
constexpr Duration calm_before_binding = 2s;

/// How long a thread has been ready without a core. 0 where the kernel does not tell.
Duration time_queued(const Descriptor& statistics) {
  std::array<char, 96> text{};
  if (pread(statistics.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  Duration::rep running_ns = 0;
  Duration::rep queued_ns = 0;
  std::istringstream(text.data()) >> running_ns >> queued_ns;
  return Duration(queued_ns);
}

/// Pages that the calling thread writes first lie on its NUMA node, and stay there. Under the default policy
/// the kernel would keep unmapping them to see who uses them, and move those that all workers read back and
/// forth. A policy that the user has set stays.
void keep_memory_local() {
  int policy = -1;
  syscall(SYS_get_mempolicy, &policy, nullptr, 0, nullptr, 0);
  if (policy == MPOL_DEFAULT) syscall(SYS_set_mempolicy, MPOL_LOCAL, nullptr, 0);
}

}  // namespace

Binding::Binding(std::span<const unsigned> cores)
    : cores_(cores), allowed_(allowed_cores()), holds_(!cores.empty()) {}

void Binding::enrol(Worker worker) {
  if (cores_.empty()) return;
  keep_memory_local();
  BoundWorker bound{gettid(), cores_[worker],
                    Descriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC))};
  bound.queued = time_queued(bound.statistics);
  const std::lock_guard lock(mutex_);
  apply(workers_.emplace_back(std::move(bound)));
}

void Binding::review(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now - reviewed_ < shortest_review) return;
  Duration longest{};
  for (BoundWorker& bound : workers_) {
    const Duration before = std::exchange(bound.queued, time_queued(bound.statistics));
    longest = std::max(longest, bound.queued - before);
  }
  const double share = to_seconds(longest) / to_seconds(now - std::exchange(reviewed_, now));
  if (share > calm_share) calm_since_ = now;
  const bool flips = holds_ ? share > crowded_share : now - calm_since_ > calm_before_binding;
  if (workers_.empty() || !flips) return;
  holds_ = !holds_;
  for (const BoundWorker& bound : workers_) apply(bound);
}

bool Binding::holds() const {
  const std::lock_guard lock(mutex_);
  return holds_;
}

void Binding::apply(const BoundWorker& bound) const {
  CoreSet(holds_ ? std::vector{bound.core} : allowed_).bind_thread(bound.thread);
}

}  // namespace spikemux::launch
