// How the members of a command (its launchers, or its ranks under mpirun) agree on terms and a generation: at
// the start, when one comes back, and when one is lost.
//
// A member that is not yet settled, or whose ranks are held up, calls the hosts from the first on until one
// answers. The lowest that is present leads, and calls all. Once each has answered, or has been silent for
// `evict_after`, the leader enters a generation of those present, if their present one cannot run. Every card
// shows its sender's generation, and whoever may follow it does. Two leaders do no harm; see generation.hpp.
#pragma once

#include <functional>
#include <map>

#include "launch/agreement/card.hpp"
#include "spikemux/scheduler.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

class RollCall final : private Receiver {
 public:
  static constexpr Duration beat = std::chrono::milliseconds(250);

  /// Called from turn(), which passes on what they throw.
  struct Clerk {
    /// Makes the history durable. No other member hears of a change before it returns.
    std::function<void(const Card& own)> store;
    /// For a leader, if no member is settled. It gets the cards of all that are present.
    std::function<Terms(const std::map<Machine, const Card*>& cards)> draft = {};
    /// Sees another member's terms before they become this one's.
    std::function<void(const Terms& terms)> check = {};
    std::function<void(Machine from, const std::string& objection)> on_objection = {};
    /// Gets the messages that are not cards. It must not throw.
    std::function<void(Machine from, ByteView message)> on_other_message = {};
    /// Brings the holdings up to date, before a member without terms is told them.
    std::function<void(Card& own)> refresh = {};
  };

  /// Of the ranks that a settled member has started.
  struct Ranks {
    bool have_joined = false;  ///< All ranks of its latest generation.
    bool are_held_up = false;
    bool are_fit = true;
  };

  /// `transport` has a rank for each host. Without `evict_after`, nobody is ever left out.
  RollCall(Transport& transport, Scheduler& scheduler, Card own, std::optional<Duration> evict_after,
           Clerk clerk);

  /// Until a message has come or the next beat is due.
  void wait();
  /// Takes in what has come, and acts on it. Never waits for the network.
  void turn();

  /// Before a turn. Only for the generation that own() shows.
  void report(const Ranks& ranks);
  void set_holdings(Bytes holdings);
  /// Ends the start for all, unless they are settled.
  void request_stop();
  void object(std::string reason);
  /// Asks `host` for its card.
  void call(Machine host);

  const Card& own() const { return own_; }
  /// The last card of each host that has sent one.
  const std::map<Machine, Card>& cards() const { return cards_; }
  /// The run goes on in a generation without this member.
  bool is_evicted() const { return is_evicted_; }

 private:
  /// Counted in beats, so that a member's own pause makes nobody else seem silent.
  struct Silence {
    std::uint32_t since_card = ~0U;
    std::uint32_t since_call = ~0U;  ///< The last that the host made.
    std::uint32_t unanswered_calls = 0;
  };

  void on_message(Rank from, ByteView message) override;
  void on_link(Rank peer) override;
  void consider(const Card& card);
  void lead();
  void make_calls();
  void enter(const History& history, const Terms& terms);
  void tell(Machine host, bool wants_answer = false);
  void tell_all_present();

  bool is_active() const;
  bool is_present(Machine host) const;
  bool is_silent(Machine host) const;
  std::optional<Machine> leader() const;
  bool can_run(const Card& settled, const std::map<Machine, const Card*>& present) const;

  Transport& transport_;
  Scheduler& scheduler_;
  Machine self_;
  Machine hosts_;
  Card own_;
  std::optional<Duration> evict_after_;
  Clerk clerk_;
  std::map<Machine, Card> cards_;
  std::vector<Silence> silences_;
  HostSet unread_;  // those with a card that is yet to be considered, in any order
  TimePoint next_beat_;
  Machine reach_ = 0;  // how many hosts the last beat called in search of a leader
  bool is_held_up_ = false;
  bool is_evicted_ = false;
};

}  // namespace spikemux::launch
