spikemux_add_library(equations PUBLIC spikemux::base spikemux::numerics)
