#include "transport/framing.hpp"

#include "transport/message.hpp"

namespace spikemux {
namespace {

/// Keeps a small buffer for reuse, but not the memory of a burst: there is one for every peer.
void reset(Bytes& buffer) {
  constexpr std::size_t kept_bytes = 64 << 10;
  if (buffer.capacity() > kept_bytes) buffer = Bytes();
  buffer.clear();
}

/// The bytes that the frame at the start of `bytes` is known to need.
std::size_t frame_size(ByteView bytes) {
  if (bytes.size() < sizeof(MessageLength)) return sizeof(MessageLength);
  return sizeof(MessageLength) + ByteReader(bytes).get<MessageLength>();
}

}  // namespace

void Outbox::push(std::span<const ByteView> parts, std::size_t skip) {
  const std::size_t end = bytes_.size();
  bytes_.resize(end + total_size(parts) - skip);
  copy_from_parts(parts, skip, std::span(bytes_).subspan(end));
}

void Outbox::pop(std::size_t size) {
  taken_ += size;
  if (taken_ < this->size()) return;  // moving the rest would cost more than has been sent
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(taken_));
  taken_ = 0;
  if (bytes_.empty()) reset(bytes_);
}

bool Deframer::feed(ByteView piece, Rank from, Receiver& receiver) {
  while (!piece.empty()) {
    const std::size_t size = frame_size(partial_.empty() ? piece : partial_);
    if (size > sizeof(MessageLength) + max_message_bytes) return false;
    const ByteView taken = piece.first(std::min(size - partial_.size(), piece.size()));
    piece = piece.subspan(taken.size());
    if (taken.size() == size) {
      receiver.on_message(from, taken.subspan(sizeof(MessageLength)));
      continue;
    }
    partial_.reserve(size);
    partial_.insert(partial_.end(), taken.begin(), taken.end());
    if (partial_.size() < frame_size(partial_)) continue;
    receiver.on_message(from, ByteView(partial_).subspan(sizeof(MessageLength)));
    reset(partial_);
  }
  return true;
}

}  // namespace spikemux
