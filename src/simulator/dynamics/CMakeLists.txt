spikemux_add_library(dynamics PUBLIC spikemux::base spikemux::numerics spikemux::model PRIVATE spikemux::wiring)
