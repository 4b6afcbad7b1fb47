spikemux_add_test(base spikemux::base)
