spikemux_add_library(wiring PUBLIC spikemux::model PRIVATE spikemux::numerics)
