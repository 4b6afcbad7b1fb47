// Moves messages between the processes of a run, and promises little: a message arrives unchanged or not at
// all, and only from a peer that proved it belongs to the run. Communicator adds order, retries and epochs.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "spikemux/bytes.hpp"
#include "spikemux/machines.hpp"

namespace spikemux {

inline constexpr std::size_t max_message_bytes = (1 << 20) + 4096;
inline constexpr std::size_t max_datagram_bytes = 256;

class Receiver {
 public:
  virtual ~Receiver() = default;
  /// `message` is valid during the call, which may send. No call may throw.
  virtual void on_message(Rank from, ByteView message) = 0;
  /// A link to `peer` came up, for the first time or again. Earlier messages may be lost, both ways.
  virtual void on_link(Rank peer) = 0;
  /// More has come of a message that takes long. A transport that tells this has no slow link taken for cut.
  virtual void on_piece(Rank /*from*/) {}
};

/// Any thread may call wait and wake at any time, but only one waits at once. The caller serialises all other
/// calls.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual Rank rank() const = 0;
  virtual const Machines& machines() const = 0;
  /// For reports: "mpi", "tcp", "shared_memory" on one machine, or "none" for a lone process.
  virtual const char* name() const { return "custom"; }
  /// Whether the application may block all calls of this transport while it waits for a peer. Messages then
  /// leave without poll(), and nothing that a peer needs is held back for later.
  virtual bool can_be_shut_out() const { return false; }

  /// Copies the concatenated `parts`, at most max_message_bytes, for another rank, and never blocks. A
  /// message opens a link if there is none, and its sender then keeps that up. While no link is up, a message
  /// may be dropped; on_link follows any loss, but a link that died silently is noticed only by sending on
  /// it.
  virtual void send(Rank to, std::span<const ByteView> parts) = 0;
  /// For at most max_datagram_bytes that are not worth a link. They may be lost, repeated or overtaken.
  virtual void send_datagram(Rank to, ByteView message) { send(to, {&message, 1}); }
  /// The bytes for `to` that the transport still holds.
  virtual std::size_t backlog(Rank to) const = 0;
  /// If not, a message to `peer` may wait for as long as it takes a link to come up.
  virtual bool has_link(Rank /*peer*/) const { return true; }
  /// Whether the peer's machine has answered that no process listens for it, and none has since.
  virtual bool is_vacant(Rank /*peer*/) const { return false; }
  /// Closes a link to `peer` that this end has opened, or gives up opening it, and drops what waits for it.
  virtual void hang_up(Rank /*peer*/) {}
  /// Does all that can be done without blocking. A message may need it in order to leave.
  virtual void poll(Receiver& receiver) = 0;
  /// Blocks until poll may have something to do, wake is called, or `limit` passes. With `spin`, it first
  /// busy-waits for a short while, if that pays on this transport and machine.
  virtual void wait(Duration limit, bool spin) = 0;
  /// Ends the current wait, or else the next one.
  virtual void wake() = 0;

  /// For Communicator, which counts those that have left, by their run's id, so that the next ignores their
  /// messages.
  std::map<std::uint64_t, std::uint64_t> finished_runs;
};

/// For a run of one process. It opens no socket.
std::unique_ptr<Transport> make_solo_transport();

}  // namespace spikemux
