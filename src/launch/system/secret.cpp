#include "launch/system/secret.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include "launch/system/descriptor.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {

std::uint64_t random_id() { return ByteReader(random_secret()).get<std::uint64_t>() | 1; }

Bytes random_secret() {
  Bytes secret(32);
  checked(getentropy(secret.data(), secret.size()), "get random bytes");
  return secret;
}

Bytes read_secret(const Path& file) {
  auto text = read_file(file);
  if (!text) throw InputError(fmt::format("cannot read the secret file {}", file.string()));
  text->erase(text->find_last_not_of(" \t\r\n") + 1);
  if (text->empty()) {
    throw InputError(fmt::format(
        "the secret file {} is empty; fill it with: head -c 32 /dev/urandom | base64", file.string()));
  }
  const ByteView bytes = text_bytes(*text);
  return {bytes.begin(), bytes.end()};
}

}  // namespace spikemux::launch
