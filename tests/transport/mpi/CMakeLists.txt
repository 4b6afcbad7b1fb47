# The MPI transport's sources, built and tested once for each MPI that is installed.
file(GLOB transport_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/transport/mpi/*.cpp)
set(open_mpi_as_root_on_few_cores
    OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1)

function(add_mpi_tests name library launcher)
  add_executable(test_${name} mpi_test.cpp ${transport_sources})
  spikemux_set_flags(test_${name})
  target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(test_${name} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(test_${name} PRIVATE spikemux::base ${library} fmt::fmt GTest::gtest)
  add_test(NAME ${name}.conformance COMMAND ${launcher} -n 3 $<TARGET_FILE:test_${name}>)
  add_test(NAME ${name}.misuse COMMAND ${launcher} -n 1 $<TARGET_FILE:test_${name}> --without-threads)
  set_tests_properties(${name}.conformance ${name}.misuse PROPERTIES
                       LABELS transport TIMEOUT 300 ENVIRONMENT "${open_mpi_as_root_on_few_cores}")
endfunction()

pkg_check_modules(openmpi QUIET IMPORTED_TARGET ompi-c)
pkg_check_modules(mpich QUIET IMPORTED_TARGET mpich)
foreach(name openmpi mpich)
  find_program(${name}_launcher mpiexec.${name})
  if(${name}_FOUND AND ${name}_launcher)
    add_mpi_tests(${name} PkgConfig::${name} ${${name}_launcher})
  endif()
endforeach()
if(NOT TARGET test_openmpi AND NOT TARGET test_mpich)
  find_package(MPI REQUIRED COMPONENTS CXX)
  add_mpi_tests(mpi MPI::MPI_CXX ${MPIEXEC_EXECUTABLE})
endif()
