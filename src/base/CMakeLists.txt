spikemux_add_library(base PUBLIC Threads::Threads PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(spikemux_base SYSTEM PRIVATE ${XXHASH_INCLUDE_DIR})
set_source_files_properties(
  release.cpp PROPERTIES COMPILE_DEFINITIONS
                         SPIKEMUX_RELEASE_NUMBERS=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH})
