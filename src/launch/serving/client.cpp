#include "launch/serving/client.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/reading.hpp"
#include "base/spin.hpp"

namespace spikemux::launch {
namespace {

/// In a closed loop the next order comes sooner than a sleeping core wakes.
constexpr std::chrono::microseconds spin_time(500);

bool has(int socket, short events, Duration patience) {
  pollfd source{socket, events, 0};
  return poll(&source, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(patience).count())) >
         0;
}

}  // namespace

void Client::require_socket() {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(STDIN_FILENO, SOL_SOCKET, SO_TYPE, &type, &size) != 0 || type != SOCK_SEQPACKET)
    throw InputError("only a script can start serve; use: python -m spikemux.nest SCRIPT");
}

void Client::connect() {
  std::array<int, 2> ends{};
  require(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a socket for the script");
  stream_ = Descriptor(ends[0]);
  const Descriptor theirs(ends[1]);

  char letter = 0;
  iovec payload{&letter, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{};
  message.msg_iov = &payload;
  message.msg_iovlen = 1;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  auto* rights = reinterpret_cast<cmsghdr*>(control.data());
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  rights->cmsg_len = CMSG_LEN(sizeof(int));
  std::memcpy(CMSG_DATA(rights), &ends[1], sizeof(int));
  if (sendmsg(STDIN_FILENO, &message, MSG_NOSIGNAL) < 0 && errno != EPIPE && errno != ECONNRESET)
    throw Fault("cannot reach the script: " + errno_text());
}

std::optional<Order> Client::receive(Duration patience) {
  if (!spin_until(spin_time, [&] { return has(stream_.get(), POLLIN, {}); }) &&
      !has(stream_.get(), POLLIN, patience))
    return {};
  std::array<std::byte, 24> head{};
  if (!read(head)) return {};
  ByteReader in(head);
  Order order{in.get<Verb>(), in.get<Step>(), in.get<std::uint64_t>(), Bytes(in.get<std::uint64_t>())};
  if (!read(order.body)) return {};
  return order;
}

void Client::send(Reply kind, ByteView body) {
  const std::array<std::uint64_t, 2> head{static_cast<std::uint64_t>(kind), body.size()};
  write(bytes_of(head));
  write(body);
}

bool Client::is_gone() const { return has(stream_.get(), POLLRDHUP, {}); }

bool Client::read(std::span<std::byte> into) {
  while (!into.empty()) {
    const ssize_t size = recv(stream_.get(), into.data(), into.size(), 0);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return false;
    into = into.subspan(size);
  }
  return true;
}

void Client::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::send(stream_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0 && (errno == EPIPE || errno == ECONNRESET)) return;
    if (size < 0 && errno != EINTR) throw Fault("cannot answer the script: " + errno_text());
    if (size > 0) bytes = bytes.subspan(size);
  }
}

}  // namespace spikemux::launch
