// Host names to addresses, without ever blocking the caller.
#pragma once

#include <future>
#include <map>
#include <optional>
#include <thread>

#include "transport/sockets.hpp"

namespace spikemux {

class Resolver {
 public:
  /// A look-up cannot be cancelled. One that does not end within a moment is left to itself.
  ~Resolver();

  /// The host's addresses in turn, for attempt 0, 1, ...; nothing while none is known. After a failed
  /// attempt the name is looked up again, since a replaced machine may have another address.
  std::optional<Address> find(const Endpoint& endpoint, unsigned attempt, TimePoint now);

 private:
  struct Host {
    std::vector<Address> addresses;
    std::future<std::vector<Address>> lookup;
    std::thread thread;  ///< Joinable while `lookup` is valid.
    TimePoint next_lookup;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace spikemux
