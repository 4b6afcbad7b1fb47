pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
spikemux_add_library(transport PUBLIC spikemux::base PRIVATE PkgConfig::sodium
                     EXCLUDE "/mpi/[^/]*$")

set(MPI_CXX_SKIP_MPICXX ON)
if(NOT DEFINED SPIKEMUX_MPI)
  find_package(MPI QUIET COMPONENTS CXX)
endif()
option(SPIKEMUX_MPI "Build the MPI transport; on by default where MPI is found" ${MPI_CXX_FOUND})
if(SPIKEMUX_MPI)
  add_subdirectory(mpi)
endif()
