add_executable(bench_wiring wiring_bench.cpp)
spikemux_set_flags(bench_wiring)
target_link_libraries(bench_wiring PRIVATE spikemux::wiring spikemux::numerics benchmark::benchmark)

add_executable(bench_drawn_bits drawn_bits.cpp)
spikemux_set_flags(bench_drawn_bits)
target_link_libraries(bench_drawn_bits PRIVATE spikemux::wiring spikemux::numerics)
