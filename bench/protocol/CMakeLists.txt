find_package(CLI11 REQUIRED)

foreach(name bare_exchange bursts overlap pull)
  add_executable(bench_${name} ${name}.cpp processes.cpp)
  spikemux_set_flags(bench_${name})
  target_include_directories(bench_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(bench_${name} PRIVATE spikemux::exchange spikemux::transport CLI11::CLI11 fmt::fmt
                        $<TARGET_NAME_IF_EXISTS:spikemux::mpi>)
endforeach()

add_executable(bench_blocks blocks.cpp)
spikemux_set_flags(bench_blocks)
target_link_libraries(bench_blocks PRIVATE spikemux::exchange benchmark::benchmark_main)

set(simulation large/large_run large/metered_network capacity disk fiber host model network timeline volume witness_store)
list(TRANSFORM simulation REPLACE ".+" "${PROJECT_SOURCE_DIR}/tests/simulation/\\0.cpp")
add_executable(bench_large_run large_run.cpp ${simulation})
spikemux_set_flags(bench_large_run)
target_include_directories(bench_large_run PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_large_run PRIVATE spikemux::checkpoint spikemux::exchange CLI11::CLI11 fmt::fmt)
