add_executable(bench_calibration calibration.cpp)
spikemux_set_flags(bench_calibration)
target_link_libraries(bench_calibration PRIVATE spikemux::launch fmt::fmt)

add_executable(bench_placement placement.cpp)
spikemux_set_flags(bench_placement)
target_link_libraries(bench_placement PRIVATE spikemux::base benchmark::benchmark_main)
