#include "launch/witness/etcd_address.hpp"

#include <fmt/format.h>

#include <sstream>
// Under the address sanitizer, GCC 12 warns falsely about this header.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <regex>
#pragma GCC diagnostic pop

#include "spikemux/errors.hpp"

namespace spikemux::launch {

EtcdAddress::EtcdAddress(std::string_view address) : text(address) {
  // The address is stored and printed, so this message does not repeat it.
  if (text.find_first_of("@?") != std::string::npos) {
    throw InputError(
        "a witness's address must hold no name, password or options: set ETCDCTL_USER and ETCDCTL_PASSWORD");
  }
  const InputError unfit(fmt::format(
      "the witness '{}' is neither a folder nor etcd://HOST:PORT,HOST:PORT/PREFIX (or etcds:// for TLS)",
      text));
  constexpr std::size_t most_bytes = 1024;  // std::regex takes stack for each
  std::smatch parts;
  if (text.size() > most_bytes ||
      !std::regex_match(text, parts, std::regex(R"(etcd(s?)://([^/]+)((?:/[\w.-]+)*)/?)")))
    throw unfit;
  prefix = parts.str(3) + "/";
  const std::regex endpoint(R"(([\w.-]+|\[[[:xdigit:]:.]+\])(?::([1-9]\d{0,4}))?)");
  std::istringstream entries(parts.str(2) + ",");
  for (std::string entry; std::getline(entries, entry, ',');) {
    std::smatch member;
    if (!std::regex_match(entry, member, endpoint)) throw unfit;
    const int port = member[2].matched ? std::stoi(member[2]) : 2379;
    if (port > UINT16_MAX) throw unfit;
    members.push_back(fmt::format("http{}://{}:{}", parts.str(1), member.str(1), port));
  }
}

}  // namespace spikemux::launch
