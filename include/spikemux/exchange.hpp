// The spike exchange: one entry per spike and target process, expanded there to threads, types and slots.
//
// The application keeps its synapses and the library says where. In order:
//   1. count() every connection, then assign_slots()
//   2. place() every connection, storing each synapse at its slot, then finish()
//   3. connect(), once in every epoch
//   4. for each interval: exchange(), then deliver()
//   5. close()
// count, place and deliver are called from inside the application's parallel region; the rest from outside
// it.
//
// An application that keeps each worker's synapses sorted by source calls index() and finish() in place of 1
// and 2.
//
// In place of 4, the exchange can run beside the application's work. Each worker then calls contribute(),
// deliver() and end_exchange() in every interval, with no barrier of the application's and without leaving
// its parallel region.
//
// An application that keeps rows of its own calls subscribe() before finish(), and pull() in each
// interval. It may have other rows in the library's tables as well.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "spikemux/ballot.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/detail/handover.hpp"
#include "spikemux/placement.hpp"
#include "spikemux/pulled_spikes.hpp"
#include "spikemux/row.hpp"
#include "spikemux/workers.hpp"

namespace spikemux {

enum class Compression {
  automatic,  ///< The same as `on`.
  on,         ///< One entry per process. A source with several target threads gets the cheapest form of row.
  off,        ///< One entry per receiving thread and synapse type.
};

/// Who reads a synapse when its source fires.
enum class Sharing {
  automatic,
  by_target,  ///< The worker that owns its target. Best when a source has many synapses for each worker.
  by_source,  ///< Any one worker, which hands the delivery over to the owner.
};

/// Who decides where a synapse lies.
enum class Storage {
  by_slot,  ///< The library, in place().
  /// The application, which has an array for each worker and type, sorted by source. A row's slots are places
  /// in the reading worker's array, and rows have no ids. There is one thread for each worker.
  sorted,
};

/// The source of the synapse at a place in such an array.
using SourceOf = std::function<SourceId(Slot)>;

struct ExchangeOptions {
  Placement placement;
  Thread threads = 1;
  SynapseType synapse_types = 1;
  Compression compression = Compression::automatic;
  Sharing sharing = Sharing::automatic;  ///< Compression::off always shares by target.
  /// Roughly how many connections end in this process, if known. Only speed and memory depend on it.
  std::uint64_t expected_connections = 0;
  /// Spikes are delivered ahead of the rest only once they bring each worker about so many deliveries.
  std::uint32_t fewest_early_deliveries = 4096;
  /// Scales the time that Sharing::automatic assumes for a hand-over. 4 suits Dispatcher::deliver. 0 is for
  /// read_rows(), and predict() then counts no lanes.
  double handover_cost = 1;
  Storage storage = Storage::by_slot;
  /// One for each pool, or none: see hubs.hpp. Direct routing ignores them.
  std::vector<Machine> hubs = {};
  /// Lets pull() give the spikes that have come while others are still awaited.
  bool pulls_in_parts = false;
};

struct ExchangeStats {
  /// Entries addressed to this process, and synapses reached. Summed over processes, they give the run's.
  /// They cover the intervals delivered so far.
  std::uint64_t entries = 0;
  std::uint64_t deliveries = 0;
  Duration busy{};
  Duration waiting{};
  std::uint64_t table_bytes = 0;
  std::uint64_t buffer_bytes = 0;  ///< The most so far.
  /// Sources with targets here, by the form that leads to them.
  std::uint64_t plain_sources = 0;
  std::uint64_t sparse_sources = 0;
  std::uint64_t dense_sources = 0;
  std::uint64_t row_bytes = 0;    ///< What the sparse and dense rows cost ...
  std::uint64_t saved_bytes = 0;  ///< ... and the least that their sources would cost with Compression::off.
};

/// Consecutive sources, and their connections of one type that end in this process, spread at random.
struct FanOut {
  double sources = 0;
  double connections = 0;
};

struct ExchangeForecast {
  Sharing sharing = Sharing::by_target;
  double rows = 0;     ///< That are not empty, of all types.
  double entries = 0;  ///< Received in an interval. Too many if sparse fan-outs have sources in common.
  double table_bytes = 0;
  double setup_bytes = 0;  ///< Beside the tables, until finish().
  double buffer_bytes = 0;
};

/// One worker's, for Exchange::read_rows. Its calls are those of a visitor of Exchange::deliver.
class RowReader {
 public:
  virtual ~RowReader() = default;
  virtual void read(SynapseType type, std::span<const RowSpike> rows) = 0;
  virtual bool catch_up() { return false; }
  virtual bool work_ahead() { return false; }
};

namespace detail {
template <class Visitor, class Out>
class VisitingReader final : public RowReader {
 public:
  VisitingReader(Visitor& visitor, Out& out) : visitor_(visitor), out_(out) {}

  void read(SynapseType type, std::span<const RowSpike> rows) override { visitor_.read(type, rows, out_); }
  bool catch_up() override {
    if constexpr (requires { visitor_.catch_up(out_); }) return visitor_.catch_up(out_);
    return false;
  }
  bool work_ahead() override {
    if constexpr (requires { visitor_.work_ahead(out_); }) return visitor_.work_ahead(out_);
    return false;
  }

 private:
  Visitor& visitor_;
  Out& out_;
};
}  // namespace detail

class Exchange {
 public:
  /// What one process would need, without building anything, if `firing_share` of all sources fire in an
  /// interval. Give one FanOut for each pair of a type and a group of sources, such as a population.
  static ExchangeForecast predict(const ExchangeOptions& options, Worker workers,
                                  std::span<const FanOut> fan_outs, double firing_share);

  Exchange(Communicator& communicator, Workers& workers, const ExchangeOptions& options);
  ~Exchange();

  const ExchangeOptions& options() const;
  Workers& workers() const;

  /// One connection for each of `sources`, to targets on `thread`. Called by the worker that serves it.
  void count(Thread thread, SynapseType type, std::span<const SourceId> sources);
  void assign_slots();
  Slot slot_count(SynapseType type) const;
  std::uint32_t row_count(SynapseType type) const;
  /// by_target or by_source, from assign_slots() on.
  Sharing sharing() const;

  /// The same connections again, in any order and batches. Those of one thread, type and source get
  /// ascending slots.
  void place(Thread thread, SynapseType type, std::span<const SourceId> sources, std::span<Slot> slots);
  /// In place of every place(), for an application that fills the rows of for_each_row() by itself. Frees the
  /// counts.
  void skip_placing();
  /// With Storage::sorted, in place of all those: tells of one of the worker's arrays. Called by that worker,
  /// once for each type that it has. finish() and connect() then need no other worker, so one thread may call
  /// them inside a parallel region.
  void index(Worker worker, SynapseType type, Slot synapses, const SourceOf& source_of);
  /// Asks for the spikes of `ranges`, which may overlap, for pull(). Any number of calls, one at a time,
  /// may come before finish(). Not with Compression::off.
  void subscribe(std::span<const SourceRange> ranges);
  void finish();

  /// Calls `visit` for the rows of `type` that hold synapses of `worker`'s targets, by ascending source.
  /// With Sharing::by_source these are all rows, and they hold other workers' synapses too.
  void for_each_row(Worker worker, SynapseType type, const std::function<void(const Row&)>& visit) const;

  /// Collective: agrees with the senders on what they send. After a failed exchange, it drops what is left of
  /// that.
  void connect();

  /// Collective: sends this process's spikes of `interval`, and returns the tally once it has all that it
  /// must deliver. It is begin_exchange() and end_exchange(), and calls `idle` between them until that
  /// returns false. If frames are then still under way and overlap_pays(), it calls `early`, which must have
  /// all workers deliver(). That brings all spikes, and the deliver() after exchange() none.
  Ballot exchange(Interval interval, std::span<const Spike> fired, Ballot ballot = {},
                  const std::function<bool()>& idle = {}, const std::function<void()>& early = {});

  /// Collective: sends this process's spikes of `interval`, and returns at once. Other processes' frames pass
  /// through this one, and go on only during progress(), deliver() and end_exchange(). Until the exchange has
  /// ended, Channel::main serves nothing else. A communicator's Exchanges take turns, in one order on all
  /// processes.
  void begin_exchange(Interval interval, std::span<const Spike> fired, Ballot ballot = {});
  /// The same from inside a parallel region. Every worker gives a share of the spikes and a ballot, and goes
  /// on without waiting. The last to call begins the exchange.
  void contribute(Worker worker, Interval interval, std::span<const Spike> fired, Ballot ballot = {});
  /// For a worker that cannot contribute. The others then throw `reason` instead of waiting for it, and so
  /// does every exchange until the next connect(). An exception that leaves a job of Workers::run needs none.
  void cancel_exchange(std::exception_ptr reason);
  /// Relays the frames that have come. Call it about every 100 microseconds of other work: it never waits for
  /// a frame, and takes under a microsecond if there is none. Returns whether end_exchange() would return at
  /// once.
  bool progress(Worker worker = 0);
  /// Waits until all spikes have come, and returns the tally. Any number of workers may call it.
  Ballot end_exchange(Worker worker = 0);
  /// Whether, judging by the last interval, delivering during the exchange repays the workers' extra meeting.
  bool overlap_pays() const;
  /// That of the exchange begun last.
  Interval interval() const;

  /// Called by all workers at the same time, once for each exchange, during or after it. It reads spikes as
  /// they come and relays frames in between, and returns the time that it spent relaying and waiting. The
  /// visitor has
  ///
  ///   using Item = ...;  // a delivery: trivially copyable, and best 8 bytes
  ///   template <class Out> void read(SynapseType, std::span<const RowSpike>, Out& out);
  ///   void apply(const Item&);
  ///   void prefetch(const Item&);  // optional: called some dozen items ahead; apply then always comes later
  ///   void apply_all(std::span<const Item>);  // optional: takes the place of apply for handed-over items
  ///   template <class Out> bool catch_up(Out& out);    // optional: see below
  ///   template <class Out> bool work_ahead(Out& out);  // optional
  ///
  /// read goes through the rows' slots and calls out.send(owner, item) for each, where `owner` is the worker
  /// that serves the target. The owner's visitor then gets apply(item). `Out::hands_over` is a constant:
  /// if it is false, `owner` is ignored and apply is called at once. A row's spikes come to one worker, in
  /// step order. When deliver returns on a worker, its targets have all their input, and no worker is still
  /// reading synapses that lead to them. send may call apply for other items. An exception from a visitor
  /// leaves deliver on its worker alone, and the interval's input is then incomplete. A failed exchange
  /// throws on all workers.
  ///
  /// catch_up and work_ahead fill the wait. Each does up to 100 microseconds of other work, may send to
  /// `out`, and returns whether it did any. catch_up is for work that is due now: it is called until it
  /// returns false, before any spike is read. work_ahead is called only while there is no spike to read.
  /// Unless `Out::hands_over`, both may run before the other workers have contributed.
  template <class Visitor>
  Duration deliver(Worker worker, Visitor& visitor);
  /// In place of deliver(), for an application whose targets belong to no worker: it only shares out the
  /// rows, and the application takes the deliveries to their targets, say through SharedQueues. It returns
  /// when no row is left to begin, while other workers may still be reading theirs.
  Duration read_rows(Worker worker, RowReader& reader);
  /// The subscribed spikes of the worker's latest exchange. It relays and waits until all have come. The
  /// workers that call it first then unpack them together, and none waits for one that has not called. The
  /// view stays valid until the exchange after the next begins, or until connect().
  ///
  /// A process with subscriptions gets the rows of its tables only once all spikes have come too. If it has
  /// no such rows, it need not call deliver().
  ///
  /// With `pulls_in_parts`, neither waits for all. Each call gives the worker its next part, until one
  /// is_last(). All workers get the same parts, but for an empty last one, and all of a source's spikes are
  /// in one part. Each part costs a pass through your rows, so call it only when you have nothing else to do.
  PulledSpikes pull(Worker worker);
  /// Relays and unpacks as pull() does, but returns nothing where that would wait. Call it between pieces of
  /// other work. It makes no early part, but gives those that other workers have asked for.
  std::optional<PulledSpikes> try_pull(Worker worker);

  /// Whether the process is alone, and has several workers with rows of their own. Those may then post()
  /// their spikes in place of giving them to the exchange, so that none has to wait for the slowest before it
  /// reads.
  bool may_post() const;
  /// Every worker calls it once before an exchange, which then needs to carry only the ballot. All of a
  /// source's spikes of the interval must come from one worker.
  void post(Worker worker, Interval interval, std::span<const Spike> fired);
  /// Reads the worker's rows of all spikes that have been posted since its last call. It may run beside
  /// exchange(). Call it at least once after all workers have posted.
  void read_posted(Worker worker, RowReader& reader);
  /// Whether read_posted() has anything to read. It waits up to half a millisecond for workers that have yet
  /// to post.
  bool await_posted(Worker worker);

  /// Collective: the closing round, after the last delivery.
  void close();

  ExchangeStats stats() const;

 private:
  friend class Dispatcher;
  friend class SortedDispatcher;
  /// Whether this is the delivery without spikes that follows an early one.
  bool repeats_interval() const;
  /// That of the exchange which the worker is in. The others may not have contributed to it yet.
  Interval interval(Worker worker) const;
  Communicator& communicator() const;

  /// Null if this worker owns the targets of all that it reads, or if it will neither read nor `send_anyway`.
  detail::Handover* begin_delivery(Worker worker, bool send_anyway);
  void begin_reading(Worker worker);
  /// `handover` may be null.
  void read_all(Worker worker, RowReader& reader, detail::Handover* handover);
  /// A worker keeps its exception until the others have ended the hand-over, so they must not wait for
  /// frames.
  void cancel_if_under_way(Worker worker, std::exception_ptr reason);
  /// After a delivery with a hand-over: waits for all workers.
  void meet(Worker worker);
  Duration end_delivery(Worker worker);

  class Impl;
  std::unique_ptr<Impl> impl_;
};

template <class Visitor>
Duration Exchange::deliver(Worker worker, Visitor& visitor) {
  constexpr bool catches_up = requires(detail::LaneOut<Visitor> & out) { visitor.catch_up(out); };
  detail::Handover* const handover = begin_delivery(worker, catches_up);
  if (handover == nullptr) {
    detail::DirectOut<Visitor> out(visitor);
    detail::VisitingReader reader(visitor, out);
    read_all(worker, reader, nullptr);
    out.flush();
    return end_delivery(worker);
  }

  detail::LaneOut<Visitor> out(*handover, worker, visitor);
  std::exception_ptr error;
  try {
    detail::VisitingReader reader(visitor, out);
    read_all(worker, reader, handover);
  } catch (...) {
    error = std::current_exception();
    cancel_if_under_way(worker, error);
  }
  handover->finish(worker, error);
  return end_delivery(worker);
}

}  // namespace spikemux
