#include "launch/system/binding.hpp"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <sstream>
#include <thread>

#include "launch/system/limits.hpp"
#include "spikemux/core_set.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration shortest_review = 50ms;
constexpr double crowded_share = 0.25;
constexpr double calm_share = 0.1;
constexpr Duration calm_before_binding = 2s;

Descriptor own_statistics() { return Descriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)); }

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

/// For each core, the share of `span` for which a thread that spins there has to queue.
std::vector<double> queueing_within(Duration span, std::span<const unsigned> cores) {
  std::vector<double> shares(cores.size());
  std::vector<std::jthread> spinners;
  for (std::size_t i = 0; i < cores.size(); ++i) {
    spinners.emplace_back([&, i] {
      CoreSet({cores[i]}).bind_this_thread();
      const Descriptor statistics = own_statistics();
      const Duration before = time_queued(statistics);
      for (const TimePoint end = Clock::now() + span; Clock::now() < end;) continue;
      shares[i] = to_seconds(time_queued(statistics) - before) / to_seconds(span);
    });
  }
  spinners.clear();
  return shares;
}

/// A busy thread takes half of one core, or less of several if the system moves it about.
std::size_t busy_threads(std::span<const double> shares) {
  constexpr double noise = 0.05;
  double sum = 0;
  for (const double share : shares) sum += share > noise ? std::min(share, 0.5) : 0;
  return static_cast<std::size_t>(std::lround(2 * sum));
}

}  // namespace

Binding::Binding(std::span<const unsigned> cores)
    : cores_(cores.begin(), cores.end()), allowed_(allowed_cores()), holds_(!cores.empty()) {}

void Binding::enrol(Worker worker) {
  if (cores_.empty()) return;
  keep_memory_local();
  BoundWorker bound{gettid(), cores_[worker], own_statistics()};
  bound.queued = time_queued(bound.statistics);
  const std::lock_guard lock(mutex_);
  apply(workers_.emplace_back(std::move(bound)));
}

void Binding::review(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now - reviewed_ < shortest_review) return;
  const Duration period = now - std::exchange(reviewed_, now);
  Duration longest{};
  std::vector<unsigned> taken;
  for (BoundWorker& bound : workers_) {
    const Duration before = std::exchange(bound.queued, time_queued(bound.statistics));
    const Duration queued = std::max(Duration(), bound.queued - before);  // A thread may have ended.
    longest = std::max(longest, queued);
    crowding_.queued += queued;
    if (queued > crowded_share * period) taken.push_back(bound.core);
  }
  const double share = to_seconds(longest) / to_seconds(period);
  if (share > calm_share) calm_since_ = now;
  const bool flips = holds_ ? !taken.empty() : now - calm_since_ > calm_before_binding;
  if (workers_.empty() || !flips) return;
  holds_ = !holds_;
  crowding_.taken = std::move(taken);  // none after a calm while
  for (const BoundWorker& bound : workers_) apply(bound);
}

bool Binding::holds() const {
  const std::lock_guard lock(mutex_);
  return holds_;
}

Binding::Crowding Binding::crowding() const {
  const std::lock_guard lock(mutex_);
  return crowding_;
}

void Binding::start_over(std::span<const unsigned> cores) {
  const std::lock_guard lock(mutex_);
  holds_ = false;
  for (const BoundWorker& bound : workers_) apply(bound);
  workers_.clear();
  cores_.assign(cores.begin(), cores.end());
  holds_ = !cores.empty();
  crowding_.taken.clear();
}

void Binding::apply(const BoundWorker& bound) const {
  CoreSet(holds_ ? std::vector{bound.core} : allowed_).bind_thread(bound.thread);
}

std::vector<unsigned> find_taken(std::span<const unsigned> cores, Duration lasting) {
  if (busy_threads(queueing_within(20ms, cores)) == 0) return {};
  constexpr Duration look = 150ms;
  std::vector<double> shares;
  std::size_t fewest = cores.size();
  for (Duration looked{}; fewest > 0 && looked < lasting; looked += look) {
    shares = queueing_within(look, cores);
    fewest = std::min(fewest, busy_threads(shares));
  }
  std::vector<unsigned> taken(fewest);
  for (unsigned& core : taken) {
    const auto most = std::ranges::max_element(shares);
    core = cores[most - shares.begin()];
    *most = 0;
  }
  return taken;
}

Duration time_idle(unsigned core) {
  std::ifstream lines("/proc/stat");
  const std::string wanted = "cpu" + std::to_string(core);
  for (std::string line, name; std::getline(lines, line) && line.starts_with("cpu");) {
    std::int64_t user = 0, nice = 0, system = 0, idle = 0, waiting_for_disk = 0;
    std::istringstream(line) >> name >> user >> nice >> system >> idle >> waiting_for_disk;
    if (name == wanted) return (idle + waiting_for_disk) * (Duration(1s) / sysconf(_SC_CLK_TCK));
  }
  return {};
}

}  // namespace spikemux::launch
