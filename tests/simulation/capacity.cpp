#include "simulation/capacity.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::simulation {

void Capacity::carry(Computer from, Computer to, unsigned packets, std::function<void()> on_arrival) {
  attempt(from, to, packets, 200ms, std::move(on_arrival));
}

void Capacity::attempt(Computer from, Computer to, unsigned packets, Duration patience,
                       std::function<void()> on_arrival) {
  const std::optional<Duration> leaving = pass(from, out, packets);
  const std::optional<Duration> coming = leaving ? pass(to, in, packets) : std::nullopt;
  if (leaving && coming) {
    if (pass(to, out, 1)) pass(from, in, 1);
    return timeline_.after(*leaving + *coming, std::move(on_arrival));
  }
  timeline_.after(patience, [=, this] { attempt(from, to, packets, 2 * patience, on_arrival); });
}

std::optional<Duration> Capacity::pass(Computer computer, Direction direction, unsigned packets) {
  Link& link = links_.at(computer);
  link.packets[direction] += packets;
  const Duration each = Duration(1s) / link.limits.packets_a_second;
  const Duration queued = std::max(link.free_at[direction] - timeline_.now(), Duration());
  if (queued > link.limits.queue * each) return {};
  link.free_at[direction] = timeline_.now() + queued + packets * each;
  if (link.limits.lost_one_in != 0 && timeline_.chance().one_in(link.limits.lost_one_in)) return {};
  return queued + packets * each;
}

std::uint64_t Capacity::take_most_packets() {
  std::uint64_t most = 0;
  for (auto& [computer, link] : links_)
    most = std::max(most, std::ranges::max(std::exchange(link.packets, {})));
  return most;
}

}  // namespace spikemux::simulation
