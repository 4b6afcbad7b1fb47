spikemux_add_test(checkpoint spikemux::checkpoint)

# With Clang and -DSPIKEMUX_SANITIZE=fuzzer-no-link,address,undefined.
if(SPIKEMUX_SANITIZE MATCHES fuzzer)
  add_executable(fuzz_checkpoint fuzz/entry.cpp read_anything.cpp)
  spikemux_set_flags(fuzz_checkpoint)
  target_include_directories(fuzz_checkpoint PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_checkpoint PRIVATE spikemux::checkpoint)
  target_link_options(fuzz_checkpoint PRIVATE -fsanitize=fuzzer)
endif()
