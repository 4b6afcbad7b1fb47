add_executable(bench_dynamics neuron_bench.cpp stdp_bench.cpp)
spikemux_set_flags(bench_dynamics)
target_link_libraries(bench_dynamics PRIVATE spikemux::dynamics fmt::fmt benchmark::benchmark_main)
