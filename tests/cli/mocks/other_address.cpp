// A machine with another address than the list gives it: what it binds on 127.0.0.1 lands on 127.0.0.2.
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>

#include "interpose.hpp"

extern "C" int bind(int fd, const sockaddr* addr, socklen_t len) noexcept {
  const auto real = systems<int(int, const sockaddr*, socklen_t)>("bind");
  if (addr->sa_family != AF_INET) return real(fd, addr, len);
  sockaddr_in moved{};
  std::memcpy(&moved, addr, sizeof moved);
  if (moved.sin_addr.s_addr == htonl(INADDR_LOOPBACK)) moved.sin_addr.s_addr = htonl(INADDR_LOOPBACK + 1);
  return real(fd, reinterpret_cast<const sockaddr*>(&moved), sizeof moved);
}
