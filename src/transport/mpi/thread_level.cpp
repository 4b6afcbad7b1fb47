#include "transport/mpi/thread_level.hpp"

#include <fmt/format.h>

#include <array>
#include <cstdio>
#include <string>

#include "spikemux/mpi_transport.hpp"
#include "transport/mpi/communicator_handle.hpp"
#include "transport/mpi/ucx.hpp"

namespace spikemux {
namespace {

std::string library_version() {
  std::array<char, MPI_MAX_LIBRARY_VERSION_STRING> text{};
  int length = 0;
  check_mpi(MPI_Get_library_version(text.data(), &length), "MPI_Get_library_version");
  return text.data();
}

}  // namespace

int provided_thread_level() {
  int level = MPI_THREAD_SINGLE;
  check_mpi(MPI_Query_thread(&level), "MPI_Query_thread");
  return level;
}

bool hides_threads_from_ucx(std::string_view library_version) {
  using Version = std::array<int, 3>;
  Version version{};
  auto& [major, minor, patch] = version;
  char next = ',';
  if (std::sscanf(std::string(library_version).c_str(), "Open MPI v%d.%d.%d%c", &major, &minor, &patch,
                  &next) < 2) {
    return false;
  }
  const Version mended = major < 5 ? Version{4, 1, 7} : Version{5, 0, 4};
  const bool is_prerelease = next != ',';  // vendors ship these, from before the mend too
  return version < mended || (version == mended && is_prerelease);
}

int mpi_thread_level() {
  return hides_threads_from_ucx(library_version()) ? MPI_THREAD_MULTIPLE : MPI_THREAD_SERIALIZED;
}

std::string mpi_network_warning() {
  if (provided_thread_level() != MPI_THREAD_MULTIPLE || !library_version().starts_with("Open MPI")) return {};
  const UcxBuild build = tried_ucx_build();
  if (build == UcxBuild::not_tried || build == UcxBuild::with_threads) return {};
  return fmt::format(
      "{}, Open MPI does not use it at MPI_THREAD_MULTIPLE, and may have fallen back to a slower network "
      "such as TCP; use a UCX that was configured with --enable-mt, or Open MPI 4.1.7, 5.0.4 or later, where "
      "MPI_THREAD_SERIALIZED is enough",
      build == UcxBuild::without_threads
          ? "since UCX was built without threads"
          : "if UCX was built without threads (see ENABLE_MT in `ucx_info -b`)");
}

void check_thread_level() {
  const int level = provided_thread_level();
  if (level < MPI_THREAD_SERIALIZED) {
    throw UsageError("the MPI transport needs MPI_Init_thread to provide MPI_THREAD_SERIALIZED or more");
  }
  if (level < mpi_thread_level() && is_ucx_loaded()) {
    throw UsageError(
        "with UCX, Open MPI before 4.1.7 and 5.0.4 can corrupt messages below MPI_THREAD_MULTIPLE; give "
        "MPI_Init_thread the level from spikemux::mpi_thread_level()");
  }
}

}  // namespace spikemux
