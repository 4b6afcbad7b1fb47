#include "transport/sockets.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <thread>

namespace spikemux {
namespace {

constexpr std::size_t max_descriptors = 2;

struct alignas(cmsghdr) ControlSpace {
  std::array<char, CMSG_SPACE(max_descriptors * sizeof(int))> bytes{};
};

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

Descriptor open_socket(int family) {
  Descriptor opened(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Dialling sockets get the option too, so that a connection that happens to use a peer's port cannot keep
  // it from listening.
  if (opened && family != AF_UNIX) set_option(opened.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  return opened;
}

std::vector<Address> addresses_of(const std::string& host, int flags) {
  addrinfo hints{};
  hints.ai_flags = flags;
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* list = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &list) != 0) return {};
  std::vector<Address> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    Address& address = addresses.emplace_back();
    address.size = entry->ai_addrlen;
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return addresses;
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

BytesMoved sent(ssize_t result) {
  if (result >= 0) return result;
  return would_block() ? BytesMoved(0) : std::nullopt;
}

BytesMoved received(ssize_t result) { return result == 0 ? std::nullopt : sent(result); }

iovec to_iovec(ByteView bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

msghdr message_of(iovec* parts, std::size_t count) {
  msghdr message{};
  message.msg_iov = parts;
  message.msg_iovlen = count;
  return message;
}

std::size_t queue_size(int socket, unsigned long request) {
  int bytes = 0;
  ioctl(socket, request, &bytes);
  return bytes;
}

}  // namespace

void Address::set_port(std::uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  const std::uint16_t on_wire = htons(port);
  std::memcpy(reinterpret_cast<char*>(&storage) + offsetof(sockaddr_in, sin_port), &on_wire, sizeof on_wire);
}

Address Address::abstract(const std::string& name) {
  sockaddr_un local{};
  local.sun_family = AF_UNIX;
  const std::size_t length = name.copy(local.sun_path + 1, sizeof local.sun_path - 1);
  Address address;
  address.size = offsetof(sockaddr_un, sun_path) + 1 + length;
  std::memcpy(&address.storage, &local, sizeof local);
  return address;
}

std::vector<Address> parse_host(const std::string& host) {
  const auto is_named = [&](std::initializer_list<const char*> names) {
    return std::ranges::any_of(names, [&](const char* name) { return strcasecmp(host.c_str(), name) == 0; });
  };
  const char* number = is_named({"localhost", "localhost."})                   ? "127.0.0.1"
                       : is_named({"ip6-localhost", "ip6-loopback", "::1%lo"}) ? "::1"
                                                                               : host.c_str();
  return addresses_of(number, AI_NUMERICHOST);
}

std::vector<Address> look_up_host(const std::string& host) { return addresses_of(host, 0); }

bool Endpoint::is_loopback() const {
  const std::vector<Address> addresses = parse_host(host);
  if (addresses.empty()) return false;
  const sockaddr_storage& address = addresses.front().storage;
  if (address.ss_family == AF_INET)
    return ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  const in6_addr& six = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&six) || (IN6_IS_ADDR_V4MAPPED(&six) && six.s6_addr[12] == IN_LOOPBACKNET);
}

Descriptor listen_at(const Address& address) {
  Descriptor listener = open_socket(address.family());
  if (!listener) return {};
  if (address.family() == AF_INET6) set_option(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (bind(listener.get(), address.get(), address.size) < 0) return {};
  return listen(listener.get(), SOMAXCONN) < 0 ? Descriptor() : std::move(listener);
}

Descriptor listen_at(const Endpoint& endpoint) {
  const char* everywhere = open_socket(AF_INET6) ? "::" : "0.0.0.0";
  Address address = parse_host(endpoint.is_loopback() ? endpoint.host : everywhere).at(0);
  address.set_port(endpoint.port);
  // A process that has just been killed keeps its port until its last thread has ended.
  for (int tries_left = 100; tries_left > 0; --tries_left) {
    if (Descriptor listener = listen_at(address)) return listener;
    if (errno != EADDRINUSE) break;
    if (tries_left > 1) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  throw Fault(fmt::format("cannot listen on port {} of {}: {}", endpoint.port, endpoint.host, errno_text()));
}

std::uint16_t port_of(int socket) {
  sockaddr_in6 address{};  // See set_port().
  socklen_t size = sizeof address;
  require(getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size), "read a socket's port");
  return ntohs(address.sin6_port);
}

Descriptor start_connecting(const Address& address) {
  Descriptor opened = open_socket(address.family());
  if (!opened || (connect(opened.get(), address.get(), address.size) < 0 && errno != EINPROGRESS)) return {};
  return opened;
}

Descriptor accept_from(int listener) {
  return Descriptor(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

Descriptor datagram_socket_beside(int tcp_listener) {
  Address address{.size = sizeof address.storage};
  if (getsockname(tcp_listener, reinterpret_cast<sockaddr*>(&address.storage), &address.size) < 0) return {};
  Descriptor opened(socket(address.family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (opened && address.family() == AF_INET6) set_option(opened.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return opened && bind(opened.get(), address.get(), address.size) == 0 ? std::move(opened) : Descriptor();
}

void take_over_listener(int bound_socket) {
  require(listen(bound_socket, SOMAXCONN), "listen on the given socket");
  fcntl(bound_socket, F_SETFL, fcntl(bound_socket, F_GETFL) | O_NONBLOCK);
  fcntl(bound_socket, F_SETFD, FD_CLOEXEC);
}

void send_without_delay(int tcp_socket) { set_option(tcp_socket, IPPROTO_TCP, TCP_NODELAY, 1); }

void allow_descriptors(std::size_t count) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) < 0 || limit.rlim_cur >= count) return;
  limit.rlim_cur = std::min<rlim_t>(count, limit.rlim_max);
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::string remote_name(int socket) {
  Address address;
  address.size = sizeof address.storage;
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size) < 0) {
    return "an unknown address";
  }
  if (address.family() == AF_UNIX) return "this machine";
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(address.get(), address.size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

BytesMoved send_parts(int socket, std::span<const ByteView> parts) {
  std::array<iovec, 16> vectors;  // any further parts count as not sent yet
  const std::size_t count = std::min(parts.size(), vectors.size());
  std::transform(parts.begin(), parts.begin() + count, vectors.begin(), to_iovec);
  const msghdr message = message_of(vectors.data(), count);
  return sent(sendmsg(socket, &message, MSG_NOSIGNAL));
}

BytesMoved send_packet(int tcp_socket, ByteView packet) {
  return sent(send(tcp_socket, packet.data(), packet.size(), MSG_NOSIGNAL | MSG_EOR));
}

BytesMoved receive_into(int socket, std::span<std::byte> buffer) {
  return received(recv(socket, buffer.data(), buffer.size(), 0));
}

BytesMoved send_with(int socket, ByteView bytes, std::span<const int> descriptors) {
  iovec vector = to_iovec(bytes);
  msghdr message = message_of(&vector, 1);
  ControlSpace space;
  if (!descriptors.empty()) {
    message.msg_control = space.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return sent(sendmsg(socket, &message, MSG_NOSIGNAL));
}

BytesMoved receive_with(int socket, std::span<std::byte> buffer, std::vector<Descriptor>& descriptors) {
  iovec vector = to_iovec(buffer);
  msghdr message = message_of(&vector, 1);
  ControlSpace space;
  message.msg_control = space.bytes.data();
  message.msg_controllen = space.bytes.size();
  const ssize_t size = recvmsg(socket, &message, MSG_CMSG_CLOEXEC);
  const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
    ByteReader reader(
        {reinterpret_cast<const std::byte*>(CMSG_DATA(header)), header->cmsg_len - CMSG_LEN(0)});
    while (!reader.empty()) descriptors.emplace_back(reader.get<int>());
  }
  return received(size);
}

std::size_t unacknowledged_bytes(int tcp_socket) { return queue_size(tcp_socket, SIOCOUTQ); }
std::size_t unsent_bytes(int tcp_socket) { return queue_size(tcp_socket, SIOCOUTQNSD); }

Duration round_trip_time(int tcp_socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(tcp_socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(info.tcpi_rtt + info.tcpi_rttvar);
}

}  // namespace spikemux
