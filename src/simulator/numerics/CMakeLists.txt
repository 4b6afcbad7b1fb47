spikemux_add_library(numerics PUBLIC spikemux::base hwy::hwy)
# The kernels use operators and arrays of vectors, which vectors of unknown size do not allow. So Arm uses NEON.
target_compile_definitions(spikemux_numerics
                           PUBLIC "HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
# Every aarch64 processor has NEON. If Highway asks at run time all the same, it marks its functions as needing the
# crypto extension, and GCC cannot inline them into constructors that the compiler writes. This stops it asking.
if(CMAKE_SYSTEM_PROCESSOR MATCHES "aarch64|arm64")
  target_compile_definitions(spikemux_numerics PUBLIC TOOLCHAIN_MISS_SYS_AUXV_H)
endif()
