// Runs an explicit network through the exchange on any layout, and says what a naive simulator would do.
#pragma once

#include <functional>
#include <ostream>
#include <vector>

#include "spikemux/dispatcher.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux::test {

struct Connection {
  SourceId source = 0;
  SourceId target = 0;
  SynapseType type = 0;
};

struct Network {
  SourceId neurons = 1;
  SynapseType types = 1;
  std::vector<Connection> connections = {};
  std::vector<Spike> spikes = {};
  Step interval_steps = 15;
};

/// Through which of the library's interfaces the host takes its deliveries.
enum class Host { visitor, dispatcher, split, own_order };

struct Layout {
  Rank processes = 1;
  Thread threads = 1;
  Worker workers = 1;
  Compression compression = Compression::automatic;
  Sharing sharing = Sharing::automatic;
  Host host = Host::visitor;
  Order order = Order::any;
  bool scattered = false;  ///< Neurons are placed by a hash, not round robin.
  std::size_t batch = 1000;
};
std::ostream& operator<<(std::ostream& out, const Layout& layout);

/// Each compression with each sharing that it allows.
std::vector<Layout> every_setting(Layout base);

struct Delivery {
  Step step = 0;
  std::uint32_t connection = 0;  ///< Its index in the network.
  friend auto operator<=>(const Delivery&, const Delivery&) = default;
};
using Deliveries = std::vector<std::vector<Delivery>>;  ///< By target.

struct Outcome {
  Deliveries arrived;  ///< In the order of arrival.
  std::vector<ExchangeStats> stats;
  std::vector<Sharing> sharings;
  Digest table_digest = 0;

  Deliveries sorted() const;
  std::uint64_t total(std::uint64_t ExchangeStats::*field) const;
};

/// Also checks the promises about slots, rows, owners and step order, and throws if one is broken.
Outcome simulate(const Network& network, const Layout& layout);

Deliveries expected_deliveries(const Network& network);
Deliveries expected_canonical_deliveries(const Network& network);
std::uint64_t expected_entries(const Network& network, const Layout& layout);

/// Runs `body` on every rank of a joined group.
void with_communicators(Rank processes, const std::function<void(Communicator&)>& body);

}  // namespace spikemux::test
