spikemux_add_library(reference PUBLIC spikemux::base spikemux::model spikemux::changes PRIVATE spikemux::dynamics spikemux::wiring)
