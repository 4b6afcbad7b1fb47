// Ownership of a file descriptor.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "spikemux/errors.hpp"

namespace spikemux {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) close(fd_);
  }

  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

inline std::string errno_text() { return std::generic_category().message(errno); }

/// Passes on the result of a system call that must not fail.
inline int require(int result, const char* action) {
  if (result >= 0) return result;
  const std::string cause = errno_text();
  throw Fault(std::string("cannot ") + action + ": " + cause);
}

}  // namespace spikemux
