// Reliable, ordered messages of any size to and from each peer, on each stream, within one epoch.
//
// A fragment is kept until it is acknowledged, normally by the next one that comes the other way. It is sent
// again only when the link was down or the peer reports a gap, so a slow peer never gets it twice.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "exchange/group/buffers.hpp"
#include "exchange/group/roster.hpp"
#include "exchange/group/send_window.hpp"

namespace spikemux::group {

/// Whole messages to and from one peer, on one stream and in this epoch.
struct MessageCounts {
  Rank peer = 0;
  std::uint64_t sent = 0;
  std::uint64_t taken = 0;
};

class Streams {
 public:
  Streams(Transport& transport, Roster& roster);

  /// Queues the next fragment of `message`, and removes it from there. Returns whether it was the last.
  bool push(Rank to, StreamId stream, ByteView& message);
  bool is_full(Rank to, StreamId stream) { return peer(to).out[stream].kept_bytes > max_kept_bytes; }
  bool has_message(Rank from, StreamId stream) const {
    return peers_[from] && peers_[from]->in[stream].messages > 0;
  }
  /// Replaces `first`, whose memory is used again, by the next message's first fragment. Returns the others.
  std::vector<Bytes> take(Rank from, StreamId stream, Bytes& first);
  /// Peers that are left out have none.
  std::vector<MessageCounts> message_counts(StreamId stream) const;

  /// Returns whether a task that waits on the message's stream may now go on.
  bool on_message(Rank from, const Message& message);
  /// Sends all again that `to` has not acknowledged.
  void rewind(Rank to);
  /// Sends what had to wait for the transport.
  void flush();
  /// Whether bytes wait for the transport, or in it.
  bool is_congested() const { return !congested_.empty(); }
  /// Called a few times a second. Asks after fragments that have been unacknowledged for `patience` calls.
  void query_overdue(unsigned patience);
  void query(Rank to);
  /// The peers that were asked in vain.
  std::vector<Rank> unresponsive() const;
  void reset();

  Traffic traffic() const { return traffic_; }

 private:
  static constexpr std::size_t max_kept_bytes = 4 << 20;

  struct Fragment {
    Bytes bytes;
    bool is_last = false;
  };

  struct Outgoing {
    Fifo<Fragment> kept;
    Sequence first = 0;    // of kept[0]
    std::size_t sent = 0;  // how many of `kept`
    std::size_t kept_bytes = 0;
    std::size_t sent_bytes = 0;
    std::uint64_t messages = 0;
    unsigned age = 0;      // calls of query_overdue since the last acknowledgement
    unsigned queries = 0;  // of those, the ones that asked
    SendWindow window;
    bool has_asked_for_room = false;  // since the last acknowledgement
  };

  struct Incoming {
    Fifo<Fragment> fragments;
    std::size_t messages = 0;  // whole ones among them
    std::uint64_t taken_messages = 0;
    Sequence expected = 0;
    std::size_t unacknowledged_bytes = 0;
    bool gap_reported = false;
  };

  struct Peer {
    std::array<Outgoing, stream_count> out;
    std::array<Incoming, stream_count> in;
    bool congested = false;
  };

  Peer& peer(Rank rank) { return peers_[rank] ? *peers_[rank] : add_peer(rank); }
  Peer& add_peer(Rank rank);
  void transmit(Rank to, StreamId stream);
  std::size_t window_of(Rank to, StreamId stream);
  bool is_window_full(Rank to, StreamId stream);
  void note_congestion(Rank to);
  void post(Rank to, StreamId stream, Kind kind, ByteView payload = {});
  bool release(Outgoing& out, Sequence expected);
  bool on_fragment(Rank from, const Message& message);
  bool append(Incoming& in, ByteView fragment, bool is_last);

  Transport& transport_;
  Roster& roster_;
  const bool holds_back_;  // what exceeds a stream's pace
  std::vector<std::unique_ptr<Peer>> peers_;
  std::vector<Rank> active_;  // those with a Peer
  std::vector<Rank> congested_;
  std::vector<Rank> flushing_;
  BufferPool pool_;
  Traffic traffic_;
};

}  // namespace spikemux::group
