#include "transport/mpi/communicator_handle.hpp"

#include <fmt/format.h>

#include <array>

#include "spikemux/errors.hpp"
#include "transport/mpi/thread_level.hpp"

namespace spikemux {
namespace {

struct Whereabouts {
  int lowest_local_rank;
  std::array<char, MPI_MAX_PROCESSOR_NAME> host;
};

Whereabouts own_whereabouts(MPI_Comm communicator, int rank) {
  Whereabouts own{rank, {}};
  int length = 0;
  check_mpi(MPI_Get_processor_name(own.host.data(), &length), "MPI_Get_processor_name");
  MPI_Comm local = MPI_COMM_NULL;
  check_mpi(MPI_Comm_split_type(communicator, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, &local),
            "MPI_Comm_split_type");
  check_mpi(MPI_Bcast(&own.lowest_local_rank, 1, MPI_INT, 0, local), "MPI_Bcast");
  check_mpi(MPI_Comm_free(&local), "MPI_Comm_free");
  return own;
}

}  // namespace

void check_mpi(int result, const char* call) {
  if (result == MPI_SUCCESS) return;
  std::array<char, MPI_MAX_ERROR_STRING> text{};
  int length = 0;
  MPI_Error_string(result, text.data(), &length);
  throw Fault(fmt::format("{} failed: {}", call, text.data()));
}

bool mpi_is_running() {
  int started = 0;
  int ended = 0;
  MPI_Initialized(&started);
  MPI_Finalized(&ended);
  return started != 0 && ended == 0;
}

CommunicatorHandle::CommunicatorHandle(MPI_Comm original) {
  if (!mpi_is_running()) throw UsageError("the MPI transport needs MPI to be running; call MPI_Init_thread");
  check_thread_level();
  int is_inter = 0;
  if (original != MPI_COMM_NULL) check_mpi(MPI_Comm_test_inter(original, &is_inter), "MPI_Comm_test_inter");
  if (original == MPI_COMM_NULL || is_inter != 0) {
    throw UsageError("the MPI transport needs an intracommunicator");
  }
  check_mpi(MPI_Comm_dup(original, &communicator_), "MPI_Comm_dup");
  check_mpi(MPI_Comm_set_errhandler(communicator_, MPI_ERRORS_RETURN), "MPI_Comm_set_errhandler");
}

CommunicatorHandle::~CommunicatorHandle() { free(); }

void CommunicatorHandle::free() {
  if (communicator_ != MPI_COMM_NULL) MPI_Comm_free(&communicator_);
}

Rank CommunicatorHandle::rank() const {
  int rank = 0;
  check_mpi(MPI_Comm_rank(communicator_, &rank), "MPI_Comm_rank");
  return rank;
}

Machines CommunicatorHandle::find_machines() const {
  int size = 0;
  check_mpi(MPI_Comm_size(communicator_, &size), "MPI_Comm_size");
  const Whereabouts own = own_whereabouts(communicator_, static_cast<int>(rank()));
  std::vector<Whereabouts> all(size);
  check_mpi(MPI_Allgather(&own, sizeof own, MPI_BYTE, all.data(), sizeof own, MPI_BYTE, communicator_),
            "MPI_Allgather");
  std::vector<std::string> names;
  std::vector<Machine> machine_of_rank;
  for (int rank = 0; rank < size; ++rank) {
    const int lowest = all[rank].lowest_local_rank;
    machine_of_rank.push_back(lowest == rank ? static_cast<Machine>(names.size()) : machine_of_rank[lowest]);
    if (lowest == rank) names.emplace_back(all[rank].host.data());
  }
  return {std::move(names), std::move(machine_of_rank)};
}

}  // namespace spikemux
