// Non-blocking sockets: TCP, UDP, and abstract Unix ones, which leave nothing in the file system.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "spikemux/tcp_transport.hpp"

namespace spikemux {

struct Address {
  sockaddr_storage storage{};
  socklen_t size = 0;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int family() const { return storage.ss_family; }
  void set_port(std::uint16_t port);
  static Address abstract(const std::string& name);
};

/// The addresses of a machine that is given as a number, or by a usual name of loopback. Never blocks.
std::vector<Address> parse_host(const std::string& host);
/// Asks the system's resolver, and so may block.
std::vector<Address> look_up_host(const std::string& host);

/// On loopback if the endpoint names it, else on every interface. Throws Fault.
Descriptor listen_at(const Endpoint& endpoint);
std::uint16_t port_of(int socket);
/// Each of these returns no descriptor if it fails, and leaves the cause in errno.
Descriptor listen_at(const Address& address);
Descriptor start_connecting(const Address& address);
Descriptor accept_from(int listener);
/// A UDP socket with the same address and port.
Descriptor datagram_socket_beside(int tcp_listener);

void take_over_listener(int bound_socket);
void send_without_delay(int tcp_socket);
/// Raises the soft limit on open files, if it is lower and as far as the hard limit allows.
void allow_descriptors(std::size_t count);
std::string remote_name(int socket);

/// The bytes moved, which is 0 if the call would block. Nothing once the connection has ended.
using BytesMoved = std::optional<std::size_t>;
BytesMoved send_parts(int socket, std::span<const ByteView> parts);
/// `packet` leaves as one, which the kernel joins with no other.
BytesMoved send_packet(int tcp_socket, ByteView packet);
BytesMoved receive_into(int socket, std::span<std::byte> buffer);
/// These also move up to two descriptors, which only a Unix socket can carry.
BytesMoved send_with(int socket, ByteView bytes, std::span<const int> descriptors);
BytesMoved receive_with(int socket, std::span<std::byte> buffer, std::vector<Descriptor>& descriptors);

/// What the kernel still holds of the bytes given to a TCP socket.
std::size_t unacknowledged_bytes(int tcp_socket);
std::size_t unsent_bytes(int tcp_socket);
/// The kernel's estimate, with its usual spread.
Duration round_trip_time(int tcp_socket);

}  // namespace spikemux
