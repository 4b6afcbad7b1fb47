if(TARGET spikemux::launch AND SPIKEMUX_ETCD AND CURL_INCLUDE_DIR)
  spikemux_add_test(etcd spikemux::launch)
endif()
