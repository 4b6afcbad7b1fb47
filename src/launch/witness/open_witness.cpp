#include "launch/witness/open_witness.hpp"

#include "launch/witness/etcd_witness.hpp"

namespace spikemux::launch {
namespace {

bool is_of_etcd(const std::string& address) { return address.find("://") != std::string::npos; }

}  // namespace

void check_witness_address(const std::string& address) { witness_opener({})(address, 0); }

WitnessOpener witness_opener(const std::string& named) {
  EtcdAccess access = etcd_access_from_environment();
  if (is_of_etcd(named)) std::ranges::copy(EtcdAddress(named).members, std::back_inserter(access.named));
  return [access](const std::string& address, std::uint64_t key) {
    if (address.empty()) throw InputError("the witness's address is empty");
    return is_of_etcd(address) ? open_etcd_witness(EtcdAddress(address), key, access)
                               : open_folder_witness(address, key);
  };
}

bool gets_password(const std::string& address) {
  return is_of_etcd(address) && !etcd_access_from_environment().user.empty();
}

}  // namespace spikemux::launch
