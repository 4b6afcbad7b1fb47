add_executable(bench_placement placement.cpp)
spikemux_set_flags(bench_placement)
target_link_libraries(bench_placement PRIVATE spikemux::base benchmark::benchmark_main)
