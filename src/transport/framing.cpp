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

std::span<const ByteView> Framer::frame(std::span<const ByteView> message) {
  length_ = static_cast<MessageLength>(total_size(message));
  parts_.assign(1, bytes_of(length_));
  if (authenticators_) {
    length_tag_ = authenticators_->current().length_tag(length_);
    tag_ = authenticators_->current().tag(message);
    authenticators_->advance();
    parts_.push_back(bytes_of(length_tag_));
  }
  parts_.insert(parts_.end(), message.begin(), message.end());
  if (authenticators_) parts_.push_back(bytes_of(tag_));
  return parts_;
}

bool Deframer::feed(ByteView piece, Rank from, Receiver& receiver) {
  while (!is_damaged_) {
    const std::size_t size = body_size_.value_or(header_size());
    ByteView due = piece.first(std::min(size - partial_.size(), piece.size()));
    piece = piece.subspan(due.size());
    if (due.size() < size) {
      if (due.empty()) return true;
      partial_.reserve(size);
      partial_.insert(partial_.end(), due.begin(), due.end());
      if (partial_.size() < size) return true;
      due = partial_;
    }
    body_size_ ? read_body(due, from, receiver) : read_header(due);
    if (!partial_.empty()) reset(partial_);
  }
  return false;
}

void Deframer::read_header(ByteView header) {
  ByteReader reader(header);
  const auto length = reader.get<MessageLength>();
  body_size_ = length + (authenticators_ ? sizeof(Tag) : 0);
  is_damaged_ = length > max_message_bytes ||
                (authenticators_ && reader.get<LengthTag>() != authenticators_->current().length_tag(length));
}

void Deframer::read_body(ByteView body, Rank from, Receiver& receiver) {
  body_size_.reset();
  ByteView message = body;
  if (authenticators_) {
    message = body.first(body.size() - sizeof(Tag));
    is_damaged_ = !authenticators_->current().verify(ByteReader(body.last(sizeof(Tag))).get<Tag>(), message);
    authenticators_->advance();
  }
  if (!is_damaged_) receiver.on_message(from, message);
}

}  // namespace spikemux
