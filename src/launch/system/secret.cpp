#include "launch/system/secret.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "launch/system/files.hpp"
#include "launch/system/open_files.hpp"

namespace spikemux::launch {

std::uint64_t random_id() { return ByteReader(random_secret()).get<std::uint64_t>() | 1; }

Bytes random_secret() {
  Bytes secret(32);
  checked(getentropy(secret.data(), secret.size()), "get random bytes");
  return secret;
}

Bytes read_secret(const Path& file) {
  constexpr std::size_t fewest_bytes = 16;
  constexpr std::size_t most_bytes = 1 << 16;  // it may be a device without an end
  std::string text = FileReader::open_given(file, "cannot read the secret file " + file.string(),
                                            FileReader::Kinds::streams_too)
                         .text(most_bytes + 1);
  const bool is_whole = text.size() <= most_bytes;
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  const auto refuse = [&](std::string_view flaw) {
    throw InputError(fmt::format(
        "the secret file {} {}; make one with: (umask 077; head -c 32 /dev/urandom | base64 > secret)",
        file.string(), flaw));
  };
  if (!is_whole) refuse("is too long");
  if (text.empty()) refuse("is empty");
  if (text.size() < fewest_bytes) refuse(fmt::format("is too short: it needs {} characters", fewest_bytes));
  if (is_readable_by_all(file)) {
    throw InputError(
        fmt::format("every user can read the secret file, and join the run with it; run: chmod 600 {}",
                    shell_word(file)));
  }
  const ByteView bytes = text_bytes(text);
  return {bytes.begin(), bytes.end()};
}

bool is_readable_by_all(const Path& file) {
  using std::filesystem::perms;
  Path path = resolved(file);
  const auto allows = [&](perms right) { return (status_of(path).permissions() & right) != perms::none; };
  if (!is_there(path) || !allows(perms::others_read)) return false;
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (!allows(perms::others_exec)) return false;
  }
  return true;
}

}  // namespace spikemux::launch
