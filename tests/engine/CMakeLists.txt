spikemux_add_test(engine spikemux::engine spikemux::reference spikemux::numerics)
