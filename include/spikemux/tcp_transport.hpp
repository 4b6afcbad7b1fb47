// The transport over TCP, with shared memory between the processes of one machine.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "spikemux/digest.hpp"
#include "spikemux/transport.hpp"

namespace spikemux {

struct Endpoint {
  std::string host;
  std::uint16_t port = 0;

  /// Whether `host` is "localhost" or a loopback address. It looks up no name.
  bool is_loopback() const;
};

struct TcpOptions {
  Rank rank = 0;
  Machines machines;
  std::vector<Endpoint> endpoints;  ///< By rank. If this rank's is a loopback address, it listens only there.
  Bytes secret;                     ///< Not empty. It authenticates peers and messages, but hides nothing.
  Digest run = 0;  ///< Of all that peers must agree on. One with another value is turned away.
  /// For a run whose processes are started anew in another layout, one machine after the other. A peer of the
  /// same run with another value is turned away without a word to `on_refusal`, since that is no mistake.
  Digest generation = 0;
  /// A socket, already bound to this rank's endpoint, to listen on; the transport owns it. Or -1.
  int listener = -1;
  bool shared_memory = true;
  bool spin = true;  ///< False where processes outnumber cores.
  /// Told why a peer or a message was turned away, or this process was; rarely, however often it happens.
  std::function<void(const std::string&)> on_refusal = {};
  /// Which callers are called back at this process's address for their rank. One with other `endpoints` must
  /// answer there. One with the same is turned away only if another process does.
  enum class CallsBack { nobody, other_lists, all } calls_back = CallsBack::nobody;
  /// Told when such a peer of the same `subject` answers that another process has this one's place.
  std::function<void()> on_displaced = {};
  Digest subject = 0;   ///< What the process works on. Unlike `run`, it may be unknown to a newcomer.
  Digest instance = 0;  ///< Which piece of work on that subject. With 0, any peer's will do for on_displaced.
  std::vector<Rank> outsiders = {};  ///< Ranks whose word never does.
};

/// Raises the soft limit on open files if the run could need more. Throws Fault if it cannot listen. Its
/// destructor gives what was sent half a second to leave.
std::unique_ptr<Transport> make_tcp_transport(TcpOptions options);

}  // namespace spikemux
