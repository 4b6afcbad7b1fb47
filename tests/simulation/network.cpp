#include "simulation/network.hpp"

#include <utility>

#include "exchange/group/wire.hpp"
#include "transport/message.hpp"

namespace spikemux::simulation {
namespace {

/// The TCP transport replaces a stuck link within about this long of the peer's being reachable again.
constexpr Duration longest_recovery = 600ms;
constexpr Duration longest_stray = 2s;
constexpr std::size_t packet_bytes = 1400;
constexpr std::size_t packets_of_a_handshake = 6;  // each way

std::string describe(ByteView message) {
  group::Header header;
  std::memcpy(static_cast<void*>(&header), message.data(), std::min(message.size(), group::header_bytes));
  return fmt::format("kind {} stream {} epoch {:x} from {:x} to {:x} sequence {} expected {}, {} bytes",
                     int(header.kind), header.stream, header.epoch, header.from, header.to, header.sequence,
                     header.expected, message.size());
}

void damage(Bytes& message, Chance& chance) {
  if (message.empty()) return;
  const std::size_t at = chance.below(message.size());
  if (chance.one_in(3)) return message.resize(at);
  message[at] ^= std::byte(1 << chance.below(8));
}

}  // namespace

/// One direction of a link.
struct Network::Pipe {
  struct Packet {
    Duration due;
    std::optional<Bytes> message;  ///< Nothing stands for the link's coming up.
  };

  Node& from;
  Node& to;
  std::deque<Packet> packets = {};
  std::deque<std::optional<Bytes>> uncarried = {};  ///< They wait for the Capacity, which has the first.
  std::size_t unread_bytes = 0;
  bool is_stuck = false;

  void clear() {
    packets.clear();
    uncarried.clear();
  }
};

class Network::Node final : public Transport {
 public:
  struct Peer {
    PipePointer out;
    bool was_linked = false;
    bool is_dialling = false;
    bool is_wanted = false;  ///< This end has asked for the link, and keeps it up.
    std::vector<Bytes> early;
  };

  struct Arrival {
    Rank from;
    std::optional<Bytes> message;
    PipePointer pipe;
  };

  Node(Network& network, Actor& its_actor, Computer its_computer, const Machines& machines, Rank rank,
       std::function<void()> on_send)
      : actor(its_actor),
        computer(its_computer),
        peers(machines.processes()),
        network_(network),
        timeline_(network.timeline_),
        machines_(machines),
        rank_(rank),
        on_send_(std::move(on_send)) {}

  Rank rank() const override { return rank_; }
  const Machines& machines() const override { return machines_; }

  void send(Rank to, std::span<const ByteView> parts) override {
    Bytes message(checked_size(*this, to, parts));
    copy_from_parts(parts, 0, message);
    on_send_();
    if (timeline_.traces(Detail::messages))
      timeline_.trace(Detail::messages, "-> {}: {}", to, describe(message));
    network_.send(*this, to, std::move(message));
  }

  std::size_t backlog(Rank to) const override {
    const Peer& peer = peers.at(to);
    std::size_t bytes = 0;
    for (const Bytes& message : peer.early) bytes += message.size();
    if (peer.out)
      bytes += peer.out->unread_bytes - std::min(peer.out->unread_bytes, network_.socket_buffer_bytes_);
    return bytes;
  }

  void send_datagram(Rank to, ByteView message) override {
    network_.send_datagram(*this, to, Bytes(message.begin(), message.end()));
  }

  void hang_up(Rank peer) override {
    if (!std::exchange(peers.at(peer).is_wanted, false)) return;
    peers[peer].early.clear();
    peers[peer].was_linked = false;
    network_.close_link(*this, peer, true);
  }

  void poll(Receiver& receiver) override {
    for (const Arrival& arrival : std::exchange(inbox_, {})) {
      if (!arrival.message) {
        timeline_.trace(Detail::messages, "link to {}", arrival.from);
        receiver.on_link(arrival.from);
        continue;
      }
      if (const PipePointer& pipe = arrival.pipe) {
        if (pipe->unread_bytes > network_.socket_buffer_bytes_) pipe->from.wake();
        pipe->unread_bytes -= arrival.message->size();
      }
      if (timeline_.traces(Detail::messages)) {
        timeline_.trace(Detail::messages, "<- {}: {}", arrival.from, describe(*arrival.message));
      }
      receiver.on_message(arrival.from, *arrival.message);
    }
  }

  void wait(Duration limit, bool /*spin*/) override {
    if (!inbox_.empty()) return timeline_.sleep(0s);
    is_waiting_ = true;
    timeline_.wait(bell_, limit);
    is_waiting_ = false;
  }

  void wake() override { timeline_.ring(bell_); }

  void receive(Arrival arrival) {
    if (!is_attached) return;
    inbox_.push_back(std::move(arrival));
    if (is_waiting_) wake();
  }

  const Actor& actor;
  const Computer computer;
  std::vector<Peer> peers;
  bool is_attached = true;

 private:
  Network& network_;
  Timeline& timeline_;
  const Machines& machines_;
  Rank rank_;
  std::function<void()> on_send_;
  std::vector<Arrival> inbox_;
  Bell bell_;
  bool is_waiting_ = false;
};

Network::Network(Timeline& timeline)
    : timeline_(timeline),
      longest_latency_(timeline.chance().spread(20us, 4ms)),
      socket_buffer_bytes_(timeline.chance().pick<std::size_t>({100, 2000, 1 << 20, 1 << 20})) {}

Network::~Network() = default;

Transport& Network::attach(Actor& actor, Computer computer, const Machines& machines, Rank rank,
                           std::function<void()> on_send) {
  nodes_.push_back(std::make_unique<Node>(*this, actor, computer, machines, rank, std::move(on_send)));
  return *nodes_of_rank_[rank].emplace_back(nodes_.back().get());
}

void Network::detach(const Actor& actor, bool lost_power) {
  for (const auto& node : nodes_) {
    if (&node->actor != &actor) continue;
    node->is_attached = false;
    for (Rank peer = 0; peer < node->peers.size(); ++peer) {
      const bool loses_messages = (lost_power || actor.is_dead) && timeline_.chance().one_in(2);
      close_link(*node, peer, loses_messages, !lost_power);
    }
  }
}

void Network::reset_links_of(const Actor& actor) {
  for (const auto& node : nodes_) {
    for (Rank peer = 0; &node->actor == &actor && peer < node->peers.size(); ++peer)
      close_link(*node, peer, true);
  }
}

bool Network::has_or_calls(const Transport& transport, Rank peer) {
  const Node& node = dynamic_cast<const Node&>(transport);
  return node.is_attached && (node.peers[peer].out || node.peers[peer].is_wanted);
}

void Network::cut(const std::vector<Route>& routes) { cuts_.insert(routes.begin(), routes.end()); }

Duration Network::heal(const std::vector<Route>& routes) {
  for (const Route& route : routes) cuts_.erase(cuts_.find(route));
  Duration longest{};
  for (const auto& node : nodes_) {
    for (const Node::Peer& peer : node->peers) {
      if (!peer.out || !peer.out->is_stuck) continue;
      const Duration stuck = timeline_.chance().spread(1ms, longest_recovery);
      longest = std::max(longest, stuck);
      timeline_.after(stuck, [this, pipe = peer.out] {
        const Rank to = pipe->to.rank();
        if (pipe->from.peers[to].out != pipe || is_cut(pipe->from, pipe->to)) return;
        pipe->is_stuck = false;
        timeline_.chance().one_in(2) ? close_link(pipe->from, to, true) : deliver_due(pipe);
      });
    }
  }
  return longest;
}

bool Network::is_cut(const Node& from, const Node& to) const {
  if (from.computer != to.computer && (shut_out_.contains(from.computer) || shut_out_.contains(to.computer)))
    return true;
  return cuts_.contains({from.computer, to.computer});
}

void Network::send(Node& from, Rank to, Bytes message) {
  if (strikes(weather_.resets_link)) close_link(from, to, true);
  Node::Peer& peer = from.peers[to];
  if (!peer.out) {
    peer.is_wanted = true;
    if (!peer.was_linked) peer.early.push_back(std::move(message));
    return dial(from, to, peer.was_linked ? timeline_.chance().spread(1ms, longest_recovery) : 100us);
  }
  if (strikes(weather_.duplicated)) deliver_astray(from, to, message, longest_stray);
  if (strikes(weather_.delayed)) return deliver_astray(from, to, std::move(message), longest_stray);
  if (strikes(weather_.damaged)) damage(message, timeline_.chance());
  transmit(peer.out, std::move(message));
}

void Network::send_datagram(const Node& from, Rank to, Bytes message) {
  if (strikes(weather_.resets_link) || strikes(weather_.damaged)) return;
  if (blocks_datagrams_ && from.machines().of(to) != from.machines().of(from.rank())) return;
  deliver_astray(from, to, std::move(message), strikes(weather_.delayed) ? longest_stray : longest_latency_);
}

void Network::transmit(const PipePointer& pipe, std::optional<Bytes> message) {
  if (!capacity_.is_limited()) return let_arrive(pipe, std::move(message));
  pipe->uncarried.push_back(std::move(message));
  if (pipe->uncarried.size() == 1) carry_next(pipe);
}

void Network::carry_next(const PipePointer& pipe) {
  const std::optional<Bytes>& next = pipe->uncarried.front();
  const std::size_t packets = next ? next->size() / packet_bytes + 1 : packets_of_a_handshake;
  capacity_.carry(pipe->from.computer, pipe->to.computer, packets, [this, pipe] {
    if (pipe->uncarried.empty()) return;
    let_arrive(pipe, std::move(pipe->uncarried.front()));
    pipe->uncarried.pop_front();
    if (!pipe->uncarried.empty()) carry_next(pipe);
  });
}

void Network::let_arrive(const PipePointer& pipe, std::optional<Bytes> message) {
  const Duration latency = delay_ + timeline_.chance().spread(5us, longest_latency_);
  pipe->unread_bytes += message ? message->size() : 0;
  pipe->packets.push_back({timeline_.now() + latency, std::move(message)});
  timeline_.after(latency, [this, pipe] { deliver_due(pipe); });
}

void Network::deliver_due(const PipePointer& pipe) {
  if (is_cut(pipe->from, pipe->to)) pipe->is_stuck = true;
  auto& packets = pipe->packets;
  for (; !pipe->is_stuck && !packets.empty() && packets.front().due <= timeline_.now(); packets.pop_front()) {
    pipe->to.receive({pipe->from.rank(), std::move(packets.front().message), pipe});
  }
}

// It goes to whichever process has the rank by then.
void Network::deliver_astray(const Node& from, Rank to, Bytes message, Duration longest_delay) {
  timeline_.after(delay_ + timeline_.chance().spread(10us, longest_delay),
                  [this, &from, to, message = std::move(message)] {
                    Node* target = listener(from, to);
                    if (target != nullptr && !is_cut(from, *target))
                      target->receive({from.rank(), message, nullptr});
                  });
}

Network::Node* Network::listener(const Node& caller, Rank rank) {
  const bool is_local = caller.machines().of(rank) == caller.machines().of(caller.rank());
  const std::vector<Node*>& nodes = nodes_of_rank_[rank];
  Node* unreachable = nullptr;
  for (auto entry = nodes.rbegin(); entry != nodes.rend(); ++entry) {
    Node& node = **entry;
    if (!node.is_attached || &node.machines() != &caller.machines()) continue;
    if (is_local ? node.computer != caller.computer : retired_.contains(node.computer)) continue;
    if (!is_cut(caller, node)) return &node;  // Each side of a cut may have its own.
    if (unreachable == nullptr) unreachable = &node;
  }
  return unreachable;
}

void Network::dial(Node& node, Rank peer, Duration backoff) {
  if (!node.is_attached || !node.peers[peer].is_wanted || std::exchange(node.peers[peer].is_dialling, true))
    return;
  timeline_.after(backoff + timeline_.chance().spread(5us, longest_latency_), [this, &node, peer, backoff] {
    Node::Peer& called = node.peers[peer];
    called.is_dialling = false;
    if (node.is_attached && !called.out && called.is_wanted) try_link(node, peer, backoff);
  });
}

void Network::try_link(Node& node, Rank peer, Duration backoff) {
  Node* other = listener(node, peer);
  if (other == nullptr || !node.actor.is_running() || !other->actor.is_running() || is_cut(node, *other) ||
      is_cut(*other, node)) {
    return dial(node, peer, std::clamp<Duration>(2 * backoff, 2ms, 250ms));
  }
  close_link(*other, node.rank(), true);  // it may have one to another process of this rank
  open_pipe(node, *other);
  open_pipe(*other, node);
}

void Network::open_pipe(Node& from, Node& to) {
  Node::Peer& peer = from.peers[to.rank()];
  peer.out = std::make_shared<Pipe>(Pipe{from, to});
  peer.was_linked = true;
  transmit(peer.out, std::nullopt);
  for (Bytes& message : std::exchange(peer.early, {})) transmit(peer.out, std::move(message));
}

void Network::close_link(Node& node, Rank peer, bool loses_messages, bool is_noticed) {
  const PipePointer out = std::exchange(node.peers[peer].out, nullptr);
  if (!out) return;
  std::exchange(out->to.peers[node.rank()].out, nullptr)->clear();
  if (loses_messages) out->clear();
  for (Node::Peer* end : {&node.peers[peer], &out->to.peers[node.rank()]}) end->was_linked = end->is_wanted;
  dial(node, peer, 5ms);
  if (is_noticed) dial(out->to, node.rank(), 5ms);
}

}  // namespace spikemux::simulation
