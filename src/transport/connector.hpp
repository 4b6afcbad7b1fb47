// Makes links: listens, dials until a peer answers, and turns away whoever does not belong to the run.
//
// After the handshake the higher rank offers the connection and the lower one commits to it or closes it, so
// both settle on the same one when they dial at once. Between processes of one machine the connection is a
// Unix socket, and offer and commitment carry the shared memory.
//
// Lists of endpoints may differ in spelling, or by a proxy. They may also be of another run, or from before a
// machine was replaced. Where callers are verified, one with another list is therefore called back.
#pragma once

#include <map>
#include <memory>

#include "transport/handshake.hpp"
#include "transport/link.hpp"
#include "transport/resolver.hpp"

namespace spikemux {

class LinkOwner {
 public:
  virtual ~LinkOwner() = default;
  /// Whether there is no link, or only one that has been stuck from `time` until now.
  virtual bool needs_link(Rank peer, TimePoint time) = 0;
  virtual bool has_link_newer_than(Rank peer, TimePoint time) const = 0;
  /// Of the TCP link that a new one would replace, if there is one.
  virtual std::optional<Duration> round_trip(Rank peer) const = 0;
  virtual std::size_t tcp_link_count() const = 0;
  virtual std::size_t next_ring_capacity() const = 0;
  virtual void adopt(std::unique_ptr<TcpLink> link) = 0;
  virtual void adopt(std::unique_ptr<SharedLink> link) = 0;
};

class Connector {
 public:
  /// `given_listener` may be none. Without `sleep_flag`, all links are TCP.
  Connector(const TcpOptions& options, Descriptor given_listener, const Descriptor& sleep_flag,
            Poller& poller, LinkOwner& owner);

  /// Dials after `delay`, and goes on for as long as the owner needs the link.
  void want(Rank peer, Duration delay);
  /// Stops dialling. An attempt that the peer has answered may still become a link.
  void give_up(Rank peer);
  void handle(Token token, TimePoint now);
  void on_timer(TimePoint now);
  bool was_refused_by(Rank peer) const;
  int tcp_listener() const { return listeners_.front().get(); }
  Resolver& resolver() { return resolver_; }
  void report_damage(Rank peer, TimePoint now);

 private:
  using AttemptId = std::uint32_t;  ///< Ascending in time; 0 is none.
  enum class Stage { connecting, hello, proof, offer, commitment };

  /// A connection that is not a link yet. Its size is fixed, whatever the other end sends.
  struct Attempt {
    PolledSocket socket;
    bool is_local;
    std::optional<Rank> dialled;
    TimePoint started;
    Stage stage;
    Hellos hellos;
    std::array<std::byte, sizeof(LinkHello)> input = {};
    std::size_t input_size = 0;
    std::vector<Descriptor> memories = {};

    Rank peer() const { return hellos.theirs.from; }
  };

  /// `first_attempt` may take long, in case the network is slow. Beside it, others are begun, in case the
  /// network was cut and TCP has backed off. They overlap, since it may come back slower than it was. None
  /// is begun while a handshake advances.
  struct Dialling {
    TimePoint next;
    Duration backoff;
    Duration patience;  ///< With each step of a handshake.
    AttemptId first_attempt = 0;
    std::vector<AttemptId> renewed_attempts = {};  ///< Oldest first.
    unsigned tcp_dials = 0;
    unsigned local_failures = 0;
    bool was_refused = false;
    bool is_answered = false;  ///< The last attempt is in its handshake.
  };

  /// Of a rank whose callers must be verified.
  struct Identity {
    std::optional<std::uint32_t> found;   ///< The process that last answered at the rank's address.
    std::optional<std::uint32_t> caller;  ///< The last other one that claimed the rank.
    TimePoint found_at;
    TimePoint first_call;
  };

  // connector.cpp
  void accept_all(std::uint32_t listener, TimePoint now);
  AttemptId begin(Descriptor socket, bool is_local, std::optional<Rank> dialled, TimePoint now);
  void end(AttemptId id, TimePoint now);
  void dial(Rank peer, Dialling& dialling, TimePoint now);
  Duration share_of_dials() const;
  Duration pause_after_dial(Rank peer) const;
  /// Puts the next dial off, and gives up the renewed attempts that still wait for a connection.
  void note_answer(const Attempt& attempt, TimePoint now);
  void back_off(Dialling& dialling, TimePoint now);
  Descriptor dial_locally(Rank peer, const Dialling& dialling) const;
  bool switch_to_local(Rank peer, TimePoint now);
  Address local_address(Rank rank) const;

  // connector_stages.cpp. Each returns whether the attempt goes on.
  bool advance(Attempt& attempt, TimePoint now);
  bool on_connected(Attempt& attempt, TimePoint now);
  bool on_hello(Attempt& attempt, TimePoint now);
  bool on_proof(Attempt& attempt, TimePoint now);
  bool is_verified(const Attempt& attempt, TimePoint now) const;
  bool call_back(const Attempt& attempt, TimePoint now);
  bool on_offer(Attempt& attempt);
  bool on_commitment(Attempt& attempt);
  bool has_proved(const Attempt& attempt, HashPurpose purpose) const;
  bool say_go_ahead(const Attempt& attempt, std::span<const int> descriptors = {}) const;
  void hand_over_tcp(Attempt& attempt);
  void hand_over_shared(Attempt& attempt, const Descriptor& rings, std::span<const int> to_send);
  bool is_report_due(TimePoint& next_report, TimePoint now) const;
  bool refuse(const Attempt& attempt, Mismatch mismatch, TimePoint now);

  const TcpOptions& options_;
  const Descriptor& sleep_flag_;
  Poller& poller_;
  LinkOwner& owner_;
  Credentials credentials_;
  Resolver resolver_;
  std::vector<PolledSocket> listeners_;  ///< The TCP listener, then the Unix one.
  std::map<AttemptId, Attempt> attempts_;
  AttemptId last_id_ = 0;
  std::size_t incoming_ = 0;  ///< The attempts that others dialled.
  std::map<Rank, Dialling> dialling_;
  std::map<Rank, Identity> identities_;
  std::map<Mismatch, TimePoint> next_report_;
  TimePoint next_damage_report_;
};

}  // namespace spikemux
