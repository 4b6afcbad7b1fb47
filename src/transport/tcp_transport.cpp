// Keeps one link to each peer that is in use, and replaces it when it ends or gets stuck.
#include "spikemux/tcp_transport.hpp"

#include <fmt/format.h>

#include "transport/connector.hpp"
#include "transport/datagrams.hpp"
#include "transport/message.hpp"
#include "transport/waiter.hpp"

namespace spikemux {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t max_early_bytes = 8 << 20;  // for each peer, before its first link
constexpr std::size_t scratch_bytes = 256 << 10;
constexpr Duration spin_limit = 2ms;
constexpr Duration flush_limit = 500ms;
constexpr Duration redial_delay = 5ms;
// Sockets are looked at in every poll for a while after TCP carried something, and otherwise now and then.
constexpr Duration sockets_busy_for = 20ms;
constexpr Duration idle_look_period = 1ms;
// A link on which nothing is acknowledged for its patience is replaced, but only once a new connection has
// been answered and the old one still has not.
constexpr Duration progress_period = 250ms;
constexpr Duration least_patience = 500ms;
constexpr Duration most_patience = 64s;
// If large packets were stuck while a handshake got through, they may be too large for the path or for a
// short queue on it. The next link then sends small ones for so long.
constexpr Duration small_packets_for = 30s;

struct IgnoringReceiver final : Receiver {
  void on_message(Rank, ByteView) override {}
  void on_link(Rank) override {}
};

void keep(std::span<const ByteView> message, Bytes& kept) {
  ByteWriter writer(kept);
  writer.varint(total_size(message));
  for (const ByteView part : message) writer.raw(part);
}

class TcpTransport final : public Transport, LinkOwner {
 public:
  TcpTransport(TcpOptions options, Descriptor listener)
      : options_(std::move(options)),
        waiter_(poller_, options_.shared_memory),
        peers_(options_.machines.processes()),
        connector_(options_, std::move(listener), waiter_.sleep_flag(), poller_, *this),
        datagrams_(options_, connector_.tcp_listener(), poller_, connector_.resolver()) {}

  ~TcpTransport() override {
    try {
      flush_briefly();
    } catch (const Fault&) {  // the peers then see what a crash would show them
    }
  }

  Rank rank() const override { return options_.rank; }
  const Machines& machines() const override { return options_.machines; }
  const char* name() const override {
    return options_.shared_memory && options_.machines.count() == 1 ? "shared_memory" : "tcp";
  }

  void send(Rank to, std::span<const ByteView> parts) override {
    const std::size_t size = checked_size(*this, to, parts);
    Peer& peer = peers_[to];
    if (peer.link) {
      peer.link->send(parts);
      if (peer.tcp != nullptr) note_tcp_output();
    } else if (!peer.was_linked) {
      peer.is_called = true;
      if (peer.early.size() + size < max_early_bytes) keep(parts, peer.early);
      connector_.want(to, Duration::zero());
      busy_until_ = Clock::now() + sockets_busy_for;
    }
  }

  void send_datagram(Rank to, ByteView message) override {
    const bool fits = checked_size(*this, to, {&message, 1}) <= max_datagram_bytes;
    fits&& datagrams_.is_open() ? datagrams_.send(to, message, Clock::now()) : send(to, {&message, 1});
  }

  std::size_t backlog(Rank to) const override {
    const Peer& peer = peers_.at(to);
    return peer.link ? peer.link->backlog() + peer.stalled_bytes : peer.early.size();
  }

  bool has_link(Rank peer) const override { return peers_.at(peer).link != nullptr; }
  bool is_vacant(Rank peer) const override { return connector_.was_refused_by(peer); }

  void hang_up(Rank rank) override {
    if (!peers_.at(rank).is_called) return;
    close(peers_[rank]);
    peers_[rank] = {};
    connector_.give_up(rank);
  }

  void poll(Receiver& receiver) override {
    const TimePoint now = Clock::now();
    const bool look = now < busy_until_ || now >= next_look_ || waiter_.shared_links().empty();
    if (look) next_look_ = now + idle_look_period;
    bool timer_is_due = false;
    for (const Token token : poller_.take_ready(look)) {
      timer_is_due |= token.kind == Token::Kind::timer;
      handle(token, receiver, now);
    }
    if (timer_is_due) on_timer(now);  // last, so that a process that was paused first sees what came
    serve_rings(receiver);
    busy_sockets_.store(now < busy_until_ || waiter_.shared_links().empty(), std::memory_order_relaxed);
  }

  void wait(Duration limit, bool spin) override {
    waiter_.wait(limit, spin && may_spin_ ? spin_limit : 0ms, busy_sockets_.load(std::memory_order_relaxed));
  }

  void wake() override { waiter_.wake(); }

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    TcpLink* tcp = nullptr;  ///< One of these two is `link`.
    SharedLink* shared = nullptr;
    bool is_called = false;  ///< This end has asked for the link, and keeps it up.
    bool was_linked = false;
    TimePoint linked_at;
    Duration patience = least_patience;
    /// With the kernel, and unacknowledged for a while. As a backlog, they keep senders from repeating them.
    std::size_t stalled_bytes = 0;
    bool has_lost_large_packets = false;  ///< At the last look, which may have been at a link that has ended.
    TimePoint small_packets_until;
    Bytes early;  ///< The messages that wait for the first link, each as an array.
  };

  void handle(Token token, Receiver& receiver, TimePoint now) {
    if (token.kind == Token::Kind::link) {
      serve_socket(token.id, receiver, now);
    } else if (token.kind == Token::Kind::datagrams) {
      datagrams_.receive(receiver);
    } else if (token.kind == Token::Kind::listener || token.kind == Token::Kind::attempt) {
      busy_until_ = now + sockets_busy_for;
      connector_.handle(token, now);
      if (const auto peer = std::exchange(newly_linked_, std::nullopt)) receiver.on_link(*peer);
    }
  }

  void serve_socket(Rank rank, Receiver& receiver, TimePoint now) {
    Peer& peer = peers_[rank];
    if (!peer.link) return;
    const bool is_alive = peer.link->serve_socket(receiver, {scratch_.get(), scratch_bytes});
    if (peer.tcp != nullptr) busy_until_ = now + sockets_busy_for;
    peer.stalled_bytes = 0;
    if (peer.shared != nullptr) waiter_.pass_on_doorbell();
    if (peer.link->is_damaged()) connector_.report_damage(rank, now);
    if (!is_alive) redial(rank);
  }

  /// In two passes, so that the cache misses of all rings overlap.
  void serve_rings(Receiver& receiver) {
    ready_rings_.clear();
    for (SharedLink* link : waiter_.shared_links()) {
      if (!link->has_work()) continue;
      link->prefetch();
      ready_rings_.push_back(link);
    }
    for (SharedLink* link : ready_rings_) {
      if (!link->serve_rings(receiver)) redial(link->peer());
    }
  }

  void note_tcp_output() {
    const TimePoint now = Clock::now();
    busy_until_ = now + sockets_busy_for;
    busy_sockets_.store(true, std::memory_order_relaxed);
    poller_.remind_at(now + progress_period);
  }

  void on_timer(TimePoint now) {
    poller_.clear_reminders();
    if (now >= next_progress_check_) {
      next_progress_check_ = now + progress_period;
      if (check_progress(now)) poller_.remind_at(next_progress_check_);
    } else {
      poller_.remind_at(next_progress_check_);
    }
    connector_.on_timer(now);
    datagrams_.on_timer(now);
  }

  /// Returns whether anything is still unacknowledged.
  bool check_progress(TimePoint now) {
    bool any_open = false;
    for (Peer& peer : peers_) {
      if (peer.tcp == nullptr) continue;
      const TcpLink::SendProgress progress = peer.tcp->check_progress(now);
      if (progress.has_worked) peer.patience = least_patience;
      peer.stalled_bytes = progress.stuck_since.value_or(now) < now ? progress.open_bytes : 0;
      peer.has_lost_large_packets = peer.stalled_bytes > TcpLink::small_packet_bytes;
      if (!progress.stuck_since) continue;
      any_open = true;
      if (is_overdue(peer, progress, now)) connector_.want(peer.link->peer(), Duration::zero());
    }
    return any_open;
  }

  void close(Peer& peer) {
    if (peer.shared != nullptr) waiter_.forget(*peer.shared);
    if (peer.tcp != nullptr) --tcp_link_count_;
    peer.link.reset();
    peer.stalled_bytes = 0;
    peer.tcp = nullptr;
    peer.shared = nullptr;
  }

  void redial(Rank rank) {
    close(peers_[rank]);
    peers_[rank].was_linked = peers_[rank].is_called;
    if (!peers_[rank].is_called) return;  // the other end may have hung up
    connector_.want(rank, options_.rank < rank ? redial_delay : 4 * redial_delay);  // rarely both at once
  }

  bool needs_link(Rank rank, TimePoint time) override {
    Peer& peer = peers_[rank];
    if (peer.tcp == nullptr) return !peer.link;
    return is_overdue(peer, peer.tcp->check_progress(Clock::now()), time);
  }

  /// A link whose packets queue is slow to acknowledge, and a new one would only add to the queue.
  static bool is_overdue(const Peer& peer, const TcpLink::SendProgress& progress, TimePoint time) {
    if (!progress.stuck_since || time - *progress.stuck_since < peer.patience) return false;
    return time - *progress.stuck_since >= 4 * peer.tcp->round_trip();
  }

  std::size_t tcp_link_count() const override { return tcp_link_count_; }

  bool has_link_newer_than(Rank rank, TimePoint time) const override {
    return peers_[rank].link && peers_[rank].linked_at >= time;
  }

  std::optional<Duration> round_trip(Rank rank) const override {
    const TcpLink* link = peers_[rank].tcp;
    return link == nullptr ? std::nullopt : std::optional(link->round_trip());
  }

  /// Large for the first links and ever smaller for the next, so that a process makes at most 11 MiB of rings
  /// for its first 256 links and one page for each further one.
  std::size_t next_ring_capacity() const override {
    const std::size_t links = waiter_.shared_links().size();
    return links < 32 ? 128 << 10 : links < 64 ? 16 << 10 : links < 256 ? 4 << 10 : 1 << 10;
  }

  void adopt(std::unique_ptr<TcpLink> link) override {
    TcpLink* tcp = link.get();
    Peer& peer = peers_[tcp->peer()];
    if (peer.has_lost_large_packets) peer.small_packets_until = Clock::now() + small_packets_for;
    if (peer.small_packets_until > Clock::now()) tcp->send_small_packets_until(peer.small_packets_until);
    peer.has_lost_large_packets = false;
    install(std::move(link)).tcp = tcp;
    ++tcp_link_count_;
    note_tcp_output();
  }

  void adopt(std::unique_ptr<SharedLink> link) override {
    SharedLink* shared = link.get();
    install(std::move(link)).shared = shared;
    waiter_.watch(*shared);
  }

  Peer& install(std::unique_ptr<Link> link) {
    newly_linked_ = link->peer();
    Peer& peer = peers_[link->peer()];
    // A replacement loses what was under way. Until a link has worked, each is given longer than the last, so
    // that a lossy network still gets long messages through.
    if (peer.was_linked) peer.patience = std::min(2 * peer.patience, most_patience);
    close(peer);
    peer.link = std::move(link);
    peer.was_linked = true;
    peer.linked_at = Clock::now();
    const Bytes early = std::exchange(peer.early, {});
    for (ByteReader reader(early); !reader.empty();) peer.link->send(std::array{reader.view()});
    return peer;
  }

  void flush_briefly() {
    const auto is_flushed = [](const Peer& peer) {
      return peer.link ? peer.link->is_flushed() : peer.early.empty();
    };
    options_.on_refusal = nullptr;  // what it refers to may be gone
    IgnoringReceiver ignoring;
    const TimePoint deadline = Clock::now() + flush_limit;
    while (Clock::now() < deadline) {
      poll(ignoring);  // also because closing a socket with unread input would reset the connection
      if (std::all_of(peers_.begin(), peers_.end(), is_flushed)) return;
      wait(1ms, false);
    }
  }

  TcpOptions options_;
  // On a single core, whatever is waited for needs that core: a peer, or the kernel's network work.
  const bool may_spin_ = options_.spin && sysconf(_SC_NPROCESSORS_ONLN) > 1;
  Poller poller_;
  Waiter waiter_;
  std::vector<Peer> peers_;
  std::size_t tcp_link_count_ = 0;
  Connector connector_;
  Datagrams datagrams_;
  std::optional<Rank> newly_linked_;
  TimePoint busy_until_;
  TimePoint next_look_;
  TimePoint next_progress_check_;
  std::atomic<bool> busy_sockets_ = true;
  std::vector<SharedLink*> ready_rings_;
  std::unique_ptr<std::byte[]> scratch_ = std::make_unique_for_overwrite<std::byte[]>(scratch_bytes);
};

void validate(const TcpOptions& options) {
  const Rank processes = options.machines.processes();
  if (options.rank >= processes) {
    throw UsageError(fmt::format("a run of {} processes has no rank {}", processes, options.rank));
  }
  if (options.endpoints.size() != processes) {
    throw UsageError(
        fmt::format("{} processes need as many endpoints, not {}", processes, options.endpoints.size()));
  }
  if (options.secret.empty()) throw UsageError("the run's secret must not be empty");
}

}  // namespace

std::unique_ptr<Transport> make_tcp_transport(TcpOptions options) {
  Descriptor listener(options.listener);
  validate(options);
  if (options.machines.count() == 1 && !listener) {  // nothing outside the machine needs to reach it
    for (Endpoint& endpoint : options.endpoints) {
      if (!endpoint.is_loopback()) endpoint.host = "127.0.0.1";
    }
  }
  return std::make_unique<TcpTransport>(std::move(options), std::move(listener));
}

}  // namespace spikemux
