spikemux_add_test(exchange spikemux::exchange spikemux::transport)
