spikemux_add_test(reference spikemux::reference spikemux::dynamics)
