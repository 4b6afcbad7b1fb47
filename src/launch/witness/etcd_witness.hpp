// A witness in etcd 3.4 or later, through its JSON gateway.
#pragma once

#include "launch/witness/etcd_address.hpp"
#include "launch/witness/http_client.hpp"
#include "spikemux/witness.hpp"

namespace spikemux::launch {

struct EtcdAccess {
  HttpClient::Options http = {};
  std::string user = {}, password = {};
};

/// From the variables that etcdctl reads: ETCDCTL_USER, _PASSWORD, _CACERT, _CERT and _KEY.
EtcdAccess etcd_access_from_environment();

/// A call asks each member at most once, beginning with the last that answered.
std::unique_ptr<Witness> open_etcd_witness(const EtcdAddress& address, std::uint64_t key,
                                           const EtcdAccess& access);

}  // namespace spikemux::launch
