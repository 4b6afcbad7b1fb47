#include "transport/resolver.hpp"

#include <thread>

namespace spikemux {
namespace {

constexpr auto lookup_period = std::chrono::seconds(1);

/// Detached, because a look-up cannot be cancelled, and a silent name server must not hold up the exit.
std::future<std::vector<Address>> start_lookup(const std::string& name) {
  std::packaged_task<std::vector<Address>()> task([name] { return look_up_host(name); });
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace

std::optional<Address> Resolver::find(const Endpoint& endpoint, unsigned attempt, TimePoint now) {
  const auto [entry, is_new] = hosts_.try_emplace(endpoint.host);
  Host& host = entry->second;
  if (is_new) {
    host.addresses = parse_host(endpoint.host);
    if (!host.addresses.empty()) host.next_lookup = TimePoint::max();
  }
  if (host.lookup.valid() && host.lookup.wait_for(Duration::zero()) == std::future_status::ready) {
    if (auto found = host.lookup.get(); !found.empty()) host.addresses = std::move(found);
  }
  if ((host.addresses.empty() || attempt > 0) && !host.lookup.valid() && now >= host.next_lookup) {
    host.lookup = start_lookup(endpoint.host);
    host.next_lookup = now + lookup_period;
  }
  if (host.addresses.empty()) return std::nullopt;
  Address address = host.addresses[attempt % host.addresses.size()];
  address.set_port(endpoint.port);
  return address;
}

}  // namespace spikemux
