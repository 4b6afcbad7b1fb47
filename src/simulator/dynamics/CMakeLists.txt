spikemux_add_library(dynamics PUBLIC spikemux::base spikemux::numerics spikemux::model PRIVATE spikemux::wiring)
# The equations use operators and arrays of vectors, which vectors of unknown size do not allow.
target_compile_definitions(spikemux_dynamics
                           PRIVATE "HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
