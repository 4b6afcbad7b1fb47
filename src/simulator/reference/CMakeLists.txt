spikemux_add_library(reference PUBLIC spikemux::base spikemux::model PRIVATE spikemux::dynamics spikemux::wiring)
