spikemux_add_library(base PUBLIC Threads::Threads PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(spikemux_base SYSTEM PRIVATE ${XXHASH_INCLUDE_DIR})
set_source_files_properties(
  release.cpp PROPERTIES COMPILE_DEFINITIONS
                         SPIKEMUX_RELEASE_NUMBERS=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH})
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  set_source_files_properties(wide_checksum.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
