// Messages on a stream of bytes. A frame is a message's length, then its bytes. On a stream with a key, each
// of the two is followed by its tag.
#pragma once

#include <optional>

#include "spikemux/transport.hpp"
#include "transport/authenticator.hpp"

namespace spikemux {

using MessageLength = std::uint32_t;

/// Bytes that a stream has not taken yet.
class Outbox {
 public:
  bool empty() const { return size() == 0; }
  std::size_t size() const { return bytes_.size() - taken_; }
  ByteView front() const { return ByteView(bytes_).subspan(taken_); }

  /// The concatenated parts, less their first `skip` bytes.
  void push(std::span<const ByteView> parts, std::size_t skip);
  void pop(std::size_t size);

 private:
  Bytes bytes_;
  std::size_t taken_ = 0;
};

class Framer {
 public:
  explicit Framer(const std::optional<LinkKey>& key = {}) : authenticators_(key) {}

  /// The parts of the stream's next frame. They are valid until the next call, and as long as `message` is.
  std::span<const ByteView> frame(std::span<const ByteView> message);

 private:
  std::optional<AuthenticatorSequence> authenticators_;
  MessageLength length_ = 0;
  LengthTag length_tag_ = 0;
  Tag tag_{};
  std::vector<ByteView> parts_;
};

/// Finds the messages in a stream that comes in arbitrary pieces. It copies only those that are split.
class Deframer {
 public:
  explicit Deframer(const std::optional<LinkKey>& key = {}) : authenticators_(key) {}

  /// False once the stream is damaged: a tag is wrong, or a message too long. Nothing is delivered after
  /// that.
  bool feed(ByteView piece, Rank from, Receiver& receiver);
  bool is_damaged() const { return is_damaged_; }
  /// How much has come of an unfinished message.
  std::size_t unfinished_bytes() const { return body_size_ ? partial_.size() : 0; }

 private:
  std::size_t header_size() const {
    return sizeof(MessageLength) + (authenticators_ ? sizeof(LengthTag) : 0);
  }
  void read_header(ByteView header);
  void read_body(ByteView body, Rank from, Receiver& receiver);

  std::optional<AuthenticatorSequence> authenticators_;
  std::optional<std::size_t> body_size_;  ///< Nothing while a header is due.
  Bytes partial_;                         ///< The start of the header or body that is due.
  bool is_damaged_ = false;
};

}  // namespace spikemux
