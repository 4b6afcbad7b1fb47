# Builds hosts outside the tree, which would not link against sanitized libraries.
if(SPIKEMUX_SANITIZE)
  return()
endif()

set(host_tools ${CMAKE_COMMAND} ${CMAKE_CXX_COMPILER} ${PROJECT_SOURCE_DIR})
add_test(NAME embedding.subdirectory COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/subdirectory.sh ${host_tools})
spikemux_schedule(embedding.subdirectory embedding computing TIMEOUT 600 COST 400)

add_executable(own_names own_names.cpp)
spikemux_set_flags(own_names)
target_link_libraries(own_names PRIVATE spikemux::checkpoint)

if(SPIKEMUX_MPI)
  add_test(NAME embedding.parallel_hdf5 COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/parallel_hdf5.sh ${host_tools})
  set_tests_properties(embedding.parallel_hdf5 PROPERTIES LABELS embedding TIMEOUT 600)

  add_executable(own_mpi_calls own_mpi_calls.cpp)
  spikemux_set_flags(own_mpi_calls)
  target_link_libraries(own_mpi_calls PRIVATE spikemux::checkpoint spikemux::mpi)
  # Without UCX, with which some versions of Open MPI need the higher thread level.
  set(open_mpi_on_one_machine
      OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
      OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_pml=ob1 OMPI_MCA_osc=^ucx OMPI_MCA_btl=self,vader)
  foreach(level serialized multiple)
    foreach(scenario burst samples finalize)
      set(test embedding.own_mpi_calls.${level}.${scenario})
      add_test(NAME ${test} COMMAND ${MPIEXEC_EXECUTABLE} -n 2 $<TARGET_FILE:own_mpi_calls> ${level} ${scenario})
      spikemux_schedule(${test} embedding computing TIMEOUT 120)
      set_tests_properties(${test} PROPERTIES ENVIRONMENT "${open_mpi_on_one_machine}")
    endforeach()
  endforeach()
endif()

find_package(OpenMP QUIET COMPONENTS CXX)
if(SPIKEMUX_MPI AND OpenMP_CXX_FOUND)
  # Built here too, with the project's warnings and for its linters.
  foreach(host izhikevich one_region)
    add_executable(example_${host} ${PROJECT_SOURCE_DIR}/examples/embedding/${host}.cpp)
    spikemux_set_flags(example_${host})
    target_link_libraries(example_${host} PRIVATE spikemux::checkpoint spikemux::transport spikemux::mpi
                                                  OpenMP::OpenMP_CXX)
  endforeach()
  add_test(NAME embedding.installed
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed.sh ${host_tools} ${PROJECT_BINARY_DIR} ${MPIEXEC_EXECUTABLE})
  spikemux_schedule(embedding.installed embedding computing TIMEOUT 600 COST 400)
endif()
