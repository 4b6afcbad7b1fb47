// The first rank's link to the script that drives a run.
//
// The script gives `serve` a packet socket as its standard input. In each epoch the first rank sends it a new
// stream socket through that, so no half message outlives a rank, and the script repeats its open request.
#pragma once

#include <optional>

#include "base/descriptor.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/types.hpp"

namespace spikemux::launch {

/// The first three are those of sim::EntryKind. python/spikemux/nest/messages.py has the bodies.
enum class Verb : std::uint32_t {
  idle,
  advance,
  edit,
  set_weights,
  read_state,
  read_weights,
  read_traces,
  read_own_traces
};
enum class Reply : std::uint64_t { done, events, refused };

struct Order {
  Verb verb = Verb::idle;
  Step events_after = 0;     ///< The script has the events up to this step.
  std::uint64_t number = 0;  ///< The entries of the log that the script knows of.
  Bytes body = {};
};

class Client {
 public:
  /// Throws InputError if the standard input is no such socket.
  static void require_socket();

  /// In place of the last connection.
  void connect();
  /// Empty if none has begun to come in that time, or if the script is gone.
  std::optional<Order> receive(Duration patience);
  /// It does nothing if the script is gone.
  void send(Reply kind, ByteView body);
  bool is_gone() const;

 private:
  bool read(std::span<std::byte> into);
  void write(ByteView bytes);

  Descriptor stream_;
};

}  // namespace spikemux::launch
