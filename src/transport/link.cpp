#include "transport/link.hpp"

#include <array>

#include "transport/message.hpp"
#include "transport/sockets.hpp"

namespace spikemux {
namespace {

constexpr Duration usual_message_time = std::chrono::milliseconds(50);

std::span<std::byte> half(const Mapping& mapping, bool second) {
  const std::size_t size = mapping.bytes().size() / 2;
  return mapping.bytes().subspan(second ? size : 0, size);
}

}  // namespace

Link::Link(Rank peer, PolledSocket socket, Framer framer, Deframer deframer)
    : peer_(peer), socket_(std::move(socket)), framer_(std::move(framer)), deframer_(std::move(deframer)) {
  socket_.rename({Token::Kind::link, peer});
}

void Link::send(std::span<const ByteView> message) {
  const std::span<const ByteView> frame = framer_.frame(message);
  const std::size_t written = outbox_.empty() ? write(frame) : 0;
  if (written == total_size(frame)) return;
  outbox_.push(frame, written);
  on_backlog(true);
}

void Link::flush() {
  if (outbox_.empty()) return;
  const ByteView waiting = outbox_.front();
  outbox_.pop(write({&waiting, 1}));
  on_backlog(!outbox_.empty());
}

std::size_t TcpLink::write(std::span<const ByteView> parts) {
  const std::size_t written =
      small_packets_until_ ? write_small_packets(parts) : send_parts(fd(), parts).value_or(0);
  written_bytes_ += written;
  return written;
}

std::size_t TcpLink::write_small_packets(std::span<const ByteView> parts) {
  if (small_packets_until_ < std::chrono::steady_clock::now()) small_packets_until_.reset();
  std::array<std::byte, small_packet_bytes> buffer;
  const std::size_t size = total_size(parts);
  std::size_t written = 0;
  while (written < size) {
    const auto packet = std::span(buffer).first(std::min(buffer.size(), size - written));
    copy_from_parts(parts, written, packet);
    const std::size_t taken = send_packet(fd(), packet).value_or(0);
    written += taken;
    if (taken < packet.size()) break;
  }
  return written;
}

bool TcpLink::serve_socket(Receiver& receiver, std::span<std::byte> scratch) {
  flush();
  constexpr int max_reads = 16;  // so that one busy peer cannot keep the others waiting
  for (int reads = 0; reads < max_reads; ++reads) {
    const BytesMoved size = receive_into(fd(), scratch);
    if (!size || !deliver(scratch.first(*size), receiver)) return false;
    if (*size > 0 && unfinished_bytes() > 0) tell_of_piece(*size, receiver);
    if (*size < scratch.size()) break;
  }
  return true;
}

void TcpLink::tell_of_piece(std::size_t size, Receiver& receiver) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (unfinished_bytes() <= size) unfinished_since_ = now;
  if (now - unfinished_since_ > usual_message_time) receiver.on_piece(peer());
}

bool TcpLink::is_flushed() const { return Link::is_flushed() && unsent_bytes(fd()) == 0; }

Duration TcpLink::round_trip() const { return round_trip_time(fd()); }

TcpLink::SendProgress TcpLink::check_progress(TimePoint now) {
  const bool was_open = progress_.acknowledged_bytes < written_bytes_;
  // The kernel's count may include the end of the handshake.
  const std::uint64_t open =
      was_open ? std::min<std::uint64_t>(unacknowledged_bytes(fd()), written_bytes_) : 0;
  const std::uint64_t acknowledged = written_bytes_ - open;
  if (open == 0) {
    progress_.stuck_since.reset();
  } else if (acknowledged != progress_.acknowledged_bytes || !progress_.stuck_since) {
    progress_.stuck_since = now;
  }
  progress_.acknowledged_bytes = acknowledged;
  progress_.open_bytes = open;
  const std::uint64_t sent = written_bytes_ + backlog();
  progress_.has_worked |=
      acknowledged >= std::min<std::uint64_t>(sent_at_last_check_.value_or(sent), 2 * max_message_bytes);
  sent_at_last_check_ = sent;
  return progress_;
}

SharedLink::SharedLink(Rank own_rank, Rank peer, PolledSocket socket, Mapping rings, SleepFlag peer_asleep)
    : Link(peer, std::move(socket), Framer(), Deframer()),
      rings_(std::move(rings)),
      reader_(half(rings_, own_rank < peer)),
      writer_(half(rings_, own_rank > peer)),
      peer_asleep_(std::move(peer_asleep)) {}

std::size_t SharedLink::write(std::span<const ByteView> parts) {
  const std::size_t written = writer_.write(parts);
  if (written == 0) return 0;
  ring_doorbell();
  may_owe_doorbell_.store(true, std::memory_order_relaxed);
  return written;
}

void SharedLink::ring_doorbell() {
  if (peer_asleep_.claim()) send_with(fd(), bytes_of(std::byte{}), {});
}

bool SharedLink::serve_socket(Receiver& receiver, std::span<std::byte> scratch) {
  const bool is_open = receive_into(fd(), scratch).has_value();
  return serve_rings(receiver) && is_open;  // a peer's last words outlive it
}

bool SharedLink::serve_rings(Receiver& receiver) {
  flush();
  if (may_owe_doorbell_.load() && may_owe_doorbell_.exchange(false)) ring_doorbell();  // a full barrier
  // A lap at most, so that one busy peer cannot keep the others waiting.
  for (std::size_t read = 0; read < reader_.capacity();) {
    const std::optional<ByteView> chunk = reader_.peek();
    if (!chunk || !deliver(*chunk, receiver)) return false;
    if (chunk->empty()) break;
    if (reader_.pop(*chunk)) ring_doorbell();
    read += chunk->size();
  }
  return true;
}

}  // namespace spikemux
