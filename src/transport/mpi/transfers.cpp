#include "transport/mpi/transfers.hpp"

#include <utility>

#include "transport/mpi/communicator_handle.hpp"

namespace spikemux {
namespace {

constexpr std::size_t receives_per_peer = 16;  // in one call

}  // namespace

bool has_completed(MPI_Request& request) {
  int completed = 0;
  check_mpi(MPI_Test(&request, &completed, MPI_STATUS_IGNORE), "MPI_Test");
  return completed != 0;
}

void Transfers::send(Rank to, Bytes message) { enqueue(to, {std::move(message), message_tag}); }
void Transfers::send_farewell(Rank to) { enqueue(to, {{}, farewell_tag}); }

Transfers::Peer& Transfers::busy_peer(Rank rank) {
  if (!std::exchange(peers_[rank].is_busy, true)) busy_peers_.push_back(rank);
  return peers_[rank];
}

void Transfers::enqueue(Rank to, Operation operation) {
  Peer& peer = busy_peer(to);
  peer.backlog_bytes += operation.bytes.size();
  peer.waiting.push_back(std::move(operation));
  if (peer.waiting.size() > 1) finish_sends(to);  // in case the caller sends much without polling
  start_sends(to);
}

void Transfers::start_sends(Rank to) {
  Peer& peer = peers_[to];
  while (!peer.waiting.empty() && peer.sending.size() < most_open_sends_) {
    peer.sending.splice(peer.sending.end(), peer.waiting, peer.waiting.begin());
    Operation& next = peer.sending.back();
    const auto start = next.tag == farewell_tag ? MPI_Issend : MPI_Isend;
    check_mpi(start(next.bytes.data(), static_cast<int>(next.bytes.size()), MPI_BYTE, static_cast<int>(to),
                    next.tag, communicator_, &next.request),
              "MPI_Isend");
  }
}

void Transfers::start_receives() {
  // Bounded, so that peers that keep sending cannot keep this call from returning.
  for (std::size_t started = 0; started < receives_per_peer * peers_.size(); ++started) {
    int found = 0;
    MPI_Message message = MPI_MESSAGE_NULL;
    MPI_Status status;
    check_mpi(MPI_Improbe(MPI_ANY_SOURCE, MPI_ANY_TAG, communicator_, &found, &message, &status),
              "MPI_Improbe");
    if (found == 0) return;
    int size = 0;
    check_mpi(MPI_Get_count(&status, MPI_BYTE, &size), "MPI_Get_count");
    std::list<Operation>& receiving = busy_peer(status.MPI_SOURCE).receiving;
    Operation& next = receiving.emplace_back(Operation{Bytes(size), static_cast<MpiTag>(status.MPI_TAG)});
    check_mpi(MPI_Imrecv(next.bytes.data(), size, MPI_BYTE, &message, &next.request), "MPI_Imrecv");
  }
}

bool Transfers::finish_sends(Rank to) {
  Peer& peer = peers_[to];
  const std::size_t open = peer.sending.size();
  for (; !peer.sending.empty() && has_completed(peer.sending.front().request); peer.sending.pop_front()) {
    peer.backlog_bytes -= peer.sending.front().bytes.size();
  }
  return peer.sending.size() < open;
}

void Transfers::finish_receives(Rank from) {
  std::list<Operation>& receiving = peers_[from].receiving;
  for (; !receiving.empty() && has_completed(receiving.front().request); receiving.pop_front()) {
    if (receiving.front().tag == message_tag) arrived_.push_back({from, std::move(receiving.front().bytes)});
  }
}

bool Transfers::progress() {
  start_receives();
  bool any_sent = false;
  for (const Rank rank : busy_peers_) {
    finish_receives(rank);
    any_sent |= finish_sends(rank);
    start_sends(rank);
    peers_[rank].is_busy = !peers_[rank].sending.empty() || !peers_[rank].receiving.empty();
  }
  std::erase_if(busy_peers_, [this](Rank rank) { return !peers_[rank].is_busy; });
  return any_sent || !arrived_.empty();
}

}  // namespace spikemux
