#include "launch/start/members/knocker.hpp"

#include <algorithm>
#include <deque>

#include "transport/resolver.hpp"

namespace spikemux::launch {
namespace {

constexpr std::size_t most_open_knocks = 32;
/// A name server that is only slow must not pass for a cut.
constexpr Duration patience_with_names = std::chrono::seconds(15);

/// A refusal comes from the other machine's system too, but a router's "unreachable" does not. An error is
/// told only once, so the lack of one shows nothing.
bool was_answered(const Descriptor& socket) {
  Address peer{.size = sizeof peer.storage};
  if (getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) == 0) return true;
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 &&
         (error == ECONNREFUSED || error == ECONNRESET);
}

class Knocker {
 public:
  bool knock(const Endpoint& endpoint) {
    bool is_answered = std::ranges::any_of(knocks_, was_answered);
    if (is_answered) knocks_.clear();
    const TimePoint now = std::chrono::steady_clock::now();
    first_knock_ = first_knock_.value_or(now);
    const std::vector<Address> addresses = resolver_.find_all(endpoint, now);
    for (const Address& address : addresses) {
      Descriptor socket = start_connecting(address);
      is_answered |= !socket && errno == ECONNREFUSED;
      if (socket) knocks_.push_back(std::move(socket));
      if (knocks_.size() > most_open_knocks) knocks_.pop_front();
    }
    return is_answered || (addresses.empty() && now - *first_knock_ < patience_with_names);
  }

 private:
  Resolver resolver_;
  std::deque<Descriptor> knocks_;
  std::optional<TimePoint> first_knock_;
};

}  // namespace

std::function<bool(Machine)> make_knocker(std::vector<Endpoint> launchers) {
  return [launchers = std::move(launchers), knocker = std::make_shared<Knocker>()](Machine machine) {
    return knocker->knock(launchers.at(machine));
  };
}

}  // namespace spikemux::launch
