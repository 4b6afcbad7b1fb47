add_executable(bench_delivery delivery.cpp)
spikemux_set_flags(bench_delivery)
target_include_directories(bench_delivery PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_delivery PRIVATE spikemux::engine spikemux::wiring spikemux::dynamics fmt::fmt)

add_executable(bench_build build.cpp)
spikemux_set_flags(bench_build)
target_include_directories(bench_build PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_build PRIVATE spikemux::engine spikemux::wiring spikemux::dynamics fmt::fmt)
