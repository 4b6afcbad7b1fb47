// A receiver that keeps all it is told.
#pragma once

#include <functional>
#include <map>

#include "spikemux/digest.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::test {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Long enough for a crowded machine. A wait that misses its wake-up takes all of it, and so fails its test.
inline constexpr Duration patience = 30s;

inline Bytes pattern(std::size_t size, std::uint64_t seed) {
  Bytes bytes(size);
  for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<std::byte>(mix(seed + i / 8) >> (i % 8 * 8));
  return bytes;
}

inline void send(Transport& transport, Rank to, ByteView message) { transport.send(to, {&message, 1}); }

struct Mailbox : Receiver {
  void on_message(Rank from, ByteView message) override {
    if (links[from] == 0) ++messages_without_link;
    messages[from].emplace_back(message.begin(), message.end());
  }
  void on_link(Rank peer) override { ++links[peer]; }

  /// Whether `done` came true in time.
  bool serve(Transport& transport, const std::function<bool()>& done, Duration limit = patience,
             bool spin = false) {
    const TimePoint deadline = Clock::now() + limit;
    for (; Clock::now() < deadline; transport.wait(deadline - Clock::now(), spin)) {
      transport.poll(*this);
      if (done()) return true;
    }
    return false;
  }

  bool await(Transport& transport, Rank from, std::size_t count, bool spin = false) {
    const auto has_all = [&] { return messages[from].size() >= count; };
    return serve(transport, has_all, patience, spin);
  }

  std::map<Rank, std::vector<Bytes>> messages;
  std::map<Rank, int> links;
  int messages_without_link = 0;
};

}  // namespace spikemux::test
