// One connection to a proven peer. It delivers messages in order until it ends.
#pragma once

#include <optional>

#include "transport/framing.hpp"
#include "transport/handshake.hpp"
#include "transport/poller.hpp"
#include "transport/ring.hpp"
#include "transport/shared_memory.hpp"

namespace spikemux {

class Link {
 public:
  virtual ~Link() = default;

  Rank peer() const { return peer_; }
  std::size_t backlog() const { return outbox_.size(); }
  /// Sends the concatenated parts, or keeps what cannot be sent yet.
  void send(std::span<const ByteView> message);
  /// Whether the link ended because what came was not what the peer had sent.
  bool is_damaged() const { return deframer_.is_damaged(); }

  /// Handles a sign of life from the socket. False once the link has ended.
  virtual bool serve_socket(Receiver& receiver, std::span<std::byte> scratch) = 0;
  /// Whether all that was sent would survive the link's being closed.
  virtual bool is_flushed() const { return outbox_.empty(); }

 protected:
  Link(Rank peer, PolledSocket socket, Framer framer, Deframer deframer);
  /// Writes as much as fits. A failure counts as nothing written, and shows on the socket.
  virtual std::size_t write(std::span<const ByteView> parts) = 0;
  virtual void on_backlog(bool /*any*/) {}

  void flush();
  bool deliver(ByteView piece, Receiver& receiver) { return deframer_.feed(piece, peer_, receiver); }
  std::size_t unfinished_bytes() const { return deframer_.unfinished_bytes(); }
  PolledSocket& socket() { return socket_; }
  int fd() const { return socket_.get(); }

 private:
  Rank peer_;
  PolledSocket socket_;
  Outbox outbox_;
  Framer framer_;
  Deframer deframer_;
};

class TcpLink final : public Link {
 public:
  /// What the peer's kernel has acknowledged. It does so for a paused or slow process too, while it has room.
  struct SendProgress {
    std::uint64_t acknowledged_bytes = 0;
    std::size_t open_bytes = 0;
    std::optional<TimePoint> stuck_since;  ///< Nothing if all is acknowledged.
    bool has_worked = false;  ///< The link has caught up with the sender, or carried the longest of messages.
  };

  TcpLink(Rank peer, PolledSocket socket, const LinkKeys& keys)
      : Link(peer, std::move(socket), Framer(keys.sending), Deframer(keys.receiving)) {}

  bool serve_socket(Receiver& receiver, std::span<std::byte> scratch) override;
  bool is_flushed() const override;
  /// Asks the kernel, unless all is acknowledged already.
  SendProgress check_progress(TimePoint now);
  Duration round_trip() const;

  /// Every usual path carries packets with so much.
  static constexpr std::size_t small_packet_bytes = 1024;
  void send_small_packets_until(TimePoint end) { small_packets_until_ = end; }

 private:
  std::size_t write(std::span<const ByteView> parts) override;
  std::size_t write_small_packets(std::span<const ByteView> parts);
  void on_backlog(bool any) override { socket().watch_for_room(any); }
  void tell_of_piece(std::size_t size, Receiver& receiver);

  TimePoint unfinished_since_;
  std::optional<TimePoint> small_packets_until_;
  std::uint64_t written_bytes_ = 0;
  std::optional<std::uint64_t> sent_at_last_check_;
  SendProgress progress_;
};

/// A word that a process shares with all its local peers, and sets while it sleeps. The first peer that has
/// something for it clears the word and wakes it; for the others, and while it is awake, sending is free of
/// system calls.
class SleepFlag {
 public:
  using Word = std::uint32_t;

  explicit SleepFlag(const Descriptor& memory) : mapping_(memory) {}
  bool is_valid() const { return mapping_.bytes().size() == sizeof(Word); }
  void set(bool asleep) { word().store(asleep ? 1 : 0); }
  /// Whether the caller must wake the process.
  bool claim() { return word().load() != 0 && word().exchange(0) != 0; }

 private:
  std::atomic_ref<Word> word() { return std::atomic_ref(*reinterpret_cast<Word*>(mapping_.bytes().data())); }

  Mapping mapping_;
};

/// Two rings. The Unix socket serves only as a doorbell, and to show that the peer has gone. Only the two
/// processes can reach the rings, so their frames need no tags.
class SharedLink final : public Link {
 public:
  static std::size_t bytes_for(std::size_t ring_capacity) { return 2 * RingMemory::bytes_for(ring_capacity); }
  static bool can_use(const Mapping& rings) { return RingMemory::is_valid_size(rings.bytes().size() / 2); }

  SharedLink(Rank own_rank, Rank peer, PolledSocket socket, Mapping rings, SleepFlag peer_asleep);

  bool serve_socket(Receiver& receiver, std::span<std::byte> scratch) override;
  /// Safe from any thread.
  bool has_work() const { return reader_.has_chunk() || writer_.can_resume() || may_owe_doorbell_.load(); }
  void prefetch() const { reader_.prefetch(); }
  /// False if the rings were damaged.
  bool serve_rings(Receiver& receiver);

 private:
  std::size_t write(std::span<const ByteView> parts) override;
  void ring_doorbell();

  Mapping rings_;
  RingReader reader_;
  RingWriter writer_;
  SleepFlag peer_asleep_;
  /// A write does not wait for its store to reach the peer's core, so that the writes to many peers overlap.
  /// It may thus miss a peer that falls asleep at that instant; the next poll looks again.
  std::atomic<bool> may_owe_doorbell_ = false;
};

}  // namespace spikemux
