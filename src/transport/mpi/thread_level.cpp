#include "transport/mpi/thread_level.hpp"

#include <dlfcn.h>

#include <array>
#include <cstdio>
#include <string>

#include "spikemux/mpi_transport.hpp"
#include "transport/mpi/communicator_handle.hpp"

namespace spikemux {
namespace {

std::string library_version() {
  std::array<char, MPI_MAX_LIBRARY_VERSION_STRING> text{};
  int length = 0;
  check_mpi(MPI_Get_library_version(text.data(), &length), "MPI_Get_library_version");
  return text.data();
}

/// Open MPI unloads the components that it has not chosen.
bool is_ucx_loaded() {
  void* library = dlopen("libucp.so.0", RTLD_LAZY | RTLD_NOLOAD);
  if (library != nullptr) dlclose(library);
  return library != nullptr || dlsym(RTLD_DEFAULT, "ucp_worker_create") != nullptr;
}

}  // namespace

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

void check_thread_level() {
  int level = MPI_THREAD_SINGLE;
  check_mpi(MPI_Query_thread(&level), "MPI_Query_thread");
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
