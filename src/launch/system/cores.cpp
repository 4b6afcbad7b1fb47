#include "launch/system/cores.hpp"

#include <fmt/format.h>
#include <hwloc.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <memory>

#include "launch/system/limits.hpp"

namespace spikemux::launch {
namespace {

using Bitmap = std::unique_ptr<hwloc_bitmap_s, decltype(&hwloc_bitmap_free)>;
using Topology = std::unique_ptr<hwloc_topology, decltype(&hwloc_topology_destroy)>;

bool restrict_to(const Topology& topology, const std::vector<unsigned>& cores) {
  const Bitmap allowed(hwloc_bitmap_alloc(), hwloc_bitmap_free);
  for (const unsigned core : cores) hwloc_bitmap_set(allowed.get(), core);
  return hwloc_topology_restrict(topology.get(), allowed.get(), 0) == 0;
}

/// Null if it cannot be read.
Topology topology_of(const std::vector<unsigned>& cores) {
  hwloc_topology_t handle = nullptr;
  if (hwloc_topology_init(&handle) != 0) return {nullptr, hwloc_topology_destroy};
  Topology topology(handle, hwloc_topology_destroy);
  // These would load device drivers, or visit every core to ask it what the kernel already knows.
  for (const char* component : {"x86", "pci", "opencl", "gl"}) {
    hwloc_topology_set_components(handle, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, component);
  }
  if (hwloc_topology_load(handle) != 0 || !restrict_to(topology, cores)) topology.reset();
  return topology;
}

/// The first hardware thread of each physical core. A topology without cores counts each thread as one.
std::vector<unsigned> first_threads(const Topology& topology) {
  const int depth = hwloc_get_type_or_below_depth(topology.get(), HWLOC_OBJ_CORE);
  std::vector<unsigned> threads;
  for (hwloc_obj_t core = hwloc_get_obj_by_depth(topology.get(), depth, 0); core != nullptr;
       core = core->next_cousin) {
    if (hwloc_bitmap_iszero(core->cpuset) == 0) threads.push_back(hwloc_bitmap_first(core->cpuset));
  }
  return threads;
}

std::vector<unsigned> spread_over(const Topology& topology, unsigned count) {
  std::vector<hwloc_cpuset_t> sets(count);
  hwloc_obj_t root = hwloc_get_root_obj(topology.get());
  if (hwloc_distrib(topology.get(), &root, 1, sets.data(), count, INT_MAX, 0) != 0) return {};
  std::vector<unsigned> cores;
  for (hwloc_cpuset_t set : sets) {
    cores.push_back(hwloc_bitmap_first(set));
    hwloc_bitmap_free(set);
  }
  return cores;
}

/// A name in the abstract socket namespace leaves no file behind, and is free again when its holder dies.
/// Nobody can connect to the socket.
Descriptor reserve(unsigned core) {
  Descriptor holder(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{};
  address.sun_family = AF_UNIX;
  fmt::format_to(address.sun_path + 1, "spikemux-core-{}", core);
  if (bind(holder.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return {};
  return holder;
}

}  // namespace

Worker workers_for(Thread threads, unsigned cores, Worker forced) {
  if (forced > 0) return std::min(forced, threads);
  const unsigned turns = (threads + cores - 1) / cores;
  return (threads + turns - 1) / turns;
}

std::vector<unsigned> cores_to_bind(const std::vector<unsigned>& allowed, unsigned workers) {
  if (workers == 1) return {};
  const Topology topology = topology_of(allowed);
  if (!topology) return {};
  const std::vector<unsigned> physical = first_threads(topology);
  if (2 * workers <= physical.size()) return {};
  if (workers <= physical.size() && !restrict_to(topology, physical)) return {};
  return spread_over(topology, workers);
}

Cores::Cores(CoreSharers sharers, Thread threads, Worker forced_workers) {
  const unsigned usable = usable_core_count();
  workers_ = workers_for(threads, std::max(1U, usable / sharers.total), forced_workers);
  const unsigned needed = sharers.total * workers_;
  plentiful_ = needed <= usable;
  if (!plentiful_) return;
  const std::vector<unsigned> spread = cores_to_bind(allowed_cores(), needed);
  if (spread.empty()) return;
  for (const unsigned core : std::span(spread).subspan(sharers.first * workers_, sharers.count * workers_)) {
    cores_.push_back(core);
    if (reservations_.emplace_back(reserve(core))) continue;
    cores_.clear();
    reservations_.clear();
    plentiful_ = false;
    return;
  }
}

std::span<const unsigned> Cores::of(Rank rank) const {
  return cores_.empty() ? cores_ : std::span(cores_).subspan(rank * workers_, workers_);
}

}  // namespace spikemux::launch
