// A message of Protocol Buffers, as far as etcd's calls need one: its fields are numbers, texts and messages.
#pragma once

#include "spikemux/bytes.hpp"

namespace spikemux::launch {

class Protobuf {
 public:
  Protobuf() = default;
  explicit Protobuf(ByteView bytes) : bytes_(bytes.begin(), bytes.end()) {}

  const Bytes& bytes() const { return bytes_; }
  std::string text() const { return {reinterpret_cast<const char*>(bytes_.data()), bytes_.size()}; }

  Protobuf& with(unsigned field, std::uint64_t number);
  Protobuf& with(unsigned field, const Protobuf& message);
  Protobuf& with(unsigned field, std::string_view text) { return with(field, Protobuf(text_bytes(text))); }

  // These throw FormatError. A sender leaves out what is 0 or empty.
  /// The texts or messages of a repeated field.
  std::vector<Protobuf> all(unsigned field) const;
  Protobuf operator[](unsigned field) const;
  std::uint64_t number(unsigned field) const;

 private:
  Bytes bytes_;
};

}  // namespace spikemux::launch
