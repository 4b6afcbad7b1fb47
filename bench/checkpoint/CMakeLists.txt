find_package(CLI11 REQUIRED)
add_executable(bench_checkpoint saving.cpp)
spikemux_set_flags(bench_checkpoint)
target_include_directories(bench_checkpoint PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_checkpoint PRIVATE spikemux::checkpoint CLI11::CLI11 fmt::fmt)

# For shared_folder.py.
add_library(slow_folder SHARED slow_folder.cpp)
spikemux_set_flags(slow_folder)
target_include_directories(slow_folder PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(slow_folder PRIVATE ${CMAKE_DL_LIBS})

if(TARGET spikemux::launch)
  add_executable(bench_rank_pause rank_pause.cpp)
  spikemux_set_flags(bench_rank_pause)
  target_link_libraries(bench_rank_pause PRIVATE spikemux::launch CLI11::CLI11 fmt::fmt)
endif()
