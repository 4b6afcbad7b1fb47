// A private copy of an MPI communicator, whose errors become exceptions.
#pragma once

#include <mpi.h>

#include "spikemux/machines.hpp"

namespace spikemux {

/// Throws Fault unless `result` is MPI_SUCCESS.
void check_mpi(int result, const char* call);

class CommunicatorHandle {
 public:
  /// Collective. Throws UsageError unless MPI is running, with enough support for threads.
  explicit CommunicatorHandle(MPI_Comm original);
  ~CommunicatorHandle();
  CommunicatorHandle(const CommunicatorHandle&) = delete;
  CommunicatorHandle& operator=(const CommunicatorHandle&) = delete;

  MPI_Comm get() const { return communicator_; }
  Rank rank() const;
  /// Collective. Ranks that could share memory are on one machine.
  Machines find_machines() const;
  /// Ahead of the destructor.
  void free();
  /// Never frees it, so that messages still on their way cannot turn up on a later communicator.
  void abandon() { communicator_ = MPI_COMM_NULL; }

 private:
  MPI_Comm communicator_ = MPI_COMM_NULL;
};

bool mpi_is_running();

}  // namespace spikemux
