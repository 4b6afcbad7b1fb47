// The application program of the process under test.
#pragma once

#include <optional>

#include "masked_rows.hpp"
#include "measure.hpp"
#include "spikemux/dispatcher.hpp"
#include "spikemux/input_sums.hpp"
#include "spikemux/shared_queues.hpp"
#include "spikemux/sorted_dispatcher.hpp"

namespace spikemux::bench {

std::vector<int> allowed_cores();
ExchangeOptions options_for(const Workload& workload, const Setting& setting);

class Process {
 public:
  Process(const Workload& workload, const Setting& setting, Communicator& communicator);

  Exchange& exchange() { return exchange_; }
  /// Calls `before_synapses` once the slots are assigned, if the library assigns them.
  BuildTimes build(const std::function<void()>& before_synapses);
  /// `spikes` are those of all ranks. Only masked rows use them.
  void deliver(std::span<const Spike> spikes);
  void read_only();
  void deliver_waiting();
  /// Takes the input of these steps out of the rings, as neurons would, and returns its digest.
  Digest consume(Interval interval);
  /// `step_factors` holds, by source, the sum of step_factor over its spikes.
  Digest expected_digest(const LargeArray<std::uint64_t>& step_factors);
  std::size_t synapse_bytes() const;
  std::size_t extra_bytes() const;

 private:
  /// Returns the longest time that a worker spent in `timed`.
  Duration for_each_batch(const std::function<void(const Batch&, std::span<Slot>)>& timed,
                          const std::function<void(const Batch&, std::span<Slot>)>& untimed = {});
  Duration build_sorted();
  Synapse synapse_of(Thread thread, std::uint64_t connection) const;
  SortedDispatcher::Receive receiver_of(Worker worker);
  void deliver_through_queues();
  void move_sums_to_ring(Worker worker, Interval interval);
  void allocate();
  void place(const Batch& batch, std::span<Slot> slots);
  void store(const Batch& batch, std::span<Slot> slots);
  Ring ring_of(Worker worker) { return {rings_[worker].data(), ring_width_}; }

  const Workload& workload_;
  const Setting& setting_;
  std::unique_ptr<Workers> workers_;
  Exchange exchange_;
  std::size_t ring_width_;
  std::vector<LargeArray<std::int64_t>> rings_;  // by worker
  std::vector<LargeArray<Synapse>>
      synapses_;  // by type and slot; or one array, in the application's own order
  std::optional<Dispatcher> dispatcher_;
  std::optional<OwnOrderDispatcher<>> own_order_;
  std::optional<SortedDispatcher> sorted_;  // `synapses_` is then by worker and type
  std::optional<MaskedRows> masked_rows_;
  std::optional<SharedQueues<sizeof(Input)>> queues_;  // one for each ring
  std::vector<InputSums> sums_;                        // by worker
};

}  // namespace spikemux::bench
