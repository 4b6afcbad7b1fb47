add_executable(bench_model loading.cpp)
spikemux_set_flags(bench_model)
target_include_directories(bench_model PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_model PRIVATE spikemux::model fmt::fmt benchmark::benchmark_main)
