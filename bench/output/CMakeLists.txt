add_executable(bench_output exports.cpp)
spikemux_set_flags(bench_output)
target_include_directories(bench_output PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_output PRIVATE spikemux::output spikemux::checkpoint fmt::fmt benchmark::benchmark_main)
