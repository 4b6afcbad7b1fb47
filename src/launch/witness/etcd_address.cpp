#include "launch/witness/etcd_address.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <optional>

#include "spikemux/errors.hpp"

namespace spikemux::launch {
namespace {

bool consists_of(std::string_view text, std::string_view characters) {
  return !text.empty() && text.find_first_not_of(characters) == std::string_view::npos;
}

bool is_name(std::string_view text) {
  return consists_of(text, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-");
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (std::size_t end = 0; end != std::string_view::npos; text.remove_prefix(end + 1)) {
    end = text.find(separator);
    parts.push_back(text.substr(0, end));
  }
  return parts;
}

/// HOST:PORT, from that or from HOST alone, which may be [IPV6].
std::optional<std::string> endpoint_of(std::string_view entry) {
  const bool is_ipv6 = entry.starts_with('[');
  const std::string_view host = entry.substr(0, is_ipv6 ? entry.find(']') + 1 : entry.find(':'));
  if (host.empty()) return {};
  if (is_ipv6 ? !consists_of(host.substr(1, host.size() - 2), "0123456789abcdefABCDEF:.") : !is_name(host))
    return {};
  const std::string_view rest = entry.substr(host.size());
  std::uint16_t port = 2379;
  if (!rest.empty()) {
    const auto [end, error] = std::from_chars(rest.begin() + 1, rest.end(), port);
    if (rest[0] != ':' || error != std::errc() || end != rest.end() || rest[1] == '0') return {};
  }
  return fmt::format("{}:{}", host, port);
}

std::string url_of(const std::string& endpoint, bool uses_tls) {
  return (uses_tls ? "https://" : "http://") + endpoint;
}

}  // namespace

EtcdAddress::EtcdAddress(std::string_view address) : text(address) {
  // The address is stored and printed, so this message does not repeat it.
  if (text.find_first_of("@?") != std::string::npos) {
    throw InputError(
        "a witness's address must hold no name, password or options: set ETCDCTL_USER and ETCDCTL_PASSWORD");
  }
  const InputError unfit(fmt::format(
      "the witness '{}' is neither a folder nor etcd://HOST:PORT,HOST:PORT/PREFIX (or etcds:// for TLS)",
      text));
  constexpr std::size_t most_bytes = 1024;  // It stands in every stored file.
  const bool uses_tls = address.starts_with("etcds://");
  if (address.size() > most_bytes || (!uses_tls && !address.starts_with("etcd://"))) throw unfit;
  address.remove_prefix(address.find("//") + 2);
  if (address.ends_with('/')) address.remove_suffix(1);
  const std::vector<std::string_view> parts = split(address, '/');
  if (!std::all_of(parts.begin() + 1, parts.end(), is_name)) throw unfit;
  prefix = fmt::format("{}/", address.substr(parts.front().size()));
  for (const std::string_view entry : split(parts.front(), ',')) {
    const std::optional<std::string> endpoint = endpoint_of(entry);
    if (!endpoint) throw unfit;
    members.push_back(url_of(*endpoint, uses_tls));
  }
}

std::vector<std::string> urls_of_endpoints(std::string_view list) {
  std::vector<std::string> urls;
  for (std::string_view entry : split(list, ',')) {
    const bool uses_tls = !entry.starts_with("http://");
    if (!uses_tls || entry.starts_with("https://")) entry.remove_prefix(entry.find("//") + 2);
    if (entry.ends_with('/')) entry.remove_suffix(1);
    if (const auto endpoint = endpoint_of(entry)) urls.push_back(url_of(*endpoint, uses_tls));
  }
  return urls;
}

}  // namespace spikemux::launch
