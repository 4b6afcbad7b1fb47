spikemux_add_library(replay PUBLIC spikemux::checkpoint spikemux::dynamics spikemux::model PRIVATE spikemux::numerics)

# As for the kernels in dynamics/.
if(SPIKEMUX_SANITIZE)
  set_source_files_properties(lanes.cpp PROPERTIES COMPILE_OPTIONS
    "-fno-sanitize-address-use-after-scope;-fno-sanitize=null,alignment,pointer-overflow,object-size")
endif()
