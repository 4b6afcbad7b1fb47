#include "spikemux/sorted_dispatcher.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "exchange/group/member.hpp"
#include "exchange/tables/check_id.hpp"
#include "exchange/tables/lookup/bit_string.hpp"
#include "spikemux/later_rows.hpp"

namespace spikemux {
namespace {

using namespace tables;

/// 24 MB for each worker, in a burst.
constexpr std::size_t most_waiting_rows = std::size_t{1} << 20;

/// For each synapse, by how many thirds of the shortest delay its own exceeds that, up to 3. It tells whether
/// a delivery can wait, without the cache miss for the synapse that waiting is meant to put off.
class Slack {
 public:
  Slack() = default;
  Slack(Slot synapses, const SortedDispatcher::DelayOf& delay_of, Step min_delay)
      : bits_(make_bit_string(2 * synapses)) {
    for (Slot slot = 0; slot < synapses; ++slot) {
      const Step delay = delay_of(slot);
      if (delay < min_delay) {
        throw UsageError(fmt::format("synapse {} has a delay of {} steps, but the shortest is {}", slot,
                                     delay, min_delay));
      }
      const std::uint64_t excess = std::uint64_t{3} * (delay - min_delay);
      std::uint32_t thirds = 0;
      for (std::uint64_t third = 1; third <= 3; ++third) thirds += excess >= third * min_delay ? 1 : 0;
      or_bits(bits_.data(), 2 * slot, thirds);
    }
  }

  bool is_known() const { return bits_.size() > 0; }
  void prefetch(const Row& row) const {
    prefetch_bits(bits_.data(), 2 * (row.first + row.count - std::min(row.count, pairs_at_once)));
  }
  std::size_t bytes() const { return bits_.bytes(); }

  /// The length of the row up to its last synapse with at most so many thirds, of 0 to 2.
  std::uint32_t length_through(const Row& row, unsigned thirds) const {
    constexpr std::uint64_t low_bits = 0x5555555555555555;
    const std::uint64_t one_waits = thirds == 0 ? low_bits : 0;
    const std::uint64_t two_wait = thirds <= 1 ? low_bits : 0;
    for (std::uint32_t end = row.count;;) {
      const std::uint32_t length = std::min(end, pairs_at_once);
      end -= length;
      const std::uint64_t pairs = bits_from(bits_.data(), 2 * (row.first + end));
      const std::uint64_t waiting = (pairs >> 1 & (pairs | two_wait)) | (pairs & one_waits);
      const std::uint64_t due = ~waiting & low_bits & low_mask(2 * length);
      if (end == 0 || due != 0) return end + std::bit_width(2 * due + 1) / 2;
    }
  }

 private:
  static constexpr std::uint32_t pairs_at_once = bits_at_once / 2;

  LargeArray<std::uint8_t> bits_;
};

}  // namespace

struct alignas(64) SortedDispatcher::WorkerState {
  std::vector<Slack> slack;  // by type, up to the last that has any
  LaterRows waiting{most_waiting_rows};
  Step last_step = 0;         // of the interval whose rows are waiting
  std::uint64_t joins = 0;    // the communicator's, at that time
  bool is_under_run = false;  // whose joins take the application back
  std::vector<std::uint32_t> lengths;
  std::vector<RowSpike> due;
  std::vector<RowSpike> rests;
};

SortedDispatcher::SortedDispatcher(Exchange& exchange, Step min_delay)
    : exchange_(exchange), min_delay_(min_delay), workers_(exchange.workers().size()) {
  if (exchange.options().storage != Storage::sorted)
    throw UsageError("a SortedDispatcher needs an exchange with Storage::sorted");
  if (min_delay == 0) throw UsageError("the shortest delay is at least one step");
  save_check_ = exchange.communicator().impl().save_guard.add(&exchange, [this] {
    if (std::ranges::all_of(workers_, [](const WorkerState& state) { return state.waiting.empty(); })) return;
    throw DeliveriesWaiting(
        "deliveries are waiting for their deadline: call deliver_waiting() before the state is saved, and "
        "before close()");
  });
}

SortedDispatcher::~SortedDispatcher() = default;

SortedDispatcher::WorkerState& SortedDispatcher::state_of(Worker worker) {
  check_id("worker", worker, workers_.size());
  return workers_[worker];
}

void SortedDispatcher::index(Worker worker, SynapseType type, Slot synapses, const SourceOf& source_of,
                             const DelayOf& delay_of) {
  exchange_.index(worker, type, synapses, source_of);
  if (!delay_of || synapses == 0) return;
  std::vector<Slack>& slack = state_of(worker).slack;
  slack.resize(std::max<std::size_t>(slack.size(), type + 1));
  slack[type] = Slack(synapses, delay_of, min_delay_);
}

class SortedDispatcher::Visitor {
 public:
  struct Item {};  // The owner reads its rows itself, so nothing is handed over.

  Visitor(SortedDispatcher& dispatcher, Worker worker, const Receive& receive)
      : exchange_(dispatcher.exchange_),
        min_delay_(dispatcher.min_delay_),
        state_(dispatcher.state_of(worker)),
        receive_(receive) {}

  template <class Out>
  void read(SynapseType type, std::span<const RowSpike> rows, Out& /*out*/) {
    if (type < state_.slack.size() && state_.slack[type].is_known()) {
      // Reading these rows whole instead would let them overtake their synapses' earlier spikes.
      while (!state_.waiting.has_room(rows.size()) && pass_waiting()) continue;
      rows = cut(type, rows);
    }
    if (!rows.empty()) receive_(type, rows);
  }
  template <class Out>
  bool catch_up(Out& /*out*/) {
    return pass_waiting();
  }
  void apply(Item /*item*/) {}

  bool pass_waiting() {
    const LaterRows::Batch batch = state_.waiting.take_due(max_step);
    if (!batch.rows.empty()) receive_(batch.type, batch.rows);
    return !batch.rows.empty();
  }

 private:
  /// Returns the rows' parts that are due, and keeps the rest.
  std::span<const RowSpike> cut(SynapseType type, std::span<const RowSpike> rows);

  const Exchange& exchange_;
  Step min_delay_;
  WorkerState& state_;
  const Receive& receive_;
};

std::span<const RowSpike> SortedDispatcher::Visitor::cut(SynapseType type, std::span<const RowSpike> rows) {
  const Slack& slack = state_.slack[type];
  const Interval interval = exchange_.interval();
  if (interval.steps() > min_delay_) {
    throw UsageError(fmt::format("an interval of {} steps is longer than the shortest delay, {}",
                                 interval.steps(), min_delay_));
  }
  for (const RowSpike& row : rows) slack.prefetch(row);
  state_.due.resize(std::max(state_.due.size(), rows.size()));
  state_.rests.resize(state_.due.size());
  state_.lengths.resize(state_.due.size());
  // A pass of its own, since the next one cannot place a row before it knows the length of the last.
  std::ranges::transform(rows, state_.lengths.begin(), [&](const RowSpike& row) {
    // Input is due in the next interval if its delay exceeds the shortest by at most the spike's age.
    const std::uint64_t age = std::uint64_t{3} * (interval.last - row.step);
    return slack.length_through(row,
                                (age >= min_delay_ ? 1 : 0) + (age >= std::uint64_t{2} * min_delay_ ? 1 : 0));
  });
  RowSpike* due = state_.due.data();
  RowSpike* rest = state_.rests.data();
  const std::uint32_t* lengths = state_.lengths.data();
  for (const RowSpike row : rows) {
    const std::uint32_t length = *lengths++;
    *due = {{.first = row.first, .count = length, .source = row.source}, row.step};
    *rest = {{.first = row.first + length, .count = row.count - length, .source = row.source}, row.step};
    due += length > 0 ? 1 : 0;
    rest += length < row.count ? 1 : 0;
  }
  state_.waiting.keep({.type = type, .rows = {state_.rests.data(), rest}});
  return {state_.due.data(), due};
}

SortedDispatcher::WorkerState& SortedDispatcher::state_in_epoch(Worker worker, bool went_back) {
  WorkerState& state = state_of(worker);
  const Communicator::Impl& own = exchange_.communicator().impl();
  if (state.joins == own.joins) return state;
  if (!state.waiting.empty() && !went_back && !state.is_under_run) {
    throw UsageError(
        "deliveries were waiting at the join(): call deliver_waiting() before it, or drop_waiting() if you "
        "go back");
  }
  state.waiting.clear();
  state.joins = own.joins;
  return state;
}

Duration SortedDispatcher::deliver(Worker worker, const Receive& receive, Then then) {
  const SaveGuard& guard = exchange_.communicator().impl().save_guard;
  const Interval interval = exchange_.interval(worker);
  WorkerState& state = state_in_epoch(worker, interval.first != state_of(worker).last_step + 1);
  if (!state.waiting.empty() && interval.first != state.last_step + 1 && !exchange_.repeats_interval()) {
    throw UsageError(
        fmt::format("deliveries of spikes up to step {} are waiting, but this interval begins at step {}: "
                    "call deliver_waiting() before you skip steps, and drop_waiting() when you go back",
                    state.last_step, interval.first));
  }
  state.last_step = interval.last;
  state.is_under_run = guard.has_rule();

  const bool host_knows_of_waiting = then == Then::next_interval || !state.waiting.empty();
  try {
    Visitor visitor(*this, worker, receive);
    const Duration time = exchange_.deliver(worker, visitor);
    if (state.waiting.empty()) return time;
    if (then == Then::anything || (guard.has_rule() && guard.saves_after(exchange_.end_exchange(worker))))
      deliver_waiting(worker, receive);
    return time;
  } catch (...) {
    if (!host_knows_of_waiting) state.waiting.clear();  // They go with the rest of the interval's input.
    throw;
  }
}

void SortedDispatcher::deliver_waiting(Worker worker, const Receive& receive) {
  state_in_epoch(worker, false);
  Visitor visitor(*this, worker, receive);
  while (visitor.pass_waiting()) continue;
}

void SortedDispatcher::drop_waiting() {
  for (WorkerState& state : workers_) state.waiting.clear();
}

std::size_t SortedDispatcher::bytes() const {
  std::size_t total = 0;
  for (const WorkerState& state : workers_) {
    total += state.waiting.bytes() + (state.due.capacity() + state.rests.capacity()) * sizeof(RowSpike);
    for (const Slack& slack : state.slack) total += slack.bytes();
  }
  return total;
}

}  // namespace spikemux
