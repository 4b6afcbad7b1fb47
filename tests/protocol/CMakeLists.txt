spikemux_add_test(protocol spikemux::exchange spikemux::transport)

# With Clang and -DSPIKEMUX_SANITIZE=fuzzer-no-link,address,undefined.
if(SPIKEMUX_SANITIZE MATCHES fuzzer)
  add_executable(fuzz_frames fuzz/libfuzzer_entry.cpp)
  spikemux_set_flags(fuzz_frames)
  target_include_directories(fuzz_frames PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_frames PRIVATE spikemux::exchange -fsanitize=fuzzer)
endif()
