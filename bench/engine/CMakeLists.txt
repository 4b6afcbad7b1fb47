add_executable(bench_pending_input pending_input.cpp)
spikemux_set_flags(bench_pending_input)
target_include_directories(bench_pending_input PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_pending_input PRIVATE spikemux::engine spikemux::wiring spikemux::dynamics fmt::fmt)
