// A witness in etcd 3.4 or later, by the same calls as etcdctl makes.
#pragma once

#include <atomic>

#include "launch/witness/etcd_address.hpp"
#include "launch/witness/grpc_client.hpp"
#include "spikemux/witness.hpp"

namespace spikemux::launch {

struct EtcdAccess {
  GrpcClient::Options grpc = {};
  std::string user = {}, password = {};
  /// The URLs of the members that the user has named. No other gets the password, since the files that give
  /// an address may be somebody else's.
  std::vector<std::string> named = {};
  /// The member that has last answered, modulo their number. The copies of an access share it.
  std::shared_ptr<std::atomic<std::size_t>> answering = std::make_shared<std::atomic<std::size_t>>(0);
};

/// From the variables that etcdctl reads: ETCDCTL_USER, _PASSWORD, _ENDPOINTS, _CACERT, _CERT and _KEY.
EtcdAccess etcd_access_from_environment();

/// A call asks each member at most once, beginning with the last that answered.
std::unique_ptr<Witness> open_etcd_witness(const EtcdAddress& address, std::uint64_t key,
                                           const EtcdAccess& access);

}  // namespace spikemux::launch
