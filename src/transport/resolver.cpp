#include "transport/resolver.hpp"

namespace spikemux {
namespace {

/// The time between look-ups of a name that has no address or a failing one, and of one that seems to work.
constexpr auto retry_period = std::chrono::seconds(1);
constexpr auto refresh_period = std::chrono::seconds(30);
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
  const auto& addresses = addresses_of(endpoint.host, attempt > 0 ? retry_period : Duration::max(), now);
  if (addresses.empty()) return std::nullopt;
  Address address = addresses[attempt % addresses.size()];
  address.set_port(endpoint.port);
  return address;
}

std::vector<Address> Resolver::find_all(const Endpoint& endpoint, TimePoint now) {
  std::vector<Address> addresses = addresses_of(endpoint.host, refresh_period, now);
  for (Address& address : addresses) address.set_port(endpoint.port);
  return addresses;
}

const std::vector<Address>& Resolver::addresses_of(const std::string& name, Duration max_age, TimePoint now) {
  const auto [entry, is_new] = hosts_.try_emplace(name);
  Host& host = entry->second;
  if (is_new) {
    host.addresses = parse_host(name);
    host.is_numeric = !host.addresses.empty();
  }
  if (host.lookup.valid() && host.lookup.wait_for(Duration::zero()) == std::future_status::ready) {
    host.thread.join();
    if (auto found = host.lookup.get(); !found.empty()) host.addresses = std::move(found);
  }
  if (host.addresses.empty()) max_age = retry_period;
  const bool is_due = !host.looked_up || now - *host.looked_up >= max_age;
  if (is_due && !host.is_numeric && !host.lookup.valid()) {
    std::packaged_task<std::vector<Address>()> task([name, cores = cores_] {
      cores.bind_this_thread();
      return look_up_host(name);
    });
    auto lookup = task.get_future();
    host.thread = std::thread(std::move(task));
    host.lookup = std::move(lookup);  // only with a thread to join
    host.looked_up = now;
  }
  return host.addresses;
}

}  // namespace spikemux
