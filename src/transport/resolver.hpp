// Host names to addresses, without ever blocking the caller.
#pragma once

#include <future>
#include <map>
#include <optional>
#include <thread>

#include "spikemux/core_set.hpp"
#include "transport/sockets.hpp"

namespace spikemux {

class Resolver {
 public:
  /// A look-up cannot be cancelled. One that does not end within a moment is left to itself.
  ~Resolver();

  /// The name's addresses in turn, for attempt 0, 1, ...; nothing while none is known. After a failed
  /// attempt the name is looked up again, since a replaced machine may have another address.
  std::optional<Address> find(const Endpoint& endpoint, unsigned attempt, TimePoint now);
  /// All of the name's addresses, for a caller that never learns of a failure. So they are looked up again
  /// once they are old.
  std::vector<Address> find_all(const Endpoint& endpoint, TimePoint now);
  /// For an address that works, but may no longer be the name's.
  void refresh(const Endpoint& endpoint, TimePoint now);

 private:
  struct Name {
    std::vector<Address> addresses;
    std::future<std::vector<Address>> lookup;
    std::thread thread;  ///< Joinable while `lookup` is valid.
    std::optional<TimePoint> looked_up;
    bool is_numeric = false;
  };

  /// As far as they are known. Begins a new look-up in the background if the last is older than `max_age`.
  const std::vector<Address>& addresses_of(const std::string& name, Duration max_age, TimePoint now);

  std::map<std::string, Name> names_;
  CoreSet cores_ = CoreSet::for_new_threads();
};

}  // namespace spikemux
