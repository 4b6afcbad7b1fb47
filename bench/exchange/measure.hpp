// Times one process on a workload. The other ranks are threads that only send their spikes.
#pragma once

#include "spikemux/exchange.hpp"
#include "workload.hpp"

namespace spikemux::bench {

/// How the application takes its deliveries.
enum class Host {
  visitor,
  masked_rows,
  queues,
  dispatcher,
  split,
  canonical,
  own_order,
  sorted,
  by_deadline,
  input_sums
};

inline bool is_sorted(Host host) {
  return host == Host::sorted || host == Host::by_deadline || host == Host::input_sums;
}

/// Wall time inside the library.
struct BuildTimes {
  Duration count{};
  Duration assign{};
  Duration place{};  ///< Or to index sorted arrays.
  Duration finish{};
};

struct Measurement;

struct Setting {
  Worker workers = 1;
  Compression compression = Compression::automatic;
  Sharing sharing = Sharing::automatic;
  Host host = Host::visitor;
  bool with_floor = false;
  bool bound = false;
  std::function<void(const Measurement&)> after_interval{};  ///< Gets that interval's times.
};

/// Times for each delivery are the median interval's, in nanoseconds of wall time x cores in use.
struct Measurement {
  BuildTimes build;
  Sharing sharing = Sharing::automatic;
  double deliveries = 0;   ///< In an interval.
  double frames_ns = 0;    ///< Encoding, relaying and decoding, on one core while the others wait.
  double deliver_ns = 0;   ///< From the decoded spikes to the neurons' input.
  double fastest_ns = 0;   ///< The same in the fastest interval, which other jobs disturb least.
  double floor_ns = 0;     ///< Finding and reading the rows, and delivering nothing.
  double build_ns = 0;     ///< For each connection, inside the library.
  double setup_bytes = 0;  ///< The peak resident memory of the build, less the synapses.
  double extra_bytes = 0;  ///< The dispatcher's or the masks'.
  ExchangeStats stats;
};

/// Throws if the neurons' input is not what the connections and spikes imply.
Measurement measure(const Workload& workload, const Setting& setting);

}  // namespace spikemux::bench
