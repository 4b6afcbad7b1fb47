spikemux_add_test(numerics spikemux::numerics)
