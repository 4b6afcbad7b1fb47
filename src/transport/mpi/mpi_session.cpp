#include "spikemux/mpi_session.hpp"

#include <cstdlib>
#include <exception>
#include <thread>

#include "spikemux/mpi_transport.hpp"
#include "transport/mpi/call_lock.hpp"
#include "transport/mpi/communicator_handle.hpp"

namespace spikemux {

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
