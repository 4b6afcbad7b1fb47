spikemux_add_library(nestml PUBLIC spikemux::equations spikemux::neurons)
