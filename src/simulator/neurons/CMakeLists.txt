spikemux_add_library(neurons PUBLIC spikemux::base PRIVATE spikemux::numerics)
