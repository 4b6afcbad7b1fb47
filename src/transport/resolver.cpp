#include "transport/resolver.hpp"

namespace spikemux {
namespace {

constexpr auto lookup_period = std::chrono::seconds(1);
constexpr auto exit_limit = std::chrono::milliseconds(200);

}  // namespace

Resolver::~Resolver() {
  const TimePoint deadline = std::chrono::steady_clock::now() + exit_limit;
  for (auto& [name, host] : hosts_) {
    if (!host.lookup.valid()) continue;
    host.lookup.wait_until(deadline) == std::future_status::ready ? host.thread.join() : host.thread.detach();
  }
}

std::optional<Address> Resolver::find(const Endpoint& endpoint, unsigned attempt, TimePoint now) {
  const auto [entry, is_new] = hosts_.try_emplace(endpoint.host);
  Host& host = entry->second;
  if (is_new) {
    host.addresses = parse_host(endpoint.host);
    if (!host.addresses.empty()) host.next_lookup = TimePoint::max();
  }
  if (host.lookup.valid() && host.lookup.wait_for(Duration::zero()) == std::future_status::ready) {
    host.thread.join();
    if (auto found = host.lookup.get(); !found.empty()) host.addresses = std::move(found);
  }
  if ((host.addresses.empty() || attempt > 0) && !host.lookup.valid() && now >= host.next_lookup) {
    std::packaged_task<std::vector<Address>()> task([name = endpoint.host] { return look_up_host(name); });
    auto lookup = task.get_future();
    host.thread = std::thread(std::move(task));
    host.lookup = std::move(lookup);  // only with a thread to join
    host.next_lookup = now + lookup_period;
  }
  if (host.addresses.empty()) return std::nullopt;
  Address address = host.addresses[attempt % host.addresses.size()];
  address.set_port(endpoint.port);
  return address;
}

}  // namespace spikemux
