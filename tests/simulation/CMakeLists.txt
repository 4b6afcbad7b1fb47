# It runs on one thread, so the thread sanitizer has nothing to find.
if(SPIKEMUX_SANITIZE MATCHES thread)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fault_simulation ${sources})
spikemux_set_flags(fault_simulation)
target_include_directories(fault_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fault_simulation PRIVATE spikemux::checkpoint spikemux::exchange fmt::fmt)

set(seeds 3000)
if(SPIKEMUX_SANITIZE)
  set(seeds 200)
endif()
add_test(NAME simulation.KeepsThePromises COMMAND fault_simulation --count ${seeds})
add_test(NAME simulation.ReplaysExactly COMMAND fault_simulation --first 5001 --count 50 --twice)
set_tests_properties(simulation.KeepsThePromises simulation.ReplaysExactly PROPERTIES LABELS simulation TIMEOUT 900)
