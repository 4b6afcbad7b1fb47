spikemux_add_library(space PUBLIC spikemux::base PRIVATE spikemux::numerics)
