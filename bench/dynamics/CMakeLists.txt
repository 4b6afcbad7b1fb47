add_executable(bench_dynamics neuron_bench.cpp stdp_bench.cpp)
spikemux_set_flags(bench_dynamics)
target_link_libraries(bench_dynamics PRIVATE spikemux::dynamics fmt::fmt benchmark::benchmark_main)
target_compile_definitions(bench_dynamics PRIVATE SPIKEMUX_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
