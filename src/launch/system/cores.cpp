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

/// Null if it cannot be read.
Topology topology_of(const std::vector<unsigned>& cores) {
  hwloc_topology_t handle = nullptr;
  if (hwloc_topology_init(&handle) != 0) return {nullptr, hwloc_topology_destroy};
  Topology topology(handle, hwloc_topology_destroy);
  // These would load device drivers, or visit every core to ask it what the kernel already knows.
  for (const char* component : {"x86", "pci", "opencl", "gl"}) {
    hwloc_topology_set_components(handle, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, component);
  }
  const Bitmap allowed(hwloc_bitmap_alloc(), hwloc_bitmap_free);
  for (const unsigned core : cores) hwloc_bitmap_set(allowed.get(), core);
  if (hwloc_topology_load(handle) != 0 || hwloc_topology_restrict(handle, allowed.get(), 0) != 0) {
    topology.reset();
  }
  return topology;
}

/// `count` of the `allowed` cores, spread over caches and memory controllers, with neighbours side by side.
std::vector<unsigned> spread_over(const std::vector<unsigned>& allowed, unsigned count) {
  const Topology topology = topology_of(allowed);
  if (!topology) return {};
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

Cores::Cores(CoreSharers sharers, Thread threads, Worker forced_workers) {
  const std::vector<unsigned> allowed = allowed_cores();
  const unsigned usable = usable_core_count();
  workers_ = workers_for(threads, std::max(1U, usable / sharers.total), forced_workers);
  const unsigned needed = sharers.total * workers_;
  plentiful_ = needed <= usable;
  if (!plentiful_ || needed == 1 || 2 * needed <= allowed.size()) return;
  const std::vector<unsigned> spread = spread_over(allowed, needed);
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
