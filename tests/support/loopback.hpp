// Options for TCP transports on loopback ports that are known to be free.
#pragma once

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <vector>

#include "base/descriptor.hpp"
#include "spikemux/tcp_transport.hpp"

namespace spikemux::test {

inline sockaddr_in loopback_address(std::uint16_t port) {
  return {
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}, .sin_zero = {}};
}

/// Holds a port for as long as it lives, without listening on it.
class ReservedPort {
 public:
  ReservedPort() : socket_(require(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket")) {
    sockaddr_in address = loopback_address(0);
    socklen_t size = sizeof address;
    require(bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), size), "bind a socket");
    getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    number_ = ntohs(address.sin_port);
    const int on = 1;  // only now, so that the port is nobody else's, but a transport can bind it too
    setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  }

  std::uint16_t number() const { return number_; }
  /// A copy of the bound socket, for the caller to own.
  int duplicate() const { return fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0); }

 private:
  Descriptor socket_;
  std::uint16_t number_ = 0;
};

class Loopback {
 public:
  explicit Loopback(Machines machines) : machines_(std::move(machines)), ports_(machines_.processes()) {}

  const ReservedPort& port(Rank rank) const { return ports_[rank]; }

  TcpOptions options(Rank rank) const {
    std::vector<Endpoint> endpoints;
    for (const ReservedPort& port : ports_) endpoints.push_back({"127.0.0.1", port.number()});
    return {.rank = rank,
            .machines = machines_,
            .endpoints = endpoints,
            .secret = Bytes(32, std::byte{7}),
            .run = 1};
  }

 private:
  Machines machines_;
  std::vector<ReservedPort> ports_;
};

}  // namespace spikemux::test
