// Messages on a stream of bytes: each is its length, then its bytes.
#pragma once

#include "spikemux/transport.hpp"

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

/// Finds the messages in a stream that comes in arbitrary pieces. It copies only those that are split.
class Deframer {
 public:
  /// False if the stream announces a message that is too long. It is then of no further use.
  bool feed(ByteView piece, Rank from, Receiver& receiver);

 private:
  Bytes partial_;
};

}  // namespace spikemux
