// Which start of each rank's process counts, and which epoch the group is in or trying to begin.
//
// Nothing else decides who has a rank: of two processes, the one with the later launcher, or else the
// newcomer. The largest epoch that anyone has proposed floods along the neighbours, so there is no master. A
// process proposes a new one when a neighbour is replaced. Joining takes a message over every link between
// neighbours, so they know each other for certain. Any other peer counts only once it says that it has joined
// the epoch.
#pragma once

#include <set>
#include <vector>

#include "exchange/group/attendance.hpp"
#include "exchange/group/wire.hpp"

namespace spikemux::group {

class Roster {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_new_epoch() = 0;
    /// `peer` can be sent to, and may have missed all that it has not acknowledged.
    virtual void on_contact(Rank peer) = 0;
    virtual void on_dismissal(Rank by) = 0;
  };

  Roster(Transport& transport, Scheduler& scheduler, const CommunicatorOptions& options,
         std::vector<Rank> neighbours, Listener& listener);

  Rank rank() const { return rank_; }
  const std::vector<Rank>& neighbours() const { return neighbours_; }
  Epoch epoch() const { return epoch_; }
  Epoch entered() const { return entered_; }
  /// The last epoch that all processes, this one among them, were known to have entered. 0 at first.
  Epoch joined() const { return joined_; }
  /// The launchers that this process was started with, or that it last joined with.
  const Launchers& launchers() const { return launchers_; }
  /// Whether this process's launcher is one of these, or earlier.
  bool is_among(const Launchers& launchers) const;
  bool shares_machine(Rank rank) const;
  bool is_neighbour(Rank peer) const { return peers_[peer].is_neighbour; }
  bool is_vacant(Rank peer) const { return transport_.is_vacant(peer); }
  /// Whether earlier messages have yet to get there, so that a repeat would only queue behind them.
  bool is_backed_up(Rank peer) const { return transport_.backlog(peer) > 0; }
  void hang_up(Rank peer) { transport_.hang_up(peer); }
  /// Whether the process known as `peer` is the one to share this epoch's streams with.
  bool is_partner(Rank peer) const {
    return knows(peer) && (is_neighbour(peer) || peers_[peer].joined == epoch_);
  }

  /// Begins an epoch later than the present one and than `floor`.
  void propose(Epoch floor = 0);
  /// Takes part in the present epoch, or in a new one if it has before or `floor` is not earlier.
  void enter(Epoch floor);
  /// From here on others may join the entered epoch. Entering is not enough: a sleeper that wakes can still
  /// hear of its successor's epoch.
  void consent() { consents_.push_back(entered_); }
  bool is_replaced(const RollCall& roll) const;
  void confirm_joined(const Launchers& launchers);

  /// Handles greetings, and returns any other message if it is whole, and from and for the right process.
  std::optional<Message> screen(Rank from, ByteView bytes);
  /// Sends to a known peer, or else greets it. Fills in the header's run, epoch and incarnations.
  void post(Rank to, Header header, ByteView payload = {});
  void post(Rank to, Kind kind, ByteView payload);
  /// With `would_call`, the answer says whether a call is welcome.
  void knock(Rank at, bool would_call) { transmit(at, 0, {.expected = would_call, .kind = Kind::knock}, {}); }
  /// Asks who has the rank now, and what it has joined.
  void introduce(Rank to) { greet_once(to, peers_[to].incarnation); }
  /// Tells the neighbours that this process's launcher started that they were replaced with it.
  void dismiss_siblings();
  void on_link(Rank peer);
  /// Greets again the neighbours that have not been heard in this epoch, ever more rarely.
  void repeat_greetings();

 private:
  struct Peer {
    Incarnation incarnation = 0;
    bool is_neighbour = false;
    bool heard = false;             // in this epoch
    bool greeted = false;           // lately, which bounds unprompted greetings
    std::uint16_t unheard_for = 0;  // calls of repeat_greetings() since it was first greeted in vain
    Epoch joined = 0;
    std::uint64_t launcher = 0;
  };

  Machine machine() const { return transport_.machines().of(rank_); }
  std::uint64_t launcher() const { return launchers_[machine()]; }
  bool knows(Rank peer) const { return peers_[peer].incarnation != 0; }
  void answer_knock(Rank from, const Header& knock);
  void on_hello(Rank from, const Header& header, const Hello& hello);
  void consider(Rank from, const Header& header, const Hello& hello);
  void admit(Rank from, const Header& header, const Hello& hello);
  bool is_outdated(Rank from, const Message& message) const;
  void hear(Rank from, Epoch epoch);
  void adopt(Epoch epoch);
  void greet_once(Rank to, Incarnation incarnation);
  void greet(Rank to, Incarnation incarnation, std::uint64_t replies, Incarnation replaces = 0);
  void transmit(Rank to, Incarnation incarnation, Header header, ByteView payload);

  Transport& transport_;
  Scheduler& scheduler_;
  Listener& listener_;
  std::uint64_t run_;
  Launchers launchers_;
  Rank rank_;
  Incarnation incarnation_;
  std::vector<Rank> neighbours_;
  std::vector<Peer> peers_;
  std::set<std::pair<Rank, Incarnation>> replaced_;  // neighbours that were replaced
  Epoch epoch_ = 0;
  Epoch entered_ = 0;
  Epoch joined_ = 0;
  std::vector<Epoch> consents_;                 // since the last join
  TimePoint invited_until_ = TimePoint::min();  // each call that a knock is told to make puts it off
};

}  // namespace spikemux::group
