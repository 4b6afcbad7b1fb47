// Passes the spikes that blocks pull through their sources' traces.
//
// A trace for each row would take more memory than short rows themselves, and an exponential for each block.
// So a process keeps one for each type and source, and hands the blocks what came of it.
#pragma once

#include <array>
#include <deque>

#include "simulator/engine/rows/network.hpp"

namespace spikemux::sim {

struct NumberedSpikes : PulledSpikes {
  std::uint64_t exchange = 0;  ///< Counted from 1.
  std::size_t part = 0;        ///< Of that exchange.
};

/// All workers may call it at once. It keeps the arrivals of the last two exchanges.
class PulledTraces {
 public:
  explicit PulledTraces(Network& network);

  /// Each worker calls it for every part, so that no trace misses a spike.
  void pass_own(Worker worker, const NumberedSpikes& spikes);
  /// Appends the arrivals of `some`, which are consecutive ones of `spikes` from one feed's sources.
  void append(Worker worker, SynapseType type, const NumberedSpikes& spikes, std::span<const Spike> some,
              std::vector<Arrival>& arrivals);
  /// After all workers have called it, the exchanges count from 1 again.
  void clear(Worker worker);

 private:
  /// Sources whose spikes are passed together, by the first worker that needs them.
  struct Section {
    SynapseType type = 0;
    SourceRange sources;
    SourceTrace* traces = nullptr;
  };
  struct Passed {
    Gate unlocked;
    std::atomic<bool> is_locked = false;
    std::atomic<std::uint64_t> exchange = 0;
    // By the exchange's last bit.
    std::array<const Spike*, 2> first_spikes{};
    std::array<std::vector<Arrival>, 2> arrivals;
    std::array<std::vector<SourceTrace>, 2> befores;  ///< What those point to.
  };
  struct alignas(line_bytes) PerWorker {
    TraceBatch batch;
  };

  Passed& passed_of(std::size_t part, std::size_t section) {
    return passed_[part * sections_.size() + section];
  }
  void pass_once(Worker worker, std::size_t section, const NumberedSpikes& spikes);

  Network& network_;
  std::vector<Section> sections_;  // by type and then by source
  std::deque<Passed> passed_;      // by part and then by section
  std::vector<PerWorker> workers_;
};

}  // namespace spikemux::sim
