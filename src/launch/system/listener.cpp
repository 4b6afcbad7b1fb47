#include "launch/system/listener.hpp"

#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <ifaddrs.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <set>

namespace spikemux::launch {

ListeningSocket listen_on_free_port(ListenOn where) {
  Descriptor opened(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_addr.s_addr = htonl(where == ListenOn::loopback ? INADDR_LOOPBACK : INADDR_ANY);
  socklen_t size = sizeof address;
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  checked(bind(opened.get(), generic, size), "find a free port");
  checked(listen(opened.get(), SOMAXCONN), "listen on a free port");
  checked(getsockname(opened.get(), generic, &size), "read a socket's port");
  return {std::move(opened), ntohs(address.sin_port)};
}

std::string address_of_interface(const std::string& name) {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  std::set<std::string> others;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    std::array<char, INET_ADDRSTRLEN> text{};
    const in_addr& address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr;
    if (entry->ifa_name == name) return inet_ntop(AF_INET, &address, text.data(), text.size());
    others.insert(entry->ifa_name);
  }
  throw InputError(fmt::format("--interface: this machine has no interface {} with an IPv4 address, only {}",
                               name, fmt::join(others, ", ")));
}

}  // namespace spikemux::launch
