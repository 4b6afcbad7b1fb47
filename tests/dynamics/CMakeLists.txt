spikemux_add_test(dynamics spikemux::dynamics spikemux::reference)
