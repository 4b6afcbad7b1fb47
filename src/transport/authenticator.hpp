// Proves that a message comes unchanged from the holder of a key, and which of that key's messages it is.
//
// As in RFC 8439, ChaCha20 turns the key and the message's number into a key for one Poly1305 tag. The
// message is not encrypted. journal/authenticated-links.md compares the alternatives.
#pragma once

#include <array>

#include "spikemux/bytes.hpp"

namespace spikemux {

/// A key serves one direction of one connection: two senders must never share a key.
using LinkKey = std::array<unsigned char, 32>;
using Tag = std::array<unsigned char, 16>;
using LengthTag = std::uint64_t;

/// Makes or checks the tags of one message. A sender must use each number for one message only.
class Authenticator {
 public:
  Authenticator(const LinkKey& key, std::uint64_t number);

  /// The tag of the concatenated parts.
  Tag tag(std::span<const ByteView> parts) const;
  bool verify(const Tag& claimed, ByteView message) const;
  /// Lets a stream's reader refuse a false length at once, instead of waiting for bytes that never come.
  LengthTag length_tag(std::uint32_t length) const;

 private:
  struct {
    std::array<unsigned char, 32> message;
    std::array<unsigned char, 16> length;
  } keys_{};
};

/// The authenticators of a stream's messages. Both ends count, so the numbers are not sent, and a message
/// that is repeated, moved or follows a removed one fails its check.
class AuthenticatorSequence {
 public:
  explicit AuthenticatorSequence(const LinkKey& key) : key_(key), current_(key, 0) {}

  const Authenticator& current() const { return current_; }
  void advance() { current_ = Authenticator(key_, ++number_); }

 private:
  LinkKey key_;
  std::uint64_t number_ = 0;
  Authenticator current_;
};

}  // namespace spikemux
