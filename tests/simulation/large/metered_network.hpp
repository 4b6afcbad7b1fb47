// The simulated network, with a count of what each machine sends, and with slow first packets.
#pragma once

#include <map>

#include "simulation/network.hpp"

namespace spikemux::simulation {

/// Of the machine that has most. Only what leaves a machine counts.
struct Costs {
  std::size_t links = 0;  ///< At once, open or being called.
  std::size_t messages = 0;
  std::size_t datagrams = 0;  ///< Among the messages.
  std::size_t bytes = 0;
  std::uint32_t rounds = 0;  ///< The longest chain of messages, each sent after the one before had come.
};

class MeteredNetwork {
 public:
  /// A machine's packets to one that it has not sent to for half a minute wait for up to `longest_wake_up`.
  MeteredNetwork(Timeline& timeline, const Machines& machines, Duration longest_wake_up);
  ~MeteredNetwork();

  Transport& attach(Actor& actor, Rank rank);
  Network& network() { return network_; }
  /// Since the last call.
  Costs take_costs();

 private:
  class Port;

  struct Path {
    Duration open_from{};
    Duration last_used = -1h;
  };

  struct Meter {
    std::set<std::pair<const Transport*, Rank>> links;
    std::size_t most_links = 0;
    std::size_t datagrams = 0;
    std::size_t messages = 0;
    std::size_t bytes = 0;
    std::map<Machine, Path> paths;

    void count_links();
  };

  /// Returns how long the message has to wait.
  Duration wake_up(Rank from, Rank to);

  Timeline& timeline_;
  const Machines& machines_;
  Duration longest_wake_up_;
  Network network_{timeline_};
  std::vector<Meter> meters_;
  std::vector<std::unique_ptr<Port>> ports_;
  std::uint32_t round_ = 0;
  std::uint32_t round_taken_ = 0;
};

}  // namespace spikemux::simulation
