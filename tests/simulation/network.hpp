// Links between simulated processes. They behave like the TCP transport's, and then worse: messages can
// also be late, out of order, repeated or damaged.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "simulation/capacity.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::simulation {

using Route = std::pair<Computer, Computer>;  ///< From, to.

/// One message in so many has the mishap. 0 is none.
struct Weather {
  unsigned delayed = 0;
  unsigned duplicated = 0;
  unsigned damaged = 0;
  unsigned resets_link = 0;
};

class Network {
 public:
  class Node;

  explicit Network(Timeline& timeline);
  ~Network();

  /// Only nodes with the same `machines` object accept each other. `on_send` may kill or pause the actor.
  Transport& attach(Actor& actor, Computer computer, const Machines& machines, Rank rank,
                    std::function<void()> on_send);
  /// The process has ended. What it sent may still arrive, unless its computer lost power.
  void detach(const Actor& actor, bool lost_power);
  /// Other computers now dial its successor. It can still dial them.
  void retire(Computer computer) { retired_.insert(computer); }
  /// Nothing passes between it and them any more.
  void shut_out(Computer computer) { shut_out_.insert(computer); }

  /// Whether one of its transports has a link to `peer`, or is opening one.
  static bool has_or_calls(const Transport& transport, Rank peer);

  void cut(const std::vector<Route>& routes);
  /// Returns how much longer the last of their links stays stuck.
  Duration heal(const std::vector<Route>& routes);
  void reset_links_of(const Actor& actor);
  void set_weather(const Weather& weather) { weather_ = weather; }
  /// From now on, every message and datagram takes so much longer.
  void set_delay(Duration delay) { delay_ = delay; }
  /// Between machines, as a firewall would.
  void block_datagrams() { blocks_datagrams_ = true; }
  /// For links between computers, but not for datagrams.
  Capacity& capacity() { return capacity_; }

 private:
  struct Pipe;
  using PipePointer = std::shared_ptr<Pipe>;

  void send(Node& from, Rank to, Bytes message);
  void send_datagram(const Node& from, Rank to, Bytes message);
  void transmit(const PipePointer& pipe, std::optional<Bytes> message);
  void carry_next(const PipePointer& pipe);
  void let_arrive(const PipePointer& pipe, std::optional<Bytes> message);
  void deliver_due(const PipePointer& pipe);
  void deliver_astray(const Node& from, Rank to, Bytes message, Duration longest_delay);
  void dial(Node& node, Rank peer, Duration backoff);
  void try_link(Node& node, Rank peer, Duration backoff);
  void open_pipe(Node& from, Node& to);
  void close_link(Node& node, Rank peer, bool loses_messages, bool is_noticed = true);
  Node* listener(const Node& caller, Rank rank);
  bool is_cut(const Node& from, const Node& to) const;
  bool strikes(unsigned one_in) { return one_in != 0 && timeline_.chance().one_in(one_in); }

  Timeline& timeline_;
  Capacity capacity_{timeline_};
  Duration longest_latency_;
  Duration delay_{};
  std::size_t socket_buffer_bytes_;
  Weather weather_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::map<Rank, std::vector<Node*>> nodes_of_rank_;
  bool blocks_datagrams_ = false;
  std::multiset<Route> cuts_;
  std::set<Computer> retired_;
  std::set<Computer> shut_out_;
};

}  // namespace spikemux::simulation
