// Deliveries for an application that keeps an array of synapses for each worker and type, sorted by source.
//
// Make the Exchange with Storage::sorted, and call this class's index() and deliver() instead of the
// exchange's. All other calls go to the exchange as usual.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "spikemux/exchange.hpp"
#include "spikemux/row_prefetch.hpp"

namespace spikemux {

class SortedDispatcher {
 public:
  /// The delay of the synapse at a place in the worker's array, in steps.
  using DelayOf = std::function<Step(Slot)>;

  /// No delay is shorter than `min_delay`, and no interval longer. Only index() with delays needs it.
  explicit SortedDispatcher(Exchange& exchange, Step min_delay = 1);
  ~SortedDispatcher();

  /// As Exchange::index. With `delay_of`, which takes two more bits for each synapse, the type is delivered
  /// by deadline: the end of a row whose input is not due in the next interval waits for the next deliver(),
  /// which reads it while frames are under way. Sorting each source's synapses by delay makes the most of it.
  void index(Worker worker, SynapseType type, Slot synapses, const SourceOf& source_of,
             const DelayOf& delay_of = {});

  /// Gets rows whose slots are places in this worker's array of the type. See for_each_prefetched().
  using Receive = std::function<void(SynapseType, std::span<const RowSpike>)>;

  /// What you do after this interval. Under run(), nothing waits at a checkpoint or the end in either case.
  enum class Then {
    anything,      ///< Such as saving, or reading or sampling synapses. So nothing waits.
    next_interval  ///< And nothing before it that depends on this one's deliveries.
  };

  /// As Exchange::deliver. Each synapse gets its spikes in step order, on the worker that indexed it.
  Duration deliver(Worker worker, const Receive& receive, Then then = Then::anything);
  /// Delivers all that is waiting for its deadline, if you change your mind after Then::next_interval.
  void deliver_waiting(Worker worker, const Receive& receive);
  /// Forgets all that is waiting, for an application that goes back to an earlier state. So does a join(),
  /// for run() and for such an application. Otherwise it is a UsageError if rows wait and the next interval
  /// does not follow theirs at once.
  void drop_waiting();

  /// Beside the exchange's tables and buffers.
  std::size_t bytes() const;

 private:
  struct WorkerState;
  class Visitor;

  WorkerState& state_of(Worker worker);
  /// Without what was waiting in an earlier epoch. Throws if the application may still need that.
  WorkerState& state_in_epoch(Worker worker, bool went_back);

  Exchange& exchange_;
  Step min_delay_;
  std::vector<WorkerState> workers_;
  std::shared_ptr<std::function<void()>> save_check_;
};

}  // namespace spikemux
