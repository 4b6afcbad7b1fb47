spikemux_add_library(base PUBLIC Threads::Threads)
target_include_directories(spikemux_base PRIVATE ${xxhash_INCLUDE_DIRS})
