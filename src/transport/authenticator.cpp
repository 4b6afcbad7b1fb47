#include "transport/authenticator.hpp"

#include <sodium.h>

namespace spikemux {
namespace {

const unsigned char* chars(ByteView bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

}  // namespace

Authenticator::Authenticator(const LinkKey& key, std::uint64_t number) {
  static_assert(sizeof key == crypto_stream_chacha20_KEYBYTES &&
                sizeof number == crypto_stream_chacha20_NONCEBYTES);
  crypto_stream_chacha20(reinterpret_cast<unsigned char*>(&keys_), sizeof keys_, chars(bytes_of(number)),
                         key.data());
}

Tag Authenticator::tag(std::span<const ByteView> parts) const {
  static_assert(sizeof keys_.message == crypto_onetimeauth_KEYBYTES &&
                sizeof(Tag) == crypto_onetimeauth_BYTES);
  crypto_onetimeauth_state state;
  crypto_onetimeauth_init(&state, keys_.message.data());
  for (const ByteView part : parts) {
    if (!part.empty()) crypto_onetimeauth_update(&state, chars(part), part.size());
  }
  Tag tag;
  crypto_onetimeauth_final(&state, tag.data());
  return tag;
}

bool Authenticator::verify(const Tag& claimed, ByteView message) const {
  return crypto_verify_16(claimed.data(), tag({&message, 1}).data()) == 0;
}

LengthTag Authenticator::length_tag(std::uint32_t length) const {
  static_assert(sizeof keys_.length == crypto_shorthash_KEYBYTES &&
                sizeof(LengthTag) == crypto_shorthash_BYTES);
  LengthTag tag = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&tag), chars(bytes_of(length)), sizeof length,
                   keys_.length.data());
  return tag;
}

}  // namespace spikemux
