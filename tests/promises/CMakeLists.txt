find_package(Python3 3.11 COMPONENTS Interpreter)
if(NOT Python3_FOUND)
  message(STATUS "No Python 3.11: the check of the promises is left out")
  return()
endif()

function(add_promise_test name)
  add_test(NAME promises.${name} COMMAND Python3::Interpreter -B ${ARGN}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  # Without PROCESSORS, since ctest would put them off until all other tests have begun.
  set_tests_properties(promises.${name} PROPERTIES LABELS promises TIMEOUT 600 COST 100)
endfunction()

set(program --program $<TARGET_FILE:spikemux>)
add_promise_test(checker test_checker.py)
foreach(scenario one_machine direct routed)
  add_promise_test(${scenario} scenario.py ${scenario} ${program})
endforeach()
# These take over a minute under a sanitizer.
if(NOT SPIKEMUX_SANITIZE)
  add_promise_test(cases cases.py ${program})
  add_promise_test(uneven scenario.py uneven ${program})
  add_promise_test(replaying scenario.py replaying ${program})
  add_promise_test(delays scenario.py delays --no-audit --traces ${program})
endif()

if(SPIKEMUX_MPI)
  find_package(MPI QUIET COMPONENTS CXX)
endif()
if(SPIKEMUX_MPI AND MPI_CXX_FOUND AND NOT SPIKEMUX_SANITIZE)
  add_promise_test(mpi scenario.py mpi ${program} --launcher ${MPIEXEC_EXECUTABLE})
  set(open_mpi OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1)
  set_tests_properties(promises.mpi PROPERTIES ENVIRONMENT "${open_mpi}")
endif()
