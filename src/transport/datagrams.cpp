#include "transport/datagrams.hpp"

#include <array>
#include <utility>

namespace spikemux {
namespace {

constexpr auto lookup_time = std::chrono::milliseconds(30);
/// A poll takes at most so many datagrams, so that a flood does not keep the links from being served.
constexpr int most_in_a_poll = 64;

}  // namespace

Datagrams::Datagrams(const TcpOptions& options, int tcp_listener, Poller& poller, Resolver& resolver)
    : options_(options), poller_(poller), resolver_(resolver), credentials_(options) {
  if (Descriptor socket = datagram_socket_beside(tcp_listener)) {
    socket_.emplace(poller, std::move(socket), Token{Token::Kind::datagrams, 0});
  }
}

void Datagrams::send(Rank to, ByteView message, TimePoint now) {
  Bytes datagram;
  ByteWriter writer(datagram);
  writer.put(options_.rank);
  writer.raw(message);
  writer.put(credentials_.sign(to, datagram));
  if (try_to_send(to, datagram, now)) return;
  unresolved_[to] = std::move(datagram);
  poller_.remind_at(retry_at_ = now + lookup_time);
}

bool Datagrams::try_to_send(Rank to, ByteView datagram, TimePoint now) {
  // To every address of the name, since nothing tells which of them lead to the peer.
  const std::vector<Address> addresses = sender_ && sender_->first == to
                                             ? std::vector{sender_->second}
                                             : resolver_.find_all(options_.endpoints[to], now);
  for (const Address& address : addresses) {
    sendto(socket_->get(), datagram.data(), datagram.size(), 0, address.get(), address.size);
  }
  return !addresses.empty();
}

void Datagrams::on_timer(TimePoint now) {
  if (now < retry_at_) return poller_.remind_at(retry_at_);
  for (const auto& [to, datagram] : std::exchange(unresolved_, {})) try_to_send(to, datagram, now);
}

void Datagrams::receive(Receiver& receiver) {
  std::array<std::byte, sizeof(Rank) + max_datagram_bytes + sizeof(Proof)> buffer;
  for (int i = 0; i < most_in_a_poll; ++i) {
    Address source{.size = sizeof source.storage};
    const ssize_t size = recvfrom(socket_->get(), buffer.data(), buffer.size(), 0,
                                  reinterpret_cast<sockaddr*>(&source.storage), &source.size);
    if (size < 0) return;
    if (std::cmp_less(size, sizeof(Rank) + sizeof(Proof))) continue;
    ByteReader reader(ByteView(buffer).first(size));
    const ByteView signed_part = reader.raw(size - sizeof(Proof));
    const auto from = ByteReader(signed_part).get<Rank>();
    if (from >= options_.machines.processes() || !credentials_.verify(reader.get<Proof>(), signed_part))
      continue;
    sender_ = {from, source};
    receiver.on_message(from, signed_part.subspan(sizeof(Rank)));
    sender_.reset();
  }
}

}  // namespace spikemux
