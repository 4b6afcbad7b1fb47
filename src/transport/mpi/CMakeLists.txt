find_package(MPI REQUIRED COMPONENTS CXX)
spikemux_add_library(mpi PUBLIC spikemux::base MPI::MPI_CXX PRIVATE ${CMAKE_DL_LIBS})
target_compile_definitions(spikemux_mpi PUBLIC SPIKEMUX_HAVE_MPI)
