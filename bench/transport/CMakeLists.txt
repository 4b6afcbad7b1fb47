find_path(ASIO_INCLUDE_DIR asio.hpp REQUIRED)

add_executable(bench_transport all_to_all.cpp)
spikemux_set_flags(bench_transport)
target_include_directories(bench_transport PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_include_directories(bench_transport SYSTEM PRIVATE ${ASIO_INCLUDE_DIR})
target_link_libraries(bench_transport PRIVATE spikemux::transport fmt::fmt)
