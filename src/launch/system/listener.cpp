#include "launch/system/listener.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

namespace spikemux::launch {

Listener listen_on_free_port(Reach reach) {
  Descriptor opened(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_addr.s_addr = htonl(reach == Reach::loopback ? INADDR_LOOPBACK : INADDR_ANY);
  socklen_t size = sizeof address;
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  checked(bind(opened.get(), generic, size), "find a free port");
  checked(listen(opened.get(), SOMAXCONN), "listen on a free port");
  checked(getsockname(opened.get(), generic, &size), "read a socket's port");
  return {std::move(opened), ntohs(address.sin_port)};
}

}  // namespace spikemux::launch
