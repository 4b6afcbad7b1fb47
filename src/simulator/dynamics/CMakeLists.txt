spikemux_add_library(dynamics PUBLIC spikemux::base spikemux::numerics spikemux::model spikemux::equations PRIVATE spikemux::wiring)

# With these checks on every temporary of the unrolled vector kernels, GCC takes over ten minutes for one file.
# The address sanitizer still checks their bounds.
if(SPIKEMUX_SANITIZE)
  set_source_files_properties(
    groups/subgroup.cpp drive/poisson.cpp learning/stdp_look_up.cpp learning/stdp_changes.cpp learning/rule_changes.cpp
    PROPERTIES COMPILE_OPTIONS
    "-fno-sanitize-address-use-after-scope;-fno-sanitize=null,alignment,pointer-overflow,object-size")
endif()
