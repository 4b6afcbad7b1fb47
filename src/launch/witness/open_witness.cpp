#include "launch/witness/open_witness.hpp"

#include "launch/witness/etcd_witness.hpp"

namespace spikemux::launch {

void check_witness_address(const std::string& address) { open_witness(address, 0); }

std::unique_ptr<Witness> open_witness(const std::string& address, std::uint64_t key) {
  if (address.empty()) throw InputError("the witness's address is empty");
  if (address.find("://") == std::string::npos) return open_folder_witness(address, key);
  return open_etcd_witness(EtcdAddress(address), key, etcd_access_from_environment());
}

}  // namespace spikemux::launch
