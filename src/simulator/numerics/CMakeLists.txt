spikemux_add_library(numerics PUBLIC spikemux::base hwy::hwy)
