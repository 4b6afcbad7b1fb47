#include "transport/resolver.hpp"

#include <csignal>

namespace spikemux {
namespace {

/// The time between look-ups of a name that has no address or a failing one, and of one that seems to work.
constexpr auto retry_period = std::chrono::seconds(1);
constexpr auto refresh_period = std::chrono::seconds(30);
constexpr auto exit_limit = std::chrono::milliseconds(200);

/// A look-up can outlive its transport. Its thread must not swallow a signal that the program blocks only
/// later.
template <class Task>
std::thread thread_without_signals(Task task) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  const auto restore = [](const sigset_t* mask) { pthread_sigmask(SIG_SETMASK, mask, nullptr); };
  const std::unique_ptr<const sigset_t, decltype(restore)> blocked(&before, restore);
  return std::thread(std::move(task));
}

}  // namespace

Resolver::~Resolver() {
  const TimePoint deadline = std::chrono::steady_clock::now() + exit_limit;
  for (auto& [name, known] : names_) {
    if (!known.lookup.valid()) continue;
    known.lookup.wait_until(deadline) == std::future_status::ready ? known.thread.join()
                                                                   : known.thread.detach();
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

void Resolver::refresh(const Endpoint& endpoint, TimePoint now) {
  addresses_of(endpoint.host, retry_period, now);
}

const std::vector<Address>& Resolver::addresses_of(const std::string& name, Duration max_age, TimePoint now) {
  const auto [entry, is_new] = names_.try_emplace(name);
  Name& known = entry->second;
  if (is_new) {
    known.addresses = parse_host(name);
    known.is_numeric = !known.addresses.empty();
  }
  if (known.lookup.valid() && known.lookup.wait_for(Duration::zero()) == std::future_status::ready) {
    known.thread.join();
    if (auto found = known.lookup.get(); !found.empty()) known.addresses = std::move(found);
  }
  if (known.addresses.empty()) max_age = retry_period;
  const bool is_due = !known.looked_up || now - *known.looked_up >= max_age;
  if (is_due && !known.is_numeric && !known.lookup.valid()) {
    std::packaged_task<std::vector<Address>()> task([name, cores = cores_] {
      cores.bind_this_thread();
      return look_up_host(name);
    });
    auto lookup = task.get_future();
    known.thread = thread_without_signals(std::move(task));
    known.lookup = std::move(lookup);  // only with a thread to join
    known.looked_up = now;
  }
  return known.addresses;
}

}  // namespace spikemux
