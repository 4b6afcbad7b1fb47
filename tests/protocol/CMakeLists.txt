spikemux_add_test(protocol spikemux::exchange spikemux::transport)
