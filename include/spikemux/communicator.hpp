// The processes of a run as one group: reliable, ordered, checksummed messages within an epoch, collectives
// in a logarithmic number of rounds, and a shared view of who is being waited for.
//
// An epoch lasts as long as all its processes do. When one is replaced, the epoch ends: every blocking call
// on every process throws EpochEnded, and all join() the next one.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "spikemux/scheduler.hpp"
#include "spikemux/transport.hpp"

namespace spikemux {

/// Later epochs are larger, and no two attempts to start one share a value.
using Epoch = std::uint64_t;

/// Not a failure: join() again, and go back to a state that all processes share.
struct EpochEnded : Error {
  using Error::Error;
};

/// Peers stayed silent, or made no progress, past the limit. The message names ranks, machines and step.
struct PeerTimeout : Fault {
  PeerTimeout(const std::string& message, std::vector<Rank> missing)
      : Fault(message), ranks(std::move(missing)) {}
  std::vector<Rank> ranks;
};

/// Another process called abort().
struct PeerAborted : Error {
  PeerAborted(const std::string& message, Rank peer, int its_code)
      : Error(message), rank(peer), code(its_code) {}
  Rank rank;
  int code;
};

enum class Routing {
  automatic,  ///< Chosen from the layout.
  direct,     ///< Every process sends its frame to every other.
  routed,     ///< Machines pool their processes' frames and forward them in stages.
};

/// Independent streams of messages and collectives. One task at a time uses each. The last two yield to spike
/// frames, and are the application's alone, also under run().
enum class Channel : std::uint8_t { main, checkpoint, record };

/// What this process knows of the run.
struct Liveness {
  Epoch epoch = 0;
  Step done_step = 0;             ///< The last step of the last interval that all processes received whole.
  std::vector<Rank> waiting_for;  ///< Empty unless blocked: the silent or slow ranks, or a cut link's ends.
  Duration waited{};
  bool failed = false;  ///< Aborted, timed out or replaced: join() and every blocking call will throw why.
  Step saved_step = 0;  ///< The highest that it has heard of; see share_saved_step().
  /// The next machine answers no datagram. Telling the missing ranks then takes connections to many.
  bool datagrams_blocked = false;
  bool are_only_slow = false;  ///< All of `waiting_for` answer, and no link is cut.
  Duration has_held_up{};  ///< For so long, others have waited for this process while it lacked no message.
  /// While `waiting_for` names silent ranks: a peer on another machine that does not answer this process.
  std::optional<Rank> unreachable = {};
  /// While a link is cut: `waiting_for` without the ends of others' links, and with this rank. Ascending.
  std::vector<Rank> own_view = {};
  Duration unserved{};  ///< For so long, the task that answers the peers has not run.
};

class StandIns;
class Trace;

/// For runs in which a machine can be replaced while its processes live: by machine, the number of the
/// launcher that starts them, or 0 if that is not known. A number must be above those of the machine's
/// earlier launchers, whose processes are then turned away. Without numbers, the last process to claim a rank
/// has it.
using Launchers = std::vector<std::uint64_t>;

struct CommunicatorOptions {
  std::uint64_t run = 0;  ///< Carried by every frame.
  Routing routing = Routing::automatic;
  /// For a peer that completes no round trip, and a worker of the application's own region that others wait
  /// for.
  Duration timeout = std::chrono::seconds(300);
  Duration progress_timeout = std::chrono::hours(1);  ///< For one that answers but does not advance.
  Launchers launchers = {};                           ///< As this process's launcher knows them.
  Trace* trace = nullptr;                             ///< Optional: records the exchanges. See trace.hpp.
  StandIns* stand_ins = nullptr;  ///< Only if they play all other processes. See stand_ins.hpp.
  /// If false, no wait ends with PeerTimeout at these limits: whoever watches liveness() decides instead.
  bool gives_up = true;
  /// Optional: run() calls it, from any thread, before an error of this process ends the run on the others.
  std::function<void(const std::exception&)> on_failure = {};
};

/// Spike frames only, with headers and relaying.
struct Traffic {
  std::uint64_t bytes_sent = 0;
  std::uint64_t messages_sent = 0;
};

struct Parcel {
  Rank peer = 0;  ///< The receiver when sending, the sender when received.
  Bytes bytes;
};

class Communicator {
 public:
  /// From here on a background task answers peers, also while the caller computes.
  Communicator(Transport& transport, Scheduler& scheduler, const CommunicatorOptions& options);
  ~Communicator();

  Rank rank() const;
  Rank size() const;
  const Machines& machines() const;
  Scheduler& scheduler() const;

  /// Collective. Returns once all processes are in one new epoch, later than each one's `newest_on_disk`.
  /// No other task may be in a call. `newest_begun` is the newest epoch that the disk shows all ranks to have
  /// worked in, and `attendance` the newest result of attendance() on the disk. A process whose successor
  /// was in an epoch that any peer or disk knows gets a Fault.
  Epoch join(Epoch newest_on_disk = 0, Epoch newest_begun = 0, ByteView attendance = {});
  /// Says whose launchers took part in the epoch that was joined last. Not during a join.
  Bytes attendance() const;
  /// Ends the epoch everywhere, as a replaced process would.
  void end_epoch();
  /// For a process that knows all results to be safe everywhere. A peer that has exited may then have left
  /// during a fault, and is waited for only a few seconds before PeerTimeout is thrown.
  void allow_departures();
  /// Collective, and the last call of a run that ends in order: waits until no peer needs this one.
  void leave();
  /// Ends the run. Blocking calls throw PeerAborted from now on, here and on every process that hears of it.
  /// Safe from any thread, also before join(). The destructor waits a little for peers to confirm.
  void abort(int code, const std::string& reason);

  /// Messages of any size. send blocks only while much is unacknowledged.
  void send(Channel channel, Rank to, ByteView message);
  Bytes receive(Channel channel, Rank from);

  /// `combine(total, part)` must be associative and commutative. It sees each process's value once.
  using Combine = std::function<void(Bytes& total, ByteView part)>;
  Bytes all_reduce(Channel channel, Bytes value, const Combine& combine);
  void barrier(Channel channel);
  /// Every process's value, by rank.
  std::vector<Bytes> all_gather(Channel channel, Bytes value);
  /// At most one parcel for each peer, own rank included. Returns those for this process, by sender.
  std::vector<Parcel> all_to_all(Channel channel, std::vector<Parcel> parcels);

  /// Safe from any thread.
  Liveness liveness() const;
  Traffic traffic() const;
  /// Tells those that wait with this process, so that all have one step to show while `done_step` is 0 in a
  /// recovery. Safe from any thread.
  void share_saved_step(Step step);

  class Impl;
  /// For the library's own layers.
  Impl& impl() { return *impl_; }

 private:
  std::unique_ptr<Impl> impl_;
};

/// Element-wise, over all processes. Sums wrap.
enum class Reduction { sum, min, max };
std::vector<std::uint64_t> all_reduce(Communicator& communicator, Channel channel,
                                      const std::vector<std::uint64_t>& values, Reduction reduction);

}  // namespace spikemux
