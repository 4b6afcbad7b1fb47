spikemux_add_library(exchange PUBLIC spikemux::base)
