spikemux_add_library(transport PUBLIC spikemux::base)
