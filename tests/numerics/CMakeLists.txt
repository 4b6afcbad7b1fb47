spikemux_add_test(numerics spikemux::numerics)
find_path(RANDOM123_INCLUDE_DIR Random123/philox.h REQUIRED)
target_include_directories(test_numerics SYSTEM PRIVATE ${RANDOM123_INCLUDE_DIR})
