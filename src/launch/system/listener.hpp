// A listening socket on a port that the system picks, so that no other program can take it meanwhile.
#pragma once

#include "launch/system/open_files.hpp"

namespace spikemux::launch {

struct ListeningSocket {
  Descriptor socket;
  std::uint16_t port = 0;
};

enum class ListenOn { loopback, network };
inline constexpr const char* loopback_address = "127.0.0.1";

ListeningSocket listen_on_free_port(ListenOn where);

/// The address of one of this machine's network interfaces: of IPv4, or else of IPv6. Throws InputError if it
/// has none.
std::string address_of_interface(const std::string& name);

}  // namespace spikemux::launch
