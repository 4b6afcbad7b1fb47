// Short messages to peers that this process has no link to: UDP, on the ports of the TCP listeners.
//
// A datagram is its sender's rank, the message, and a keyed hash of both, the receiver's rank and the run.
#pragma once

#include "transport/handshake.hpp"
#include "transport/poller.hpp"
#include "transport/resolver.hpp"

namespace spikemux {

class Datagrams {
 public:
  Datagrams(const TcpOptions& options, int tcp_listener, Poller& poller, Resolver& resolver);

  /// False if another program has the port.
  bool is_open() const { return socket_.has_value(); }
  void send(Rank to, ByteView message, TimePoint now);
  void receive(Receiver& receiver);
  void on_timer(TimePoint now);

 private:
  /// False if the peer's name is still being looked up.
  bool try_to_send(Rank to, ByteView datagram, TimePoint now);

  const TcpOptions& options_;
  Poller& poller_;
  Resolver& resolver_;
  Credentials credentials_;
  std::optional<PolledSocket> socket_;
  /// The sender of the datagram that is being handled. An answer goes back there, which needs no look-up.
  std::optional<std::pair<Rank, Address>> sender_;
  std::map<Rank, Bytes> unresolved_;
  TimePoint retry_at_;
};

}  // namespace spikemux
