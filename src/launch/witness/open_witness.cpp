#include "launch/witness/open_witness.hpp"

namespace spikemux::launch {

void check_witness_address(const std::string& address) {
  if (address.empty()) throw InputError("the witness's address is empty");
  if (address.find("://") != std::string::npos) throw InputError("a witness must be a folder");
}

std::unique_ptr<Witness> open_witness(const std::string& address, std::uint64_t key) {
  check_witness_address(address);
  return open_folder_witness(address, key);
}

}  // namespace spikemux::launch
