spikemux_add_library(base PUBLIC Threads::Threads)
target_include_directories(spikemux_base SYSTEM PRIVATE ${XXHASH_INCLUDE_DIR})
