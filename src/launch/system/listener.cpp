#include "launch/system/listener.hpp"

#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <map>

#include "transport/sockets.hpp"

namespace spikemux::launch {

ListeningSocket listen_on_free_port(ListenOn where) {
  // Any address but the loopback's stands for all of this machine's, of IPv4 and IPv6.
  Descriptor opened = listen_at(Endpoint{where == ListenOn::loopback ? loopback_address : "::", 0});
  const std::uint16_t port = port_of(opened.get());
  return {std::move(opened), port};
}

std::string address_of_interface(const std::string& name) {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  std::map<std::string, std::string> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    std::array<char, INET6_ADDRSTRLEN> text{};
    if (entry->ifa_addr->sa_family == AF_INET) {
      const in_addr& address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr;
      addresses[entry->ifa_name] = inet_ntop(AF_INET, &address, text.data(), text.size());
      if (entry->ifa_name == name) break;
    } else if (entry->ifa_addr->sa_family == AF_INET6) {
      const in6_addr& address = reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr)->sin6_addr;
      if (!IN6_IS_ADDR_LINKLOCAL(&address))
        addresses.emplace(entry->ifa_name, inet_ntop(AF_INET6, &address, text.data(), text.size()));
    }
  }
  if (addresses.contains(name)) return addresses.at(name);
  std::vector<std::string> others;
  others.reserve(addresses.size());
  for (const auto& [other, address] : addresses) others.push_back(other);
  throw InputError(fmt::format("--interface: this machine has no interface {} with an IP address, only {}",
                               name, fmt::join(others, ", ")));
}

}  // namespace spikemux::launch
