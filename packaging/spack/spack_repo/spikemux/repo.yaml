repo:
  namespace: spikemux
  api: v2.0
