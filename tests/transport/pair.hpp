// Two TCP transports that one thread drives in turn, and ways to get at their sockets.
#pragma once

#include <gtest/gtest.h>
#include <linux/filter.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <thread>

#include "support/local_network.hpp"
#include "support/loopback.hpp"
#include "transport/mailbox.hpp"

namespace spikemux::test {

struct Pair {
  /// On one machine or two, in a run with a third rank that never starts.
  explicit Pair(Machine machines) : loopback(Machines({"a", "b"}, {0, machines - 1, 1})) {}

  void start(Rank rank, const std::function<void(TcpOptions&)>& adjust = {}) {
    ends[rank].reset();
    boxes[rank] = {};
    TcpOptions options = loopback.options(rank);
    options.on_refusal = [this, rank](const std::string& reason) { refusals[rank].push_back(reason); };
    if (adjust) adjust(options);
    ends[rank] = make_tcp_transport(std::move(options));
  }

  bool serve(const std::function<bool()>& done, Duration limit = patience) {
    for (const TimePoint deadline = Clock::now() + limit; !done(); std::this_thread::sleep_for(200us)) {
      if (Clock::now() > deadline) return false;
      for (const Rank rank : {0, 1}) {
        if (ends[rank] && !is_paused[rank]) ends[rank]->poll(boxes[rank]);
      }
    }
    return true;
  }

  void serve_for(Duration duration) {
    serve([] { return false; }, duration);
  }

  /// Whether a new message gets to the other end.
  bool passes(Rank from) {
    const Bytes message = pattern(100, ++messages_made);
    send(*ends[from], 1 - from, message);
    const std::vector<Bytes>& received = boxes[1 - from].messages[from];
    const std::size_t earlier = received.size();
    // It need not be the last: a datagram may follow it in the same poll.
    return serve(
        [&] { return std::find(received.begin() + earlier, received.end(), message) != received.end(); });
  }

  void connect() {
    for (const Rank rank : {0, 1}) {
      if (!ends[rank]) start(rank);
    }
    ASSERT_TRUE(passes(0) && passes(1));
  }

  int links(Rank rank) { return boxes[rank].links[1 - rank]; }

  Loopback loopback;
  std::array<std::vector<std::string>, 2> refusals;
  std::array<Mailbox, 2> boxes;
  std::array<bool, 2> is_paused{};
  std::array<std::unique_ptr<Transport>, 2> ends;
  std::uint64_t messages_made = 0;
};

inline std::vector<int> open_descriptors() {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    descriptors.push_back(std::stoi(entry.path().filename()));
  }
  return descriptors;
}

/// This process's sockets whose own port (with getsockname) or whose peer's (with getpeername) is `port`.
inline std::vector<int> sockets_with(decltype(getsockname)& get_name, const ReservedPort& port) {
  std::vector<int> sockets = open_descriptors();
  std::erase_if(sockets, [&](int fd) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    return get_name(fd, reinterpret_cast<sockaddr*>(&address), &size) < 0 || address.sin_family != AF_INET ||
           ntohs(address.sin_port) != port.number();
  });
  return sockets;
}

/// Makes the kernel drop every packet for these sockets without an answer, as a cut network would.
inline bool drop_packets(const std::vector<int>& sockets) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  return std::all_of(sockets.begin(), sockets.end(), [&](int fd) {
    return setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
  });
}

inline bool is_listening(int socket) {
  int listening = 0;
  socklen_t size = sizeof listening;
  return getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &listening, &size) == 0 && listening != 0;
}

/// Lets new connections to `port` through again. The old ones stay silent, as if TCP had backed off for long.
inline void heal_listener(const ReservedPort& port) {
  for (const int fd : sockets_with(getsockname, port)) {
    if (is_listening(fd)) setsockopt(fd, SOL_SOCKET, SO_DETACH_FILTER, &fd, sizeof fd);
  }
}

}  // namespace spikemux::test
