// The open sends and receives on one communicator. No call blocks, so a paused peer holds up only its own
// messages; in return, nothing moves unless progress is called.
#pragma once

#include <mpi.h>

#include <list>
#include <vector>

#include "spikemux/transport.hpp"

namespace spikemux {

/// True also for a request that had completed before.
bool has_completed(MPI_Request& request);

class Transfers {
 public:
  struct Arrival {
    Rank from;
    Bytes bytes;
  };

  /// Messages beyond `most_open_sends` for a peer wait for progress().
  Transfers(MPI_Comm communicator, Rank processes, std::size_t most_open_sends)
      : communicator_(communicator), most_open_sends_(most_open_sends), peers_(processes) {}

  void send(Rank to, Bytes message);
  /// Completes only once the peer has begun to receive it, and thus all that was sent before.
  void send_farewell(Rank to);
  std::size_t backlog(Rank to) const { return peers_.at(to).backlog_bytes; }
  bool is_idle() const { return busy_peers_.empty(); }

  /// Returns whether a send has completed or a message is there to take.
  bool progress();
  /// Exchanges the messages that have arrived for an empty list.
  void take_arrived(std::vector<Arrival>& messages) { messages.swap(arrived_); }

 private:
  enum MpiTag : int { message_tag, farewell_tag };

  struct Operation {
    Bytes bytes;
    MpiTag tag;
    MPI_Request request = MPI_REQUEST_NULL;
  };

  /// A peer's transfers are in the order of its messages. They are lists, because an empty deque would cost
  /// 600 bytes for every rank.
  struct Peer {
    std::list<Operation> waiting;
    std::list<Operation> sending;
    std::list<Operation> receiving;
    std::size_t backlog_bytes = 0;
    bool is_busy = false;
  };

  Peer& busy_peer(Rank rank);
  void enqueue(Rank to, Operation operation);
  void start_sends(Rank to);
  void start_receives();
  bool finish_sends(Rank to);
  void finish_receives(Rank from);

  MPI_Comm communicator_;
  std::size_t most_open_sends_;
  std::vector<Peer> peers_;
  std::vector<Rank> busy_peers_;
  std::vector<Arrival> arrived_;
};

}  // namespace spikemux
