spikemux_add_library(neurons PUBLIC spikemux::base PRIVATE spikemux::numerics)
# The equations use operators and arrays of vectors, which vectors of unknown size do not allow.
target_compile_definitions(spikemux_neurons
                           PRIVATE "HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
