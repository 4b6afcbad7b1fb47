# Defines the target spikemux_hdf5 if there is an HDF5 that a program can be built with. One that was only found
# may still lack what it needs, and would then break the build instead of being left out.
include(CheckCXXSourceCompiles)

function(spikemux_find_hdf5)
  find_package(HDF5 COMPONENTS C)
  if(NOT HDF5_FOUND)
    return()
  endif()
  set(libraries HDF5::HDF5)
  # A parallel hdf5.h includes mpi.h. FindHDF5 does not add MPI, and does not always notice that it is needed.
  foreach(kind serial parallel)
    if(kind STREQUAL parallel)
      find_package(MPI QUIET COMPONENTS CXX)
      if(NOT MPI_CXX_FOUND)
        break()
      endif()
      list(APPEND libraries MPI::MPI_CXX)
    endif()
    set(CMAKE_REQUIRED_QUIET ON)
    set(CMAKE_REQUIRED_LIBRARIES ${libraries})
    unset(spikemux_hdf5_links CACHE)  # since another HDF5 or MPI may have been named meanwhile
    check_cxx_source_compiles("#include <hdf5.h>\nint main() { return H5open(); }" spikemux_hdf5_links)
    if(spikemux_hdf5_links)
      add_library(spikemux_hdf5 INTERFACE)
      target_link_libraries(spikemux_hdf5 INTERFACE ${libraries})
      return()
    endif()
  endforeach()
  message(WARNING "SONATA files are left out: no program can be built with the HDF5 in ${HDF5_INCLUDE_DIRS}. "
                  "If it is a parallel one, name its MPI with -DMPI_CXX_COMPILER, or another HDF5 with -DHDF5_ROOT.")
endfunction()
