#include "spikemux/mpi_session.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <exception>
#include <thread>

#include "spikemux/mpi_transport.hpp"
#include "transport/mpi/call_lock.hpp"
#include "transport/mpi/communicator_handle.hpp"

namespace spikemux {
namespace {

/// A butterfly needs a power of two, so MPI first folds the lowest ranks in pairs, of which the odd one goes
/// on.
bool meet_in_butterfly(Rank one, Rank other, Rank size) {
  const Rank pairs = size - std::bit_floor(size);
  const auto goes_on = [&](Rank rank) { return rank >= 2 * pairs || rank % 2 == 1; };
  const auto place = [&](Rank rank) { return rank < 2 * pairs ? rank / 2 : rank - pairs; };
  return goes_on(one) && goes_on(other) && std::has_single_bit(place(one) ^ place(other));
}

/// Rank 0, and the peers that MPI's collectives usually have: in rings, trees and butterflies. It is mutual.
std::vector<Rank> partners_of(Rank rank, Rank size) {
  const auto is_partner = [&](Rank other) {
    const Rank ahead = (other + size - rank) % size;
    return rank == 0 || other == 0 || std::has_single_bit(ahead) || std::has_single_bit(size - ahead) ||
           meet_in_butterfly(rank, other, size);
  };
  std::vector<Rank> partners;
  for (Rank other = 0; other < size; ++other) {
    if (other != rank && is_partner(other)) partners.push_back(other);
  }
  return partners;
}

}  // namespace

MpiSession::MpiSession() {
  int started = 0;
  MPI_Initialized(&started);
  if (started != 0) throw UsageError("MPI can be started only once in a process");
  int level = MPI_THREAD_SINGLE;
  check_mpi(MPI_Init_thread(nullptr, nullptr, mpi_thread_level(), &level), "MPI_Init_thread");
  int rank = 0;
  int size = 0;
  check_mpi(MPI_Comm_rank(MPI_COMM_WORLD, &rank), "MPI_Comm_rank");
  check_mpi(MPI_Comm_size(MPI_COMM_WORLD, &size), "MPI_Comm_size");
  rank_ = rank;
  size_ = size;
  network_warning_ = mpi_network_warning();
}

MpiSession::~MpiSession() {
  if (std::uncaught_exceptions() == 0) MPI_Finalize();
}

void MpiSession::call_roll(Duration limit,
                           const std::function<void(const std::vector<Rank>&)>& on_missing) const {
  const std::lock_guard lock(*calls_);
  const auto call = [](Rank peer) {
    std::vector<MPI_Request> sent(1);
    check_mpi(MPI_Isend(nullptr, 0, MPI_BYTE, static_cast<int>(peer), 0, MPI_COMM_WORLD, sent.data()),
              "MPI_Isend");
    MPI_Request_free(sent.data());
  };
  std::vector<Rank> missing = partners_of(rank_, size_);
  std::vector<MPI_Request> answers(size_, MPI_REQUEST_NULL);
  for (const Rank peer : missing)
    check_mpi(MPI_Irecv(nullptr, 0, MPI_BYTE, static_cast<int>(peer), 0, MPI_COMM_WORLD, &answers[peer]),
              "MPI_Irecv");
  on_missing(missing);
  if (rank_ != 0) std::ranges::for_each(missing, call);
  const auto has_answered = [&](Rank peer) {
    int is_there = 0;
    check_mpi(MPI_Test(&answers[peer], &is_there, MPI_STATUS_IGNORE), "MPI_Test");
    if (is_there != 0 && rank_ == 0) call(peer);
    return is_there != 0;
  };
  // Counted in pauses, so that this process's own pause does not end it.
  constexpr Duration pause = std::chrono::milliseconds(1);
  for (Duration waited{}; !missing.empty() && waited < limit; waited += pause) {
    std::this_thread::sleep_for(pause);
    if (std::erase_if(missing, has_answered) > 0) on_missing(missing);
  }
  for (const Rank peer : missing) {
    if (rank_ == 0) call(peer);
    MPI_Request_free(&answers[peer]);
  }
}

std::vector<std::uint64_t> MpiSession::gather(std::uint64_t own) const {
  std::vector<std::uint64_t> all(size_);
  const std::lock_guard lock(*calls_);
  check_mpi(MPI_Allgather(&own, 1, MPI_UINT64_T, all.data(), 1, MPI_UINT64_T, MPI_COMM_WORLD),
            "MPI_Allgather");
  return all;
}

std::unique_ptr<Transport> MpiSession::make_transport() const { return make_session_transport(calls_); }

void MpiSession::abort(int exit_status) const {
  // On a machine that is cut off, MPI_Abort waits for the starter, and the process would keep its locks.
  std::thread([exit_status] {
    std::this_thread::sleep_for(std::chrono::seconds(3));
    std::_Exit(exit_status);
  }).detach();
  const std::lock_guard lock(*calls_);
  MPI_Abort(MPI_COMM_WORLD, exit_status);
  std::_Exit(exit_status);
}

}  // namespace spikemux
