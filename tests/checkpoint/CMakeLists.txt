spikemux_add_test(checkpoint spikemux::checkpoint)

# guide_loop_test.cpp runs the guide's loop of calls as it is printed.
set(guide ${PROJECT_SOURCE_DIR}/docs/builders/embedding.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${guide})
file(READ ${guide} guide_text)
string(REGEX MATCH "for \\(const Step step : steps\\)[^`]*" guide_loop "${guide_text}")
file(CONFIGURE OUTPUT guide/guide_loop.inc CONTENT "@guide_loop@" @ONLY)
target_include_directories(test_checkpoint PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/guide)

# With Clang and -DSPIKEMUX_SANITIZE=fuzzer-no-link,address,undefined.
if(SPIKEMUX_SANITIZE MATCHES fuzzer)
  add_executable(fuzz_checkpoint fuzz/entry.cpp read_anything.cpp)
  spikemux_set_flags(fuzz_checkpoint)
  target_include_directories(fuzz_checkpoint PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(fuzz_checkpoint PRIVATE spikemux::checkpoint)
  target_link_options(fuzz_checkpoint PRIVATE -fsanitize=fuzzer)
endif()
