spikemux_add_library(base PUBLIC Threads::Threads PRIVATE ${CMAKE_DL_LIBS})
target_include_directories(spikemux_base SYSTEM PRIVATE ${XXHASH_INCLUDE_DIR})
