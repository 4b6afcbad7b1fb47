find_package(CLI11 REQUIRED)
add_executable(bench_exchange main.cpp measure.cpp process.cpp masked_rows.cpp workload.cpp
               sweep.cpp footprint.cpp paused_trial.cpp)
spikemux_set_flags(bench_exchange)
target_include_directories(bench_exchange PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_exchange PRIVATE spikemux::exchange CLI11::CLI11 fmt::fmt)
