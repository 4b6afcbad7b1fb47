# For old_record.py.
add_executable(bench_cut_record cut_record.cpp)
spikemux_set_flags(bench_cut_record)
target_include_directories(bench_cut_record PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(bench_cut_record PRIVATE spikemux::checkpoint fmt::fmt)
