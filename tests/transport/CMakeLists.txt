spikemux_add_test(transport spikemux::transport ${CMAKE_DL_LIBS})

# MPI libraries are not built for the sanitizers, and trip them on their own.
if(SPIKEMUX_MPI AND NOT SPIKEMUX_SANITIZE)
  add_subdirectory(mpi)
endif()
