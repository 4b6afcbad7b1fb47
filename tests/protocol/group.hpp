// Runs a test's body on every rank of a joined group.
#pragma once

#include <ostream>

#include "spikemux/communicator.hpp"
#include "support/local_network.hpp"

namespace spikemux::test {

struct Size {
  Rank processes;
  Machine machines;
  friend std::ostream& operator<<(std::ostream& out, Size size) {
    return out << size.processes << "_on_" << size.machines;
  }
};

inline void run_group(const Machines& machines, const CommunicatorOptions& options,
                      const std::function<void(Communicator&)>& body) {
  const auto scheduler = make_system_scheduler();
  run_ranks(machines, [&](Transport& transport) {
    Communicator communicator(transport, *scheduler, options);
    communicator.join();
    try {
      body(communicator);
    } catch (const std::exception& error) {
      communicator.abort(1, error.what());
      throw;
    }
    communicator.leave();
  });
}

inline void run_group(Size size, const std::function<void(Communicator&)>& body) {
  run_group(make_machines(size.processes, size.machines), {}, body);
}

/// `size` bytes that depend on `seed` and on their place.
inline Bytes pattern(std::uint64_t seed, std::size_t size) {
  Bytes bytes(size);
  for (std::size_t i = 0; i < size; ++i)
    bytes[i] = static_cast<std::byte>((seed * 131 + i * 7 + i / 251) % 256);
  return bytes;
}

}  // namespace spikemux::test
