spikemux_add_library(checkpoint PUBLIC spikemux::exchange)
